#include "store/sessions/record_writer.h"

#include <spdlog/spdlog.h>

#include "store/format/keys.h"
#include "store/format/values.h"

namespace kvod::store {
namespace {

constexpr std::size_t kRecordsRemembered = 20'000;  // several neighborhoods; about 4 MiB

}  // namespace

std::vector<RecordWriter::Answer> RecordWriter::commit(Batch& batch) {
  struct Attempt {
    Viewing viewing;
    Seen seen;
    bool writes = false;
    std::vector<Answer> answers;
  };
  std::vector<Attempt> attempts;
  std::vector<Json> operations;
  for (const auto& [viewing, changes] : batch) {
    const Seen before = guess(viewing);
    Attempt& attempt = attempts.emplace_back(Attempt{viewing, before});
    for (const Change& change : changes) attempt.answers.push_back(change(attempt.seen.record));
    attempt.writes = attempt.seen.record != before.record;

    // An answer that changes nothing rests on the guess too, so the guess is checked all the same.
    const std::string key = keys::of(viewing);
    std::vector<Json> writes;
    if (attempt.writes) writes.push_back(put(key, encode(attempt.seen.record)));
    operations.push_back(when({last_changed(one_key(key), before.revision)}, std::move(writes),
                              {get(one_key(key))}));
  }

  const Client::Committed committed = client_.commit(std::move(operations));

  std::vector<Answer> answers;
  for (std::size_t i = 0; i < attempts.size(); ++i) {
    Attempt& attempt = attempts[i];
    const Json& result = committed.results.at(i);
    if (held(result)) {
      if (attempt.writes) attempt.seen.revision = committed.revision;
      remember(attempt.viewing, std::move(attempt.seen));
      std::ranges::move(attempt.answers, std::back_inserter(answers));
      batch.erase(attempt.viewing);
    } else if (!learn(attempt.viewing, found(inner_results(result).at(0)))) {
      batch.erase(attempt.viewing);
    }
  }
  return answers;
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
  try {
    remember(viewing, stored ? Seen{decode_viewing(stored->value), stored->revision} : Seen{});
    return true;
  } catch (const Error& error) {
    spdlog::error("store: {}: {}", keys::of(viewing), error.what());
    return false;
  }
}

}  // namespace kvod::store
