#include "service/store/viewing_record.h"

#include <algorithm>
#include <tuple>

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Sitting = ViewingRecord::Sitting;
using Edit = ViewingRecord::Edit;
using Kind = Save::Kind;

constexpr std::size_t kRemovalsRemembered = 64;
constexpr std::size_t kMostSittings = 8;
constexpr auto kSittingsKeptFor = 6h;  // for which one that was left open admits its box
// A date this far ahead is from before the members' clocks were put back. It would otherwise win
// until its time had come.
constexpr auto kFuture = 5s;

template <typename Earlier>
bool is_of(const Earlier& earlier, const Save& save) {
  return earlier.session == save.session && earlier.began == save.began;
}

void forget_the_oldest_removal(ViewingRecord& record) {
  std::vector<std::pair<Date, FrameIndex>> removals;
  for (const auto& [frame, edit] : record.edits) {
    if (!std::ranges::binary_search(record.bookmarks, frame)) {
      removals.emplace_back(edit.date, frame);
    }
  }
  if (removals.size() <= kRemovalsRemembered) return;
  const auto [date, frame] = std::ranges::min(removals);
  record.removals_forgotten = std::max(record.removals_forgotten, date);
  record.edits.erase(frame);
}

SaveOutcome edit_bookmark(ViewingRecord& record, const Save& save, Date now) {
  Edit edit{save.date, save.session, save.began, save.sequence};
  const auto last = record.edits.find(save.frame);
  if (last != record.edits.end() && last->second.date <= now + kFuture) {
    if (!is_of(last->second, save)) {
      if (last->second > edit) return SaveOutcome::kOvertaken;
    } else if (last->second.sequence >= save.sequence) {
      return SaveOutcome::kCommitted;
    }
    edit.date = std::max(edit.date, last->second.date);
  }
  if (record.removals_forgotten > now + kFuture) record.removals_forgotten = {};

  std::vector<FrameIndex>& bookmarks = record.bookmarks;
  if (save.kind == Kind::kBookmarkRemoval) {
    std::erase(bookmarks, save.frame);
  } else if (!std::ranges::binary_search(bookmarks, save.frame)) {
    const bool removals_known = record.removals_forgotten == Date{};
    if (!removals_known && save.date <= record.removals_forgotten) return SaveOutcome::kTooLate;
    if (bookmarks.size() >= kMaxBookmarks) return SaveOutcome::kTooManyBookmarks;
    bookmarks.insert(std::ranges::lower_bound(bookmarks, save.frame), save.frame);
  }
  record.edits[save.frame] = edit;
  forget_the_oldest_removal(record);
  return SaveOutcome::kCommitted;
}

auto rank(const Sitting& sitting) {
  const Date attended_until =
      sitting.displaced_at ? std::max(*sitting.displaced_at - 1ms, sitting.pressed) : Date::max();
  const Date date = std::min(sitting.date, attended_until);
  return std::tuple(sitting.frame.has_value(), date, sitting.began, sitting.session);
}

Sitting& sitting_of(ViewingRecord& record, const Save& save) {
  for (Sitting& sitting : record.sittings) {
    if (is_of(sitting, save)) return sitting;
  }
  return record.sittings.emplace_back(Sitting{save.session, save.began, save.screen});
}

void move_place(ViewingRecord& record, Sitting& own, const Save& save, Date now) {
  for (Sitting& sitting : record.sittings) {
    if (sitting.date > now + kFuture) sitting.date = save.date - 1ms;
  }
  own.frame = save.frame;
  own.sequence = save.sequence;
  if (save.kind != Kind::kPositionIfNone) own.date = std::max(own.date, save.date);
  own.pressed = save.pressed;
}

// The latest stays, whatever its age.
void drop_old_sittings(std::vector<Sitting>& sittings, Date now) {
  const Sitting latest = std::ranges::max(sittings, {}, rank);
  std::erase_if(sittings, [&](const Sitting& sitting) {
    return sitting != latest && std::chrono::abs(now - sitting.heard) > kSittingsKeptFor;
  });
  if (sittings.size() <= kMostSittings) return;
  sittings.erase(std::ranges::min_element(sittings, {}, [&](const Sitting& sitting) {
    return std::pair(sitting == latest, sitting.heard);
  }));
}

SaveOutcome note_sitting(ViewingRecord& record, const Save& save, Date now) {
  Sitting& own = sitting_of(record, save);
  const Sitting before = own;
  const bool gives_way =
      !own.frame && (save.kind == Kind::kPositionIfNone
                         ? record.frame.has_value()
                         : save.kind == Kind::kPositionIfFurther && record.frame > save.frame);
  const bool has_place = save.kind != Kind::kNoPlace && !gives_way;
  if (has_place && (!own.frame || save.sequence > own.sequence)) move_place(record, own, save, now);
  own.closed |= save.closing;
  own.displaced_at = std::max(own.displaced_at, save.displaced_at);
  const bool news = own != before || own.heard == Date{};
  if (news) own.heard = now;

  const Sitting latest = std::ranges::max(record.sittings, {}, rank);
  if (news && latest.frame) {
    record.frame = latest.frame;
    record.saved_at = std::chrono::floor<std::chrono::seconds>(latest.heard);
  }
  if (news) drop_old_sittings(record.sittings, now);
  if (gives_way) return SaveOutcome::kNotFurther;
  return has_place && !is_of(latest, save) ? SaveOutcome::kOvertaken : SaveOutcome::kCommitted;
}

}  // namespace

Recalled ViewingRecord::recall(std::uint8_t screen) const {
  Recalled recalled{frame, bookmarks};
  Date newest = Date::min();
  for (const Sitting& sitting : sittings) {
    if (sitting.screen != screen || sitting.began < newest) continue;
    newest = sitting.began;
    recalled.left_open = sitting.closed ? std::nullopt : std::optional(sitting.heard);
  }
  return recalled;
}

SaveOutcome ViewingRecord::save(const Save& save, Date now) {
  const bool bookmark = save.kind == Kind::kBookmark || save.kind == Kind::kBookmarkRemoval;
  return bookmark ? edit_bookmark(*this, save, now) : note_sitting(*this, save, now);
}

void ViewingRecord::forget(Date until) {
  if (sittings.empty() && saved_at > until) return;
  std::erase_if(sittings, [&](const Sitting& sitting) { return sitting.began <= until; });
  std::erase_if(edits, [&](const auto& edit) { return edit.second.began <= until; });
  std::erase_if(bookmarks, [&](FrameIndex bookmark) { return !edits.contains(bookmark); });
  if (removals_forgotten <= until) removals_forgotten = {};
  // The place may have expired since the sitting that names it.
  if (frame && !sittings.empty()) frame = std::ranges::max(sittings, {}, rank).frame;
  if (sittings.empty()) frame.reset();
  if (!frame) saved_at = {};
}

std::chrono::sys_seconds ViewingRecord::reached_at() const {
  const Date date = sittings.empty() ? Date{} : std::ranges::max(sittings, {}, rank).date;
  return date == Date{} ? saved_at : std::min(saved_at, floor<std::chrono::seconds>(date));
}

Date ViewingRecord::last_used() const {
  Date used = saved_at;
  for (const Sitting& sitting : sittings) used = std::max(used, sitting.heard);
  for (const auto& [bookmark, edit] : edits) used = std::max(used, edit.date);
  return used;
}

}  // namespace kvod::store
