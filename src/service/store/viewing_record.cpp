#include "service/store/viewing_record.h"

#include <algorithm>

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Edit = ViewingRecord::Edit;
using Kind = Save::Kind;

constexpr std::size_t kRemovalsRemembered = 64;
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

// When the viewer last asked for the play that led to an unattended place, if that is to count.
Date asked_for_at(const Save& save) {
  if (save.attendance == Attendance::kAttended) return {};
  if (save.attendance == Attendance::kAskedEarlier) return save.touched;
  return save.parting == Parting::kViewerLeft && save.grant ? save.grant->opened : Date{};
}

// A box of 3.0.0 never says that it plays by itself. It keeps the date of its freeze on its saves,
// but only for a minute. So a picture that moves on at a date that stands, behind another screen's
// place, marks its session's play as unattended until a later key.
bool plays_by_itself(const Places& places, const Save& save) {
  const SavedPlace* attended = nullptr;
  const SavedPlace* alone = nullptr;
  for (const SavedPlace& saved : places.all()) {
    if (saved.screen != save.screen || !is_of(saved, save) ||
        saved.place.evidence != Evidence::kShown) {
      continue;
    }
    (saved.unattended ? alone : attended) = &saved;
  }
  if (save.evidence != Evidence::kShown || attended == nullptr ||
      save.sequence <= attended->sequence || save.touched > attended->reached) {
    return false;
  }
  if (alone != nullptr && alone->sequence > attended->sequence) {
    return alone->sequence <= save.sequence;
  }
  return save.date == attended->reached && save.frame > attended->place.frame &&
         !is_of(*places.reached_last(save.screen), save);
}

SaveOutcome save_place(Places& places, const Save& save, Date now) {
  places.redate_those_after(now + kFuture, save.date - 1ms);
  places.merge(
      {.place = {save.frame, save.finished, save.evidence},
       .screen = save.screen,
       .unattended = save.attendance != Attendance::kAttended || plays_by_itself(places, save),
       .parting = save.parting,
       .session = save.session,
       .began = save.began,
       .sequence = save.sequence,
       .reached = save.date,
       .touched = save.touched,
       .saved = now,
       .opened = std::min(asked_for_at(save), save.date),
       .origin = save.origin});
  if (!is_of(*places.own(save.screen), save)) return SaveOutcome::kSuperseded;
  return is_of(*places.reached_last(save.screen), save) ? SaveOutcome::kCommitted
                                                        : SaveOutcome::kOvertaken;
}

}  // namespace

Places ViewingRecord::current_places() const {
  Places current = places;
  for (const auto& [screen, grant] : grants) {
    grant.is_open() ? current.reopen(screen, grant.session_began)
                    : current.close(screen, grant.session_began);
  }
  return current;
}

Recalled ViewingRecord::recall(std::uint8_t screen) const {
  const auto grant = grants.find(screen);
  return {current_places(), bookmarks,
          grant == grants.end() ? std::nullopt : std::optional(grant->second)};
}

SaveOutcome ViewingRecord::save(const Save& save, Date now) {
  if (save.kind == Kind::kBookmark || save.kind == Kind::kBookmarkRemoval) {
    return edit_bookmark(*this, save, now);
  }
  if (save.grant) grants[save.screen].merge(*save.grant, now);
  return save.kind == Kind::kPosition ? save_place(places, save, now) : SaveOutcome::kCommitted;
}

void ViewingRecord::forget(Date until) {
  places.erase_if([&](const SavedPlace& saved) { return saved.began <= until; });
  std::erase_if(grants, [&](const auto& grant) { return grant.second.session_began <= until; });
  std::erase_if(edits, [&](const auto& edit) { return edit.second.began <= until; });
  std::erase_if(bookmarks, [&](FrameIndex bookmark) { return !edits.contains(bookmark); });
  if (removals_forgotten <= until) removals_forgotten = {};
}

Date ViewingRecord::last_used() const {
  Date used;
  for (const SavedPlace& saved : places.all()) used = std::max(used, saved.saved);
  for (const auto& [screen, grant] : grants) used = std::max(used, grant.session_began);
  for (const auto& [bookmark, edit] : edits) used = std::max(used, edit.date);
  return used;
}

bool has_gone_on(std::uint8_t screen, TitleId film, Date session_began,
                 const std::vector<Position>& positions) {
  Date here{};
  Date elsewhere{};
  for (const auto& [title, places] : positions) {
    const SavedPlace* place = places.own(screen);
    if (place == nullptr) continue;
    if (title == film) {
      here = place->reached;
    } else if (place->began > session_began) {
      elsewhere = std::max(elsewhere, place->reached);
    }
  }
  return elsewhere > here;
}

}  // namespace kvod::store
