#include "store/viewing_record.h"

#include <algorithm>

namespace kvod::store {

Recalled ViewingRecord::recall(std::uint64_t session) {
  auto holder = std::ranges::find(sessions, session);
  if (holder == sessions.end()) {
    ++epoch;
    sequence.reset();
    if (sessions.size() == kSessionsRemembered) sessions.pop_back();
    holder = sessions.insert(sessions.begin(), session);
  }
  return {.epoch = epoch - (holder - sessions.begin()),
          .frame = frame,
          .bookmarks = bookmarks,
          .left_open = left_open};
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
  }
  return SaveOutcome::kCommitted;
}

}  // namespace kvod::store
