#pragma once

#include <optional>

#include "base/core/attendance.h"
#include "client/box/box.h"

namespace kvod::box {

// A place to save, with what the store needs to rank it.
struct Reached {
  Place place;
  Time at;
  Time touched;  // the admission, or the viewer's last key
  Attendance attendance = Attendance::kAttended;

  bool is_attended() const { return attendance == Attendance::kAttended; }
};

// Which place a session saves, and whether a viewer is known to be at the screen.
class PlaceKeeper {
 public:
  PlaceKeeper(const Cadence& cadence, bool owner_names_place, Opening opening);

  void admitted(Time now, FrameIndex frame);
  void key_pressed(Time now);
  // The box goes on by itself, and its viewer may have gone to another screen.
  void left_alone();
  void interrupted(Time since);
  void set_keys(Keys keys);
  // From now on the owner's word counts, and not the picture.
  void name(Place place, std::optional<Time> at);
  // Dates a place that has just been named.
  void advance(Time now);

  bool is_attended() const { return viewer_ == Viewer::kPresent; }
  bool is_reconnecting() const { return viewer_ == Viewer::kReconnecting; }
  bool owner_names_place() const { return owner_names_place_; }
  Time heard_at() const { return heard_at_; }
  // The owner has named a place that is yet to be saved.
  bool has_news() const { return news_ != News::kNone; }
  bool has_leapt() const { return news_ == News::kLeap; }  // far from the one before

  // What to save for this picture, which was reached `at`, or has not been shown.
  std::optional<Reached> choose(Place picture, std::optional<Time> at);

 private:
  enum class Viewer : std::uint8_t {
    kPresent,
    kWasPresent,  // at a key that came late, or when a short break began
    kMayBeAway,
    kReconnecting,  // and the picture has hardly moved, so there is nothing to save
  };
  enum class News : std::uint8_t { kNone, kStep, kLeap };

  Reached as_reached(Place place, Time at) const;

  Cadence cadence_;
  bool owner_names_place_;
  Viewer viewer_;
  Keys keys_;
  Time touched_;
  Time heard_at_;  // when that key arrived
  FrameIndex first_ = 0;
  std::optional<Place> named_;
  Time named_at_;
  News news_ = News::kNone;
};

}  // namespace kvod::box
