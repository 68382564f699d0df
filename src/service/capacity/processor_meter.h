#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/core/strain.h"
#include "base/core/time.h"
#include "service/capacity/work.h"

namespace kvod::capacity {

// How much work a node's processors can do, from the time that its counted work takes. It only
// measures: the Governor decides.
class ProcessorMeter {
 public:
  struct Load {
    Rate work;
    std::size_t viewers = 0;
    Rate away;  // the work that its own viewers will bring when they are back
    bool late = false;
    bool rushed = false;          // as when a peer's viewers land
    bool holds_controls = false;  // they wait for this capacity
  };

  // About ten times a second.
  void note(Time now, const Strain& strain, const Load& load);
  // What an earlier process found. It stands until this one's viewers have had time to come back.
  void recall(Time now, Rate capacity);

  // By the time for which its threads have run.
  Rate capacity() const { return capacity_; }
  // The same if their waits for a core grew with the work too, as they do on a machine that is
  // filling up. Waits swell in any storm, so this may judge only newcomers.
  Rate contended_capacity() const { return std::min(contended_, capacity_); }
  // The capacity, if the node has come near enough to it for a later process to need it.
  std::optional<Rate> finding() const;
  // Means of the last half second, with waits, and of the last few seconds.
  double strain() const { return strain_; }
  double cores_used() const { return cores_used_; }
  // That it had when the strain was last noted.
  std::size_t viewers() const { return viewers_; }

 private:
  // Strain against work. Part of a thread's time goes on waking up, and does not grow with the
  // work. That is found by comparing the present with the time when there was half as much to do.
  class Curve {
   public:
    void follow(Rate work, double strain, Seconds elapsed);
    Rate work() const { return peak_.work; }
    Rate capacity() const;

   private:
    struct Point {
      Rate work;
      double strain = 0;
    };
    // A hiccup that takes under half of these three seconds does not move their median, even if it
    // comes as the process starts.
    static constexpr std::size_t kSamples = 30;

    double overhead() const;

    std::deque<Point> samples_ = std::deque<Point>(kSamples);
    Point peak_;                  // of their medians
    std::vector<Point> earlier_;  // that the peak has passed on its way up, the least work first
  };

  Time noted_at_;
  Time recalled_until_;
  double strain_ = 0;
  double cores_used_ = 0;
  std::size_t viewers_ = 0;
  Curve running_;
  Curve with_waits_;
  Rate capacity_ = kAmpleProcessors;
  Rate contended_ = kAmpleProcessors;
};

}  // namespace kvod::capacity
