#pragma once

namespace kvod::capacity {

// How a sender's film stands against its timetable.
struct Timeliness {
  bool behind = false;           // much of it has lost part of its lead
  bool misses_pictures = false;  // much of it has yet to go when it should be shown
  bool loses_ground = false;     // more falls due than is sent

  bool is_on_time() const { return !behind && !loses_ground; }
};

}  // namespace kvod::capacity
