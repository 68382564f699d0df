#include "store/sessions/record_writer.h"

#include <spdlog/spdlog.h>

#include "store/format/keys.h"
#include "store/format/values.h"

namespace kvod::store {
namespace {

constexpr std::size_t kRecordsRemembered = 20'000;  // several neighborhoods; about 4 MiB

// etcd's gateway charges for every JSON object. So while guesses hold, the swaps of remembered
// records share this first operation, and stand or fall together.
constexpr std::size_t kPool = 0;

}  // namespace

// What a viewing's requests make of its record.
struct RecordWriter::Attempt {
  Attempt(const ViewingRecord& before, const std::vector<Change>& changes) : after(before) {
    for (const Change& change : changes) answers.push_back(change(after));
    writes = after != before;
  }

  ViewingRecord after;
  bool writes = false;
  std::vector<Answer> answers;
  std::size_t operation = kPool;
};

std::vector<RecordWriter::Answer> RecordWriter::commit(Batch& batch) {
  std::vector<Attempt> attempts;
  const Client::Committed committed = client_.commit(plan(batch, attempts));
  guesses_hold_ = held(committed.results.at(kPool));

  std::vector<Answer> answers;
  Batch unfinished;
  for (Attempt& attempt : attempts) {
    auto request = batch.extract(batch.begin());
    const Json& result = committed.results.at(attempt.operation);
    if (attempt.writes && held(result)) {
      remember(request.key(), {std::move(attempt.after), committed.revision});
      attempt.writes = false;
    } else if (attempt.operation != kPool) {
      const Json& read = attempt.writes ? inner_results(result).at(0) : result;
      if (!learn(request.key(), found(read))) continue;
      // After an outage most requests are repeats, and this answers them with no second trip.
      attempt = Attempt(guess(request.key()).record, request.mapped());
    }
    if (attempt.writes) {
      unfinished.insert(std::move(request));
    } else {
      std::ranges::move(attempt.answers, std::back_inserter(answers));
    }
  }
  batch = std::move(unfinished);
  return answers;
}

std::vector<Json> RecordWriter::plan(const Batch& batch, std::vector<Attempt>& attempts) const {
  std::vector<Json> operations(kPool + 1);
  std::vector<Json> pooled_conditions;
  std::vector<Json> pooled_puts;
  for (const auto& [viewing, changes] : batch) {
    const Seen seen = guess(viewing);
    Attempt& attempt = attempts.emplace_back(seen.record, changes);
    const std::string key = keys::of(viewing);
    // An answer that changes nothing rests on the guess too, so the record is read all the same.
    Json operation = get(one_key(key));
    if (attempt.writes) {
      Json unchanged = last_changed(one_key(key), seen.revision);
      Json write = put(key, encode(attempt.after));
      if (guesses_hold_ && seen.revision != 0) {
        pooled_conditions.push_back(std::move(unchanged));
        pooled_puts.push_back(std::move(write));
        continue;
      }
      operation = when({std::move(unchanged)}, {std::move(write)}, {std::move(operation)});
    }
    attempt.operation = operations.size();
    operations.push_back(std::move(operation));
  }
  operations[kPool] = when(std::move(pooled_conditions), std::move(pooled_puts));
  return operations;
}

RecordWriter::Seen RecordWriter::guess(Viewing viewing) const {
  for (const auto* generation : {&recent_, &older_}) {
    if (const auto seen = generation->find(viewing); seen != generation->end()) return seen->second;
  }
  return {};
}

void RecordWriter::remember(Viewing viewing, Seen seen) {
  if (recent_.size() >= kRecordsRemembered) older_ = std::exchange(recent_, {});
  recent_.insert_or_assign(viewing, std::move(seen));
}

// A record that cannot be read is neither overwritten nor guessed at, and holds up no other.
bool RecordWriter::learn(Viewing viewing, const std::optional<Entry>& stored) {
  const std::int64_t guessed = guess(viewing).revision;
  if (guessed != 0 && (!stored || stored->revision != guessed)) guesses_hold_ = false;
  try {
    remember(viewing, stored ? Seen{decode_viewing(stored->value), stored->revision} : Seen{});
    return true;
  } catch (const Error& error) {
    spdlog::error("store: {}: {}", keys::of(viewing), error.what());
    return false;
  }
}

}  // namespace kvod::store
