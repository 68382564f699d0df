#include "service/store/member/continuation.h"

#include <algorithm>

namespace kvod::store {

bool Continuation::add_entry(LogEnd entry) {
  if (entry.index <= start_.index || entry.term < start_.term) return false;
  broken_ |= entry.index > end().index + 1;
  if (broken_) return false;
  terms_.resize(entry.index - start_.index - 1);  // it overrides any from its index on
  terms_.push_back(entry.term);
  return true;
}

void Continuation::add_snapshot(LogEnd snapshot) {
  if (snapshot.index > start_.index) snapshots_.push_back(snapshot);
}

LogEnd Continuation::end() const {
  return terms_.empty() ? start_ : LogEnd{terms_.back(), start_.index + terms_.size()};
}

// A snapshot from a leader stands for entries that are not in the log, even if others are in their
// place. One beyond `commit` was never used.
bool Continuation::is_whole(std::uint64_t commit) const {
  const auto has = [&](LogEnd entry) {
    return entry.index <= end().index && terms_[entry.index - start_.index - 1] == entry.term;
  };
  return !broken_ && std::ranges::all_of(snapshots_, [&](LogEnd snapshot) {
    return snapshot.index > commit || has(snapshot);
  });
}

}  // namespace kvod::store
