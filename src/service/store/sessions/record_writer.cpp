#include "service/store/sessions/record_writer.h"

#include <spdlog/spdlog.h>

#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

constexpr std::size_t kRecordsRemembered = 20'000;  // several neighborhoods; about 5 MiB

// What a viewing's requests make of its record.
struct Attempt {
  Attempt(const ViewingRecord& before, const std::vector<RecordWriter::Change>& changes)
      : after(before) {
    for (const RecordWriter::Change& change : changes) answers.push_back(change(after));
    writes = after != before;
  }

  ViewingRecord after;
  bool writes = false;
  std::vector<RecordWriter::Answer> answers;
};

}  // namespace

std::vector<RecordWriter::Answer> RecordWriter::commit(Batch& batch) {
  std::vector<Attempt> attempts;
  std::vector<Json> operations;
  for (const auto& [viewing, requests] : batch) {
    const Seen seen = guess(viewing);
    const Attempt& attempt = attempts.emplace_back(seen.record, requests.changes);
    const std::string key = keys::of(viewing);
    std::vector<Json> conditions{has_value(key, seen.value)};
    if (seen.value.empty() && !requests.anchor.empty()) {
      conditions.push_back(exists(requests.anchor));
    }
    // An answer that changes nothing rests on the guess too, so the record is read all the same.
    operations.push_back(
        attempt.writes
            ? when(std::move(conditions), {put(key, encode(attempt.after))}, {get(one_key(key))})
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
      remember(request.key(), {attempt.after, encode(attempt.after)});
    } else {
      const std::optional<Entry> stored =
          found(attempt.writes ? inner_results(result).at(0) : result);
      const bool lacks_anchor = attempt.writes && !stored && guess(request.key()).value.empty();
      if (lacks_anchor || !learn(request.key(), stored)) continue;
      // After an outage most requests are repeats, and this answers them with no second trip.
      attempt = Attempt(guess(request.key()).record, request.mapped().changes);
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

// A record that cannot be read is neither overwritten nor guessed at, and holds up no other. The
// box asks again, and another member may have it whole.
bool RecordWriter::learn(Viewing viewing, const std::optional<Entry>& stored) {
  try {
    remember(viewing, stored ? Seen{decode_viewing(stored->value), stored->value} : Seen{});
    return true;
  } catch (const Error& error) {
    spdlog::error("store: {}: {}", keys::of(viewing), error.what());
    client_.move_on();
    return false;
  }
}

}  // namespace kvod::store
