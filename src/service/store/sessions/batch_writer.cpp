#include "service/store/sessions/batch_writer.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/operations.h"
#include "service/store/format/keys.h"
#include "service/store/sessions/pack.h"

namespace kvod::store {
namespace {

constexpr std::size_t kValuesRemembered = 40'000;  // several neighborhoods; about 8 MiB
constexpr double kGuessesWeighed = 256;
// A failed swap and its second word cost the store about as much as this many reads.
constexpr double kReadsForAFailedSwap = 5;

}  // namespace

// What a key's requests make of the value that it is thought to have.
class BatchWriter::Attempt {
 public:
  Attempt(const std::string& key, std::string loose, const Requests& requests)
      : key_(key),
        requests_(requests),
        loose_(std::move(loose)),
        pack_(loose_.empty() ? keys::pack_of(key) : ""),
        before_(loose_.empty() ? requests.packed.value : loose_),
        after_(before_) {
    for (const auto& [change, bar] : requests.queue) {
      answers_.push_back(change(after_));
      if (bar && (widest_bar_ == nullptr || bar->from < widest_bar_->from)) widest_bar_ = &*bar;
    }
  }

  bool writes() const { return after_ != before_; }
  bool finds_nothing() const { return before_.empty(); }
  const std::string& after() const { return after_; }
  void answer(std::vector<Answer>& into) { std::ranges::move(answers_, std::back_inserter(into)); }

  // An answer that changes nothing rests on the guess too, so the value is read all the same.
  void spell(kv::Transaction& out) const {
    if (!writes()) return add_reads(*out.mutable_success());
    kv::require_value(out, key_, loose_);
    if (!pack_.empty()) kv::require_last_changed(out, pack_, requests_.packed.revision);
    if (before_.empty() && !requests_.anchor.empty()) kv::require_present(out, requests_.anchor);
    if (widest_bar_ != nullptr) {
      kv::require_last_changed(out, widest_bar_->from, 0).set_range_end(widest_bar_->until);
    }
    for (const Entry& entry : requests_.kind.write(key_, before_, after_)) {
      kv::add_write(*out.mutable_success(), entry);
    }
    add_reads(*out.mutable_failure());
  }

  // These three read the result of an operation that wrote nothing. The first gives the key, or
  // else its pack if that was asked for.
  std::optional<Entry> stored(const kv::TransactionResult& result) const {
    const kv::Result& read = result.responses(0);
    return kv::first_found(pack_.empty() ? read : read.transaction().responses(0));
  }
  bool lacks_anchor(const kv::TransactionResult& result) const {
    return !requests_.anchor.empty() && result.responses(1).range().kvs().empty();
  }
  std::string last_barring_key(const kv::TransactionResult& result) const {
    if (widest_bar_ == nullptr) return "";
    const auto& keys = result.responses().rbegin()->range().kvs();
    return keys.empty() ? "" : keys.rbegin()->key();
  }

  bool left_the_pack_unread() const { return pack_.empty() && !keys::pack_of(key_).empty(); }

 private:
  void add_reads(kv::Operations& reads) const {
    if (pack_.empty()) {
      kv::add_get(reads, key_);
    } else {
      kv::Transaction& either = *reads.Add()->mutable_transaction();
      kv::require_present(either, key_);
      kv::add_get(*either.mutable_success(), key_);
      kv::add_get(*either.mutable_failure(), pack_);
    }
    if (!requests_.anchor.empty()) kv::add_get(reads, requests_.anchor).set_keys_only(true);
    if (widest_bar_ == nullptr) return;
    kv::Range& bar = kv::add_get(reads, widest_bar_->from);
    bar.set_range_end(widest_bar_->until);
    bar.set_keys_only(true);
  }

  const std::string& key_;
  const Requests& requests_;
  std::string loose_;
  std::string pack_;  // empty unless the key is thought to be absent, and can be packed
  std::string before_;
  std::string after_;
  std::vector<Answer> answers_;
  const Bar* widest_bar_ = nullptr;
};

std::vector<BatchWriter::Answer> BatchWriter::commit(Batch& batch) {
  const bool reads_ahead = stale_share_ * kReadsForAFailedSwap > 1;
  if (reads_ahead) read_ahead(batch);
  std::vector<Attempt> attempts;
  attempts.reserve(batch.size());
  google::protobuf::Arena arena;
  auto& request = *google::protobuf::Arena::CreateMessage<kv::Transaction>(&arena);
  for (const auto& [key, requests] : batch) {
    attempts.emplace_back(key, guess(key), requests)
        .spell(*request.add_success()->mutable_transaction());
  }

  const kv::TransactionResult committed = client_.commit_message(request);

  std::vector<Answer> answers;
  // Returns whether there is no more to do for this key.
  const auto settle = [&](const std::string& key, Requests& requests, Attempt& attempt,
                          const kv::TransactionResult& result) {
    if (attempt.writes() && result.succeeded()) {
      remember(key, attempt.after());
      attempt.answer(answers);
      return true;
    }
    const std::optional<Entry> stored = attempt.stored(result);
    const std::string barring = attempt.last_barring_key(result);
    std::erase_if(requests.queue, [&](const Request& each) {
      const bool barred = each.bar && each.bar->from <= barring;
      if (barred) answers.push_back(each.bar->answer);
      return barred;
    });
    if (requests.queue.empty()) return true;
    if (!learn(key, requests, stored)) return true;
    if (!stored && attempt.left_the_pack_unread()) return false;
    // After an outage most requests are repeats, and this answers them with no second trip.
    Attempt again(key, guess(key), requests);
    if (again.finds_nothing() && attempt.lacks_anchor(result)) return true;
    if (!again.writes()) again.answer(answers);
    return !again.writes();
  };
  auto next = batch.begin();
  for (std::size_t i = 0; i < attempts.size(); ++i) {
    auto& [key, requests] = *next;
    const kv::TransactionResult& result = committed.responses(static_cast<int>(i)).transaction();
    const bool done = settle(key, requests, attempts[i], result);
    if (!std::exchange(requests.was_tried, true) && !reads_ahead) {
      note_whether_stale(!done || (attempts[i].writes() && !result.succeeded()));
    }
    next = done ? batch.erase(next) : std::next(next);
  }
  return answers;
}

std::string BatchWriter::guess(const std::string& key) const {
  for (const auto* generation : {&recent_, &older_}) {
    if (const auto seen = generation->find(key); seen != generation->end()) return seen->second;
  }
  return {};
}

// These are only guesses, so one member's word will do.
void BatchWriter::read_ahead(const Batch& batch) {
  std::vector<const Batch::value_type*> untried;
  kv::Transaction reads;
  for (const auto& each : batch) {
    if (each.second.was_tried) continue;
    untried.push_back(&each);
    kv::add_get(*reads.mutable_success(), each.first).set_serializable(true);
  }
  if (untried.empty()) return;
  const kv::TransactionResult answer = client_.ask_one_member(reads);
  for (std::size_t i = 0; i < untried.size(); ++i) {
    const auto& [key, requests] = *untried[i];
    std::string value =
        kv::first_found(answer.responses(static_cast<int>(i))).value_or(Entry{}).value;
    note_whether_stale(value != guess(key));
    try {
      if (!value.empty()) requests.kind.check(value);
      remember(key, std::move(value));
    } catch (const Error& error) {
      spdlog::debug("store: {}: {}", key, error.what());  // the swap will find that too
    }
  }
}

void BatchWriter::note_whether_stale(bool stale) {
  stale_share_ += ((stale ? 1 : 0) - stale_share_) / kGuessesWeighed;
}

void BatchWriter::remember(const std::string& key, std::string value) {
  if (recent_.size() >= kValuesRemembered) older_ = std::exchange(recent_, {});
  recent_.insert_or_assign(key, std::move(value));
}

// A value that cannot be read is neither overwritten nor guessed at, and holds up no other. It is
// asked for again, and another member may have it whole.
bool BatchWriter::learn(const std::string& key, Requests& requests,
                        const std::optional<Entry>& stored) {
  try {
    const bool packed = stored && stored->key != key;
    const std::string value = !stored ? "" : packed ? open_pack(*stored)[key] : stored->value;
    if (stored && !(packed && value.empty())) requests.kind.check(value);
    requests.packed = packed ? Entry{key, value, stored->revision} : Entry{};
    remember(key, packed ? "" : value);
    return true;
  } catch (const Error& error) {
    spdlog::error("store: {}: {}", key, error.what());
    client_.move_on();
    return false;
  }
}

}  // namespace kvod::store
