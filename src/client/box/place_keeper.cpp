#include "client/box/place_keeper.h"

#include <algorithm>

namespace kvod::box {
namespace {

constexpr Seconds kWatchingAgain = 2;
constexpr Seconds kLeapBeyond = 8;  // an estimate, or a late report, moves less

}  // namespace

PlaceKeeper::PlaceKeeper(const Cadence& cadence, bool owner_names_place, Opening opening)
    : cadence_(cadence),
      owner_names_place_(owner_names_place),
      viewer_(opening == Opening::kReconnect ? Viewer::kReconnecting : Viewer::kPresent) {}

void PlaceKeeper::admitted(Time now, FrameIndex frame) {
  touched_ = heard_at_ = now;
  first_ = frame;
}

void PlaceKeeper::key_pressed(Time now) {
  if (!is_attended()) news_ = News::kLeap;
  viewer_ = keys_.are_late() ? Viewer::kWasPresent : Viewer::kPresent;
  touched_ = std::max(touched_, now - keys_.late_by);
  heard_at_ = now;
}

void PlaceKeeper::left_alone() {
  if (!is_reconnecting()) viewer_ = Viewer::kMayBeAway;
}

void PlaceKeeper::interrupted(Time since) {
  if (!is_attended()) return;
  viewer_ = Viewer::kWasPresent;
  touched_ = std::max(touched_, since);
}

void PlaceKeeper::set_keys(Keys keys) {
  keys_ = keys;
  if (keys.are_late() && is_attended()) left_alone();
}

void PlaceKeeper::name(Place place, std::optional<Time> at) {
  // A film that was finished long ago is not finished anew when its player is closed.
  if (named_ == place && (!at || place.finished)) return;
  const bool leaps =
      named_ && (place.finished != named_->finished ||
                 cadence_.time_of(std::abs(place.frame - named_->frame)) > kLeapBeyond);
  news_ = std::max(news_, leaps ? News::kLeap : News::kStep);
  owner_names_place_ = true;
  named_ = place;
  named_at_ = at.value_or(kNever);
}

void PlaceKeeper::advance(Time now) { named_at_ = std::min(named_at_, now); }

std::optional<Reached> PlaceKeeper::choose(Place picture, std::optional<Time> at) {
  news_ = News::kNone;
  if (owner_names_place_) {
    if (!named_) return std::nullopt;
    return as_reached(*named_, named_at_);
  }
  const bool has_moved =
      picture.finished || cadence_.time_of(picture.frame - first_) >= kWatchingAgain;
  if (is_reconnecting() && has_moved) viewer_ = Viewer::kMayBeAway;
  if (is_reconnecting() || !at) return std::nullopt;
  return as_reached(picture, *at);
}

Reached PlaceKeeper::as_reached(Place place, Time at) const {
  using enum Attendance;
  if (is_attended()) return {place, at, touched_, kAttended};
  return {place, at, touched_, viewer_ == Viewer::kWasPresent ? kAskedEarlier : kUnattended};
}

}  // namespace kvod::box
