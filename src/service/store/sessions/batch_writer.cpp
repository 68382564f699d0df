#include "service/store/sessions/batch_writer.h"

#include <spdlog/spdlog.h>

namespace kvod::store {
namespace {

constexpr std::size_t kValuesRemembered = 40'000;  // several neighborhoods; about 8 MiB

// What a key's requests make of its value.
struct Attempt {
  Attempt(const std::string& before, const std::vector<BatchWriter::Change>& changes)
      : after(before) {
    for (const BatchWriter::Change& change : changes) answers.push_back(change(after));
    writes = after != before;
  }

  std::string after;
  bool writes = false;
  std::vector<BatchWriter::Answer> answers;
};

}  // namespace

std::vector<BatchWriter::Answer> BatchWriter::commit(Batch& batch) {
  std::vector<Attempt> attempts;
  std::vector<Json> operations;
  for (const auto& [key, requests] : batch) {
    const std::string seen = guess(key);
    const Attempt& attempt = attempts.emplace_back(seen, requests.changes);
    std::vector<Json> conditions{has_value(key, seen)};
    if (seen.empty() && !requests.anchor.empty()) conditions.push_back(exists(requests.anchor));
    if (seen.empty() && !requests.bar.is_null()) {
      conditions.push_back(last_changed(requests.bar, 0));
    }
    // An answer that changes nothing rests on the guess too, so the value is read all the same.
    operations.push_back(attempt.writes ? when(std::move(conditions),
                                               requests.kind.write(key, seen, attempt.after),
                                               {get(one_key(key))})
                                        : get(one_key(key)));
  }

  const Client::Committed committed = client_.commit(std::move(operations));

  std::vector<Answer> answers;
  Batch unfinished;
  for (std::size_t i = 0; i < attempts.size(); ++i) {
    auto request = batch.extract(batch.begin());
    Attempt& attempt = attempts[i];
    const Json& result = committed.results.at(i);
    if (attempt.writes && held(result)) {
      remember(request.key(), attempt.after);
    } else {
      const std::optional<Entry> stored =
          found(attempt.writes ? inner_results(result).at(0) : result);
      if (attempt.writes && !stored && guess(request.key()).empty()) {
        const bool barred = request.mapped().anchor.empty();
        if (barred) std::ranges::move(attempt.answers, std::back_inserter(answers));
        continue;
      }
      if (!learn(request.key(), request.mapped().kind, stored)) continue;
      // After an outage most requests are repeats, and this answers them with no second trip.
      attempt = Attempt(guess(request.key()), request.mapped().changes);
      if (attempt.writes) {
        unfinished.insert(std::move(request));
        continue;
      }
    }
    std::ranges::move(attempt.answers, std::back_inserter(answers));
  }
  batch = std::move(unfinished);
  return answers;
}

std::string BatchWriter::guess(const std::string& key) const {
  for (const auto* generation : {&recent_, &older_}) {
    if (const auto seen = generation->find(key); seen != generation->end()) return seen->second;
  }
  return {};
}

void BatchWriter::remember(const std::string& key, std::string value) {
  if (recent_.size() >= kValuesRemembered) older_ = std::exchange(recent_, {});
  recent_.insert_or_assign(key, std::move(value));
}

// A value that cannot be read is neither overwritten nor guessed at, and holds up no other. It is
// asked for again, and another member may have it whole.
bool BatchWriter::learn(const std::string& key, Kind kind, const std::optional<Entry>& stored) {
  try {
    if (stored) kind.check(stored->value);
    remember(key, stored ? stored->value : "");
    return true;
  } catch (const Error& error) {
    spdlog::error("store: {}: {}", key, error.what());
    client_.move_on();
    return false;
  }
}

}  // namespace kvod::store
