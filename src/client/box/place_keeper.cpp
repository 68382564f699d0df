#include "client/box/place_keeper.h"

namespace kvod::box {
namespace {

// A distant player tells late where it is, so one that is this near the end has seen the film.
constexpr Seconds kCredits = 15;
constexpr Seconds kWatchingAgain = 2;
constexpr Seconds kTimeToSwitchOff = 60;  // a screen that has come on by itself
constexpr Seconds kLeap = 8;              // an estimate, or a late report, moves less

}  // namespace

PlaceKeeper::PlaceKeeper(const Timeline& timeline, bool owner_names_place, Opening opening)
    : timeline_(timeline),
      owner_names_place_(owner_names_place),
      idle_(opening == Opening::kReconnect) {}

void PlaceKeeper::name(Place place) {
  const bool unmoved =
      named_ && named_->frame == place.frame && named_->keeps_later == place.keeps_later;
  // A film that was finished long ago is not finished anew when its player is closed.
  if (unmoved && (!place.at || place.frame == 0)) return;
  leapt_ |= named_ && timeline_.time_of(std::abs(place.frame - named_->frame)) > kLeap;
  owner_names_place_ = news_ = true;
  named_ = place;
}

void PlaceKeeper::advance(Time now) {
  now_ = now;
  if (named_) named_->at = std::min(named_->at.value_or(now), now);
}

void PlaceKeeper::reach_end(Time now, FrameIndex frame) {
  idle_ = false;
  if (named_ && timeline_.time_of(frame - named_->frame) <= kCredits) name({.at = now});
}

std::optional<Place> PlaceKeeper::choose(Place picture) {
  news_ = leapt_ = false;
  if (owner_names_place_) return named_ ? std::optional(dated(*named_)) : std::nullopt;
  if (idle_ && timeline_.time_of(picture.frame - first_) >= kWatchingAgain) idle_ = false;
  if (idle_ || !picture.at) return std::nullopt;
  return dated(picture);
}

Place PlaceKeeper::dated(Place place) {
  if (alone_since_ && timeline_.time_of(place.frame - alone_since_->frame) >= kTimeToSwitchOff &&
      to_seconds(now_ - left_at_) >= kTimeToSwitchOff) {
    attended();
  }
  if (alone_since_) {
    place.backdated = place.frame != alone_since_->frame;
    // An owner may know that its player got there sooner still.
    if (!owner_names_place_ || !place.at || alone_since_->at < place.at) {
      place.at = alone_since_->at;
    }
  }
  return place;
}

std::optional<Place> PlaceKeeper::stand_in(FrameIndex frame) const {
  if (owner_names_place_ || idle_) return std::nullopt;
  return Place{.frame = frame, .keeps_any = true};
}

}  // namespace kvod::box
