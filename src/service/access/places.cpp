#include "service/access/places.h"

#include <algorithm>

#include "protocol/auth/envelope.h"

namespace kvod::access {
namespace {

constexpr int kMostOtherPlaces = 8;
constexpr FrameIndex kBeyondAnyFilm = FrameIndex{1} << 48;  // a removal may name any frame

// A box can name any date, and none may lie in the future.
store::Date date_until(std::int64_t ms, store::Date latest) {
  return std::min(store::Date(std::chrono::milliseconds(std::max<std::int64_t>(ms, 0))), latest);
}

store::Save::Kind kind_of(const wire::Save& save) {
  using enum store::Save::Kind;
  if (!save.has_frame()) return kNoPlace;
  if (save.bookmark()) return save.removes() ? kBookmarkRemoval : kBookmark;
  return kPosition;
}

// A displaced screen must not outrank its displacer, so its last place ranks as a quit after
// unattended play does: as of its place before.
bool is_displaced(const wire::Save& save) { return save.ending().stopped_by() == wire::DISPLACED; }

Attendance attendance_of(const wire::Save& save) {
  if (is_displaced(save)) return Attendance::kUnattended;
  if (!save.unattended()) return Attendance::kAttended;
  return save.key_came_late() ? Attendance::kAskedEarlier : Attendance::kUnattended;
}

store::Parting parting_of(const wire::Save& save) {
  using enum store::Parting;
  if (!save.closing()) return kNone;
  const bool was_watching = is_displaced(save) && !save.unattended();
  return save.ending().viewer_left() || was_watching ? kViewerLeft : kClosed;
}

// A programme may overrun into its padding, so a session that never closed goes on there.
FrameIndex frame_to_open(const store::SavedPlace& saved, const Title& title) {
  const Place place = saved.in(title);
  const bool is_over =
      saved.parting == store::Parting::kNone ? saved.place.finished : place.finished;
  return is_over || place.frame == 0 ? title.opening_frame() : place.frame;
}

}  // namespace

store::Save read_save(const wire::Save& request, SubscriberId subscriber, std::uint8_t screen,
                      const Title& title, store::Date now) {
  const wire::Ending& ending = request.ending();
  const bool unseen = request.unchosen() || request.unshown();
  const std::int64_t touched_ms =
      request.touched_ms() != 0 ? request.touched_ms() : request.began_ms();
  return {.viewing = {subscriber, title.film_key()},
          .session = request.session(),
          .began = date_until(request.began_ms(), store::Date::max()),
          .sequence = request.sequence(),
          .kind = kind_of(request),
          .frame = std::min(request.frame(), kBeyondAnyFilm) - title.place_shift,
          .date = date_until(request.date_ms(), now),
          .parting = parting_of(request),
          .screen = screen,
          .finished = request.finished() || (ending.reached_end() && request.frame() == 0),
          .evidence = unseen ? Evidence::kFetched : evidence_numbered(request.evidence()),
          .attendance = attendance_of(request),
          .touched = date_until(touched_ms, now)};
}

wire::Saved::Outcome wire_outcome(store::SaveOutcome outcome, bool unattended) {
  switch (outcome) {
    case store::SaveOutcome::kCommitted:
      return wire::Saved::COMMITTED;
    case store::SaveOutcome::kOvertaken:
      return wire::Saved::OVERTAKEN;
    case store::SaveOutcome::kSuperseded:
      // Unattended play never takes the screen back, so its viewer must not think it saved.
      return unattended ? wire::Saved::NOT_KEPT : wire::Saved::OVERTAKEN;
    case store::SaveOutcome::kTooManyBookmarks:
      return wire::Saved::TOO_MANY_BOOKMARKS;
    case store::SaveOutcome::kTooLate:
      return wire::Saved::TOO_LATE;
    default:
      return wire::Saved::FENCED;
  }
}

void write_recalled(const store::Recalled& stored, const store::SavedPlace* chosen,
                    const Title& title, wire::ToBox& answer) {
  wire::Recalled& recalled = *answer.mutable_recalled();
  if (chosen != nullptr) {
    recalled.set_frame(frame_to_open(*chosen, title));
    recalled.set_evidence(static_cast<std::uint32_t>(chosen->place.evidence));
  } else if (title.opening_frame() > 0) {
    recalled.set_frame(title.opening_frame());
  }
  for (const FrameIndex bookmark : store::bookmarks_in(title, stored.bookmarks)) {
    recalled.add_bookmarks(bookmark);
  }
  for (const store::SavedPlace* saved : stored.places.choices()) {
    if (saved == chosen) continue;
    wire::Recalled::Other& other = *recalled.add_others();
    other.set_screen(saved->screen);
    other.set_frame(saved->in(title).frame);
    other.set_finished(saved->in(title).finished);
    other.set_evidence(static_cast<std::uint32_t>(saved->place.evidence));
    other.set_reached_at(saved->reached.time_since_epoch() / std::chrono::seconds(1));
    if (recalled.others_size() > kMostOtherPlaces || answer.ByteSizeLong() > auth::kMaxMessage) {
      return recalled.mutable_others()->RemoveLast();
    }
  }
}

}  // namespace kvod::access
