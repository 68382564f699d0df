#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/core/time.h"
#include "service/capacity/work.h"

namespace kvod::capacity {

// How much work an access node's processors can do, from the time that its counted work takes.
//
// Part of a thread's time goes on waking up, and does not grow with the work. The meter finds that
// overhead by comparing the present with the time when the node had half as much to do.
class ProcessorMeter {
 public:
  struct Load {
    Rate work;
    std::size_t viewers = 0;
    Rate away;  // the work that its own viewers will bring when they are back
    bool late = false;
    bool rushed = false;  // as when a peer's viewers land
  };

  // About ten times a second. `strain`: the share of the time since the last call for which the
  // busiest thread ran or waited for a processor.
  void note(Time now, double strain, const Load& load);
  // What an earlier process found. It stands until this one's viewers have had time to come back.
  void recall(Time now, Rate capacity);

  Rate capacity() const { return capacity_; }
  // The capacity, if the node has come near enough to it for a later process to need it.
  std::optional<Rate> finding() const;
  // The busiest thread has next to no time to spare, whatever the cause.
  bool is_strained() const;
  // It is strained, and has viewers enough to be the cause.
  bool is_spent() const { return spent_; }

 private:
  struct Point {
    Rate work;
    double strain = 0;
  };

  void follow_peak(Point sample, Seconds elapsed);
  double overhead() const;

  Time noted_at_;
  Time recalled_until_;
  double strain_ = 0;           // a brief mean
  std::deque<Point> samples_;   // of the last few seconds
  Point peak_;                  // of their medians
  std::vector<Point> earlier_;  // that the peak has passed on its way up, the least work first
  Rate capacity_ = kAmpleProcessors;
  bool spent_ = false;
};

}  // namespace kvod::capacity
