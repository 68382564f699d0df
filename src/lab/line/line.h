#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/core/random.h"
#include "base/core/time.h"
#include "lab/line/impairment.h"
#include "lab/line/queue.h"
#include "lab/line/service_group_link.h"

// A seeded model of a bad line, with no I/O. It decides the fate of up to 64 datagrams at a time,
// and costs a draw for each one struck rather than for each one carried.
namespace kvod::line {

using wire::Mask;

// Strikes `share` of an endless sequence: independently, or in runs of mean length `burst`.
class Strikes {
 public:
  Strikes(double share, double burst, Random random);

  // Which of the next `count` are struck.
  Mask next(std::size_t count);

 private:
  std::uint64_t run_length(double chance_to_end);

  Random random_;
  double enter_;  // the chances, at each datagram, that a run of strikes begins and ends
  double leave_;
  bool striking_ = false;
  std::uint64_t left_ = 0;  // of the current run
};

// One receiver's place in one multicast group.
class Membership {
 public:
  // Joining again while the group still flows costs no delay.
  void join(Time now, const Impairment& line);
  void leave(Time now, const Impairment& line);

  // Whether the group takes room on the line, and whether anybody is there to hear it.
  bool flows(Time at) const { return at >= since_ && at < until_; }
  bool is_wanted(Time at) const { return at < left_; }
  Time until() const { return until_; }

 private:
  Time since_ = kNever;
  Time left_ = Time::min();
  Time until_ = Time::min();
};

// One direction of one receiver's line. Shared loss is not its business: a sender takes that out
// of its multicast first, with Strikes(shared_loss, 1, ...).
class Line {
 public:
  Line(const Impairment& impairment, Random random, std::optional<Queue> queue = {});

  // A datagram that is lost is in no arrival. The others arrive as the last of them does.
  wire::Arrivals carry(const Batch& batch, std::optional<Address> multicast = {});
  // For a group that has been left: it takes its room in the queue, and nothing more.
  Batch occupy(const Batch& batch, std::optional<Address> multicast = {});
  // All that it carries first crosses that link, whose drops count as its own overruns.
  void put_behind(ServiceGroupLink& link) { shared_link_ = &link; }

  void outline(Footprint& footprint) const {
    if (queue_) queue_->outline(footprint);
  }
  const Impairment& impairment() const { return impairment_; }
  // The packets that the queue has had no room for since the last call.
  std::uint64_t take_overruns() { return std::exchange(overruns_, 0); }

 private:
  Random random_;
  Strikes lost_;
  Strikes reordered_;
  Strikes duplicated_;
  Impairment impairment_;
  std::optional<Queue> queue_;
  ServiceGroupLink* shared_link_ = nullptr;
  std::uint64_t overruns_ = 0;
};

}  // namespace kvod::line
