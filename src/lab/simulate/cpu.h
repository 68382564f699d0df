#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <set>

#include "lab/scenario/node_name.h"
#include "protocol/wire/network.h"

namespace kvod::lab::simulate {

// Where work waits for a node's thread. A daemon has a socket or a queue for each.
enum class Lane : std::uint8_t { kCompletions, kLinks, kBoxes, kFilm, kTimers };

// The one thread of a node's logic. It is charged for each message and block, and starts no job
// until it has paid for the last. It serves the lanes in turn, as a daemon's loop does.
class Cpu {
 public:
  struct Job {
    Time arrived;  // like every time here, by the true clock
    std::function<void(Time)> task;
  };

  // `speed`: as a share of that of the core on which the costs were measured.
  Cpu(Role role, double speed) : role_(role), speed_(speed) {}

  // While several faults slow it, the worst counts.
  std::multiset<double> shares_left;

  double speed() const { return speed_; }
  void charge_message(Time now);
  void charge_packets(Time now, const wire::Block& block, std::size_t packets);
  Time free_at() const { return free_at_; }
  Duration busy_so_far(Time now) const { return charged_ - (std::max(free_at_, now) - now); }

  // A full socket drops it.
  void queue(Lane lane, Job job);
  bool has_jobs() const;
  // Since when the lane has never been empty, or kNever.
  Time behind_since(Lane lane) const {
    return lanes_.at(raw(lane)).empty() ? kNever : filled_at_.at(raw(lane));
  }
  // Absent at the end of a turn, which is the time for timers.
  std::optional<Job> next_job(Time now);
  // Whether it has skipped a backlog of boxes' messages since the last call.
  bool take_skipped() { return std::exchange(skipped_, false); }
  void drop_jobs() { lanes_ = {}; }

 private:
  void charge(Time now, Seconds cost);
  void review_boxes_backlog(Time now);

  Role role_;
  double speed_;
  Time free_at_{};
  Duration charged_{};

  std::array<std::deque<Job>, raw(Lane::kTimers)> lanes_;
  std::array<Time, raw(Lane::kTimers)> filled_at_{};
  Lane serving_ = Lane::kCompletions;
  std::size_t served_ = 0;  // of that lane, in this turn
  Time boxes_left_since_ = kNever;
  bool skipped_ = false;
};

}  // namespace kvod::lab::simulate
