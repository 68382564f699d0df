#pragma once

#include <map>
#include <vector>

#include "protocol/transport/measure/link_meter.h"
#include "protocol/transport/send/lane_set.h"

namespace kvod::transport {

// Deals a node's link out to its lanes. Each has the sum of its flows' leases and an equal part of
// the spare, so what one lane sends unleased takes nothing from another's leases.
class LinkShares {
 public:
  // Padding goes to `nobody`, if there is such a group.
  LinkShares(const Hop& hop, LaneSet& lanes, std::optional<Address> nobody);

  void set_budget(Rate streams);
  void follow(const LinkMeter::Orders& orders);
  void ration(bool rationed);
  bool is_rationed() const { return limits_.rationed; }

  // A lease that is ended early stays booked for the moment that it had left.
  void book(LaneIndex lane, Rate rate, Time until = kNever);
  void deal(Time now);

  // So many bytes that are not film have gone over the same link.
  void leave_room(Time now, double bytes);
  std::uint64_t times_crowded() const { return times_crowded_; }  // by more of those than fit

 private:
  void set_limits(order::Limits limits);
  void tell_lanes();

  const Hop& hop_;
  LaneSet& lanes_;
  std::optional<Address> nobody_;
  order::Limits limits_;
  std::vector<double> leased_;  // by lane, in bytes a second
  std::vector<double> shares_;
  std::map<Time, std::vector<double>> ending_;  // the parts of `leased_` that end then
  Time beside_until_{};
  std::uint64_t times_crowded_ = 0;
};

}  // namespace kvod::transport
