#include "service/store/places.h"

#include <algorithm>
#include <tuple>

namespace kvod::store {
namespace {

// When a second session opens on a screen, the first plays on for up to 7 s before it is stopped.
// So an opening or a key holds the screen this long against the mere play of another session.
constexpr std::chrono::seconds kTouchHolds{10};

auto slot_of(const SavedPlace& saved) {
  return std::tuple(saved.screen, saved.place.is_estimate(), saved.unattended);
}

bool counts_for_household(const SavedPlace& saved) {
  return !saved.unattended && !saved.place.is_estimate();
}

// The order among one screen's places.
bool is_superseded(const SavedPlace& one, const SavedPlace& other) {
  const auto claim = [](const SavedPlace& saved) {
    const Date played = saved.unattended ? Date{} : saved.reached;
    return std::tuple(std::max(played, saved.touched + kTouchHolds), saved.began, saved.session);
  };
  const bool same_session = one.session == other.session && one.began == other.began;
  return same_session ? one.sequence < other.sequence : claim(one) < claim(other);
}

// The order between screens.
bool was_reached_before(const SavedPlace& one, const SavedPlace& other) {
  return std::tie(one.reached, one.began, one.session, one.sequence) <
         std::tie(other.reached, other.began, other.session, other.sequence);
}

template <typename Less, typename Filter>
const SavedPlace* last_of(const std::vector<SavedPlace>& slots, Less less, Filter counts) {
  const SavedPlace* last = nullptr;
  for (const SavedPlace& saved : slots) {
    if (counts(saved) && (last == nullptr || less(*last, saved))) last = &saved;
  }
  return last;
}

// Of the places that count for the household, and `also`. Failing those a fact, or else an
// estimate.
const SavedPlace* last_reached(const std::vector<SavedPlace>& slots, const SavedPlace* also) {
  const auto standing = [also](const SavedPlace& saved) {
    if (&saved == also || counts_for_household(saved)) return 2;
    return saved.place.is_estimate() ? 0 : 1;
  };
  const auto less = [&](const SavedPlace& one, const SavedPlace& other) {
    return standing(one) == standing(other) ? was_reached_before(one, other)
                                            : standing(one) < standing(other);
  };
  return slots.empty() ? nullptr : &*std::ranges::max_element(slots, less);
}

}  // namespace

Place SavedPlace::in(const Title& edition) const {
  if (origin == Origin::kRemoved) return {.evidence = place.evidence};
  const FrameIndex last = std::max<FrameIndex>(edition.timeline.extent.last(), 0);
  const FrameIndex frame = std::clamp<FrameIndex>(place.frame + edition.place_shift, 0, last);
  return {frame, place.finished || edition.is_over_at(frame), place.evidence};
}

std::vector<FrameIndex> bookmarks_in(const Title& edition, const std::vector<FrameIndex>& stored) {
  std::vector<FrameIndex> bookmarks;
  for (const FrameIndex frame : stored) {
    if (frame + edition.place_shift >= 0) bookmarks.push_back(frame + edition.place_shift);
  }
  return bookmarks;
}

void Places::merge(const SavedPlace& place) {
  const auto slot = std::ranges::lower_bound(slots_, slot_of(place), {}, slot_of);
  if (slot == slots_.end() || slot_of(*slot) != slot_of(place)) {
    slots_.insert(slot, place);
  } else if (is_superseded(*slot, place)) {
    *slot = place;
  }
}

void Places::redate_those_after(Date impossible, Date instead) {
  for (SavedPlace& saved : slots_) {
    if (saved.reached > impossible) saved.reached = instead;
    if (saved.touched > impossible) saved.touched = {};
    if (saved.opened > impossible) saved.opened = {};
  }
}

void Places::reopen(std::uint8_t screen, Date open_since) {
  for (SavedPlace& saved : slots_) {
    if (saved.screen == screen && saved.began < open_since && open_since < saved.saved) {
      saved.parting = Parting::kNone;
    }
  }
}

void Places::close(std::uint8_t screen, Date began_until) {
  for (SavedPlace& saved : slots_) {
    if (saved.screen == screen && saved.began <= began_until) {
      saved.parting = std::max(saved.parting, Parting::kClosed);
    }
  }
}

void Places::expire(Date saved_before, Date now) {
  for (SavedPlace& place : slots_) {
    if (place.saved == Date{}) place.saved = now;
  }
  const auto is_old = [=](const SavedPlace& place) { return place.saved < saved_before; };
  if (std::ranges::all_of(slots_, is_old)) slots_.clear();
}

const SavedPlace* Places::own(std::uint8_t screen) const {
  return last_of(slots_, is_superseded,
                 [screen](const SavedPlace& saved) { return saved.screen == screen; });
}

const SavedPlace* Places::last_fact(std::uint8_t screen) const {
  return last_of(slots_, is_superseded, [screen](const SavedPlace& saved) {
    return saved.screen == screen && !saved.place.is_estimate();
  });
}

const SavedPlace* Places::opened_and_left_after(const SavedPlace* place) const {
  const auto was_opened_before = [](const SavedPlace& one, const SavedPlace& other) {
    return one.opened < other.opened;
  };
  return last_of(slots_, was_opened_before, [&](const SavedPlace& saved) {
    if (place == nullptr || saved.opened == Date{} || &saved != last_fact(saved.screen)) {
      return false;
    }
    return saved.opened > place->reached ||
           (place->screen == saved.screen && counts_for_household(*place));
  });
}

const SavedPlace* Places::reached_last(std::uint8_t screen) const {
  const SavedPlace* last = last_reached(slots_, own(screen));
  if (const SavedPlace* left = opened_and_left_after(last)) return left;
  if (last == nullptr || !counts_for_household(*last)) return last;
  const SavedPlace* left = last_fact(last->screen);
  return left->parting == Parting::kViewerLeft ? left : last;
}

const SavedPlace* Places::for_opening(std::uint8_t screen, Date now) const {
  const SavedPlace* left = own(screen);
  const bool rebooted =
      left != nullptr && left->parting == Parting::kNone && now < left->saved + kRebootsWithin;
  const auto overrules = [left](const SavedPlace& saved) {
    return saved.origin != Origin::kPlayed && was_reached_before(*left, saved);
  };
  return rebooted && std::ranges::none_of(slots_, overrules) ? left : reached_last(screen);
}

std::vector<const SavedPlace*> Places::choices() const {
  std::vector<const SavedPlace*> choices;
  for (const SavedPlace& saved : slots_) {
    if (&saved == own(saved.screen) || &saved == last_fact(saved.screen)) choices.push_back(&saved);
  }
  std::ranges::stable_sort(choices, [](const SavedPlace* later, const SavedPlace* earlier) {
    return was_reached_before(*earlier, *later);
  });
  return choices;
}

const SavedPlace* Places::summary() const {
  const SavedPlace* last = last_reached(slots_, nullptr);
  if (const SavedPlace* left = opened_and_left_after(last)) return left;
  return last == nullptr || last->place.is_estimate() ? last : last_fact(last->screen);
}

std::optional<FrameIndex> Places::frame() const {
  const SavedPlace* saved = summary();
  return saved == nullptr ? std::nullopt : std::optional(saved->place.resume_frame());
}

}  // namespace kvod::store
