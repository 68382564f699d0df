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
  // From now on the owner's word counts, and not the picture.
  void name(Place place);
  // Dates a place that has just been named.
  void advance(Time now);
  // The picture has come to the film's end, at `frame`.
  void reach_end(Time now, FrameIndex frame);

  // The owner has named a place that is yet to be saved.
  bool has_news() const { return news_; }
  // What to save for a picture at this place, which has no time if nothing has been shown.
  std::optional<Place> choose(Place picture);

 private:
  Timeline timeline_;
  bool owner_names_place_;
  std::optional<Place> named_;
  bool news_ = false;
  bool idle_;
  FrameIndex first_ = 0;
};

}  // namespace kvod::box
