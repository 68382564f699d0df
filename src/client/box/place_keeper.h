#pragma once

#include <optional>

#include "client/box/box.h"

namespace kvod::box {

// Which place a session may save, and from when it dates. Only the viewer moves the place.
class PlaceKeeper {
 public:
  PlaceKeeper(const Timeline& timeline, bool owner_names_place, Opening opening);

  void begin_at(FrameIndex frame) { first_ = frame; }
  void viewer_acted() { idle_ = false; }
  // After an interruption the box plays on by itself, and the viewer may have gone to another
  // screen. So the place keeps its date, until they press something, the store shows that they have
  // not gone, or it has played for so long that it is like any other screen.
  void left_alone(Place picture) {
    if (alone_since_) return;
    alone_since_ = picture;
    left_at_ = now_;
  }
  void attended() { alone_since_.reset(); }
  // From now on the owner's word counts, and not the picture.
  void name(Place place);
  // Dates a place that has just been named.
  void advance(Time now);
  // The picture has come to the film's end, at `frame`.
  void reach_end(Time now, FrameIndex frame);

  // The owner has named a place that is yet to be saved.
  bool has_news() const { return news_; }
  bool has_leapt() const { return leapt_; }  // and that place is far from the one before
  // What to save for a picture at this place, which has no time if nothing has been shown.
  std::optional<Place> choose(Place picture);
  // For a viewer who pauses or sets a bookmark before the first picture. It takes no other's place.
  std::optional<Place> stand_in(FrameIndex frame) const;

 private:
  Place dated(Place place);

  Timeline timeline_;
  bool owner_names_place_;
  std::optional<Place> named_;
  bool news_ = false;
  bool leapt_ = false;
  bool idle_;
  std::optional<Place> alone_since_;
  Time left_at_;  // when it began to play by itself
  Time now_;
  FrameIndex first_ = 0;
};

}  // namespace kvod::box
