#include "service/store/viewing_record.h"

#include <algorithm>

namespace kvod::store {
namespace {

constexpr std::size_t kEditsRemembered = 64;  // as many saves as a box keeps waiting

SaveOutcome edit_bookmark(ViewingRecord& record, const Save& save) {
  auto& edits = record.edits;
  const auto edit = edits.find(save.frame);
  if (edit != edits.end() && edit->second > save.sequence) return SaveOutcome::kCommitted;
  std::vector<FrameIndex>& bookmarks = record.bookmarks;
  if (save.removes) {
    std::erase(bookmarks, save.frame);
  } else if (!std::ranges::binary_search(bookmarks, save.frame)) {
    if (bookmarks.size() >= kMaxBookmarks) return SaveOutcome::kTooManyBookmarks;
    bookmarks.insert(std::ranges::lower_bound(bookmarks, save.frame), save.frame);
  }
  edits[save.frame] = save.sequence;
  if (edits.size() > kEditsRemembered) {
    edits.erase(std::ranges::min_element(edits, {}, [](const auto& one) { return one.second; }));
  }
  return SaveOutcome::kCommitted;
}

}  // namespace

Recalled ViewingRecord::recall(std::uint64_t by_session) {
  if (epoch == 0 || session != by_session) {
    ++epoch;
    session = by_session;
    sequence.reset();
    edits.clear();
  }
  std::uint64_t last_sequence = sequence.value_or(0);
  for (const auto& [bookmark, edit] : edits) last_sequence = std::max(last_sequence, edit);
  return {.epoch = epoch,
          .frame = frame,
          .bookmarks = bookmarks,
          .left_open = left_open,
          .saved_at = saved_at,
          .last_sequence = last_sequence,
          .screen = screen};
}

SaveOutcome ViewingRecord::save(const Save& save) {
  if (epoch == 0 || save.epoch != epoch) return SaveOutcome::kFenced;
  if (save.bookmark) return edit_bookmark(*this, save);
  if (!sequence || save.sequence > *sequence) {
    screen = save.screen;
    sequence = save.sequence;
    frame = save.frame;
    left_open = !save.closing;
    saved_at = save.at;
  }
  return SaveOutcome::kCommitted;
}

}  // namespace kvod::store
