#pragma once

#include <array>
#include <vector>

#include "protocol/transport/lane/flow.h"
#include "protocol/transport/lane/outlet.h"

namespace kvod::transport {

// Shares a lane's part of the link among its flows, a train at a time. Each train is charged to a
// lease that has credit, or else goes only when no such lease is waiting. So as long as the leases
// sum to no more than the capacity, each gets its rate, whatever the other flows do.
//
// Equal shares of too little are of use to nobody. So while film is rationed, groups go first, and
// then the other leases, oldest flow first. Most then get all of their film.
class Scheduler {
 public:
  explicit Scheduler(Outlet& outlet) : outlet_(outlet) {}

  // The flow may have something new to send, or a new lease.
  void wake(Flow& flow) { timers_.fire_soon(flow); }
  void ration(bool rationed) { rationed_ = rationed; }

  // `meant_for`: when this call was due.
  void advance(Time now, Time meant_for);
  Time deadline() const;
  Pressure pressure() const;

 private:
  Bid bid_of(Time now, Flow& flow) const {
    return rationed_ ? flow.bid_for_ration(now) : flow.bid(now);
  }
  Time rank_of(Time now, const Flow& flow, const Bid& bid) const;
  void line_up_woken(Time now);
  void line_up(Time now, Flow& flow, const Bid& bid);
  Flow* next_in_line();
  void send(const Turn& turn, Flow& flow, const Bid& bid);
  bool waits(Tier tier) const { return queues_[raw(tier)].next() != kNever; }
  bool any_waits() const {
    return waits(Tier::kStart) || waits(Tier::kLeased) || waits(Tier::kOwed) || waits(Tier::kSpare);
  }

  Outlet& outlet_;
  TimerWheel<Flow> timers_;
  std::vector<Flow*> woken_;
  std::array<Agenda<Flow::Place>, 4> queues_;  // by tier
  bool rationed_ = false;
};

}  // namespace kvod::transport
