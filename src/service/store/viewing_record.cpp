#include "service/store/viewing_record.h"

#include <algorithm>

namespace kvod::store {

Recalled ViewingRecord::recall(std::uint64_t by_session) {
  if (epoch == 0 || session != by_session) {
    ++epoch;
    session = by_session;
    sequence.reset();
  }
  return {.epoch = epoch,
          .frame = frame,
          .bookmarks = bookmarks,
          .left_open = left_open,
          .saved_at = saved_at,
          .last_sequence = sequence.value_or(0)};
}

SaveOutcome ViewingRecord::save(const Save& save) {
  if (epoch == 0 || save.epoch != epoch) return SaveOutcome::kFenced;
  if (save.bookmark) {
    const auto place = std::ranges::lower_bound(bookmarks, save.frame);
    if (place != bookmarks.end() && *place == save.frame) return SaveOutcome::kCommitted;
    if (bookmarks.size() >= kMaxBookmarks) return SaveOutcome::kTooManyBookmarks;
    bookmarks.insert(place, save.frame);
  } else if (!sequence || save.sequence > *sequence) {
    sequence = save.sequence;
    frame = save.frame;
    left_open = !save.closing;
    saved_at = save.at;
  }
  return SaveOutcome::kCommitted;
}

}  // namespace kvod::store
