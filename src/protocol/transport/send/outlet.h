#pragma once

#include "protocol/transport/counters.h"
#include "protocol/transport/meters.h"
#include "protocol/wire/network.h"

namespace kvod::transport {

// The one way out for a node's film. It sends evenly, and never more than its capacity in a second.
class Outlet {
 public:
  static constexpr Duration kWindow = std::chrono::seconds(1);

  Outlet(double bytes_per_s, wire::Network& network) : capacity_(bytes_per_s), network_(network) {}

  void set_capacity(double bytes_per_s) { capacity_ = bytes_per_s; }

  // The most packets that may go now.
  std::size_t room(Time now);
  // When there may be some, once there has been none.
  Time open_at() const { return open_at_; }
  void send(Time now, Address to, wire::Train train);

  const Traffic& sent() const { return sent_; }

 private:
  double capacity_;
  wire::Network& network_;
  Time pace_at_;
  Time open_at_;
  SlidingWindow window_{kWindow};
  Traffic sent_;
};

}  // namespace kvod::transport
