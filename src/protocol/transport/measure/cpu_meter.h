#pragma once

#include <limits>

#include "base/core/trouble.h"

namespace kvod::transport {

// Whether a node keeps up with its work, and so how many streams it may lease. A start costs as
// much as seconds of normal play, and starts are leased from what is free. So a node that runs late
// gives up nearly all that is free, and one that is swamped gives up leases too, if peers have the
// time for them.
class CpuMeter {
 public:
  struct Load {
    double streams = 0;     // that it may lease now
    double free = 0;        // of those
    std::size_t crowd = 0;  // its viewers, or a server's streams
    bool peers_have_time = false;
    bool strains_it = false;  // it is known to be this load that holds the node up
  };

  // With fewer viewers or streams, it is not they that hold a node up.
  static constexpr std::size_t kCrowd = 100;

  // Every 50 ms or so: how long after its time that came.
  void note_lag(Duration lag);
  // It has not kept up with its messages, however punctual its timers are.
  void note_backlog();
  // After each lag, while it is late.
  void lower(const Load& load);

  bool is_late() const;
  bool is_limited() const { return capacity_ != kUnlimited; }
  double capacity() const { return capacity_; }
  Duration lag() const { return lag_; }
  Troubles troubles() const;

 private:
  static constexpr double kUnlimited = std::numeric_limits<double>::infinity();

  Duration lag_{};  // the mean of the last few
  double capacity_ = kUnlimited;
  double lowered_to_ = 0;
  int swamped_for_ = 0;  // beats
};

}  // namespace kvod::transport
