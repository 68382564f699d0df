#pragma once

#include "base/core/trouble.h"
#include "base/core/units.h"

namespace kvod::transport {

// Whether a node keeps up with its work, and so how many streams it may lease. A start costs as
// much as seconds of normal play, and starts are leased from what is free. So a node that runs late
// gives up nearly all that is free, and one that is swamped gives up leases too, if peers have the
// time for them.
class CpuMeter {
 public:
  struct Load {
    Rate streams;           // that it may lease now
    Rate free;              // of those
    std::size_t crowd = 0;  // its viewers, or a server's streams
    bool peers_have_time = false;
    bool strains_it = false;  // it is known to be this load that holds the node up
    bool may_grow = false;    // what it keeps free is made good as it fills
  };

  // With fewer viewers or streams, it is not they that hold a node up.
  static constexpr std::size_t kCrowd = 100;

  // Every 50 ms or so: how long after its time that came.
  void note_lag(Duration lag);
  // It has not kept up with its messages, however punctual its timers are.
  void note_backlog();
  // After each lag, while it is late.
  void lower(const Load& load);
  // After each lag, while its film misses its pictures. It gives up a little of what it has leased.
  void shed(Rate leased, Duration elapsed);
  // After each lag, while it and its servers keep up. A little of what it has shed may come back.
  void take_back();

  bool is_late() const;
  bool is_limited() const { return capacity_ != Rate::unlimited(); }
  Rate capacity() const { return capacity_; }
  Duration lag() const { return lag_; }
  Troubles troubles() const;

 private:
  Duration lag_{};  // the mean of the last few
  Rate capacity_ = Rate::unlimited();
  Rate lowered_to_;
  Rate shed_from_;       // zero once it has taken all back
  int swamped_for_ = 0;  // beats
};

}  // namespace kvod::transport
