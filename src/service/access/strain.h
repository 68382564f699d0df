#pragma once

#include <cstddef>

#include "base/core/time.h"

namespace kvod::access {

// Whether the node keeps up with its work, and how fast it may start streams. A start costs as much
// as seconds of normal play, and boxes that run short of film all ask for one. So a node that has
// been late rations them, and raises the ration only while it stays on time.
class Strain {
 public:
  // At each beat: how long after its time that came.
  void note_lag(Duration lag, std::size_t sessions);
  // It has not kept up with its boxes' messages, however punctual its timers are.
  void note_backlog();

  bool late() const { return lag_ > kLate; }
  bool rationing() const { return starts_per_s_ < kMostStarts; }
  Duration lag() const { return lag_; }

  Time next_start() const { return next_start_; }
  void started(Time now);

 private:
  static constexpr Duration kLate = std::chrono::milliseconds(15);
  static constexpr double kMostStarts = 4000;  // a second; more than one thread can make

  Duration lag_{};  // the mean of the last few beats
  double starts_per_s_ = kMostStarts;
  double crowd_ = 0;  // the sessions at the last cut; a ration of one a second for each is none
  Time next_start_ = Time::min();
};

}  // namespace kvod::access
