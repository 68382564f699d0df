#pragma once

#include "transport/counters.h"
#include "transport/hop.h"
#include "transport/meters.h"
#include "wire/network.h"

namespace kvod::transport {

// Who gets the budget first.
enum class Urgency : std::uint8_t { kNormalPlay, kRepair, kBurst };

// A block's packets and any parity that goes with them.
struct Shipment {
  wire::Train train;
  wire::BlockRef parity;

  double payload_bytes() const;
  double wire_bytes() const;
};

// The one way out for a node's film, which keeps it within its budget over any second.
class Outlet {
 public:
  // How soon what the budget has turned away should try again.
  static constexpr Duration kRetry = std::chrono::milliseconds(4);

  Outlet(const Hop& hop, wire::Network& network);

  bool affords(Time now, double payload_bytes, Urgency urgency);
  void send(Time now, Address to, Shipment shipment, Urgency urgency);

  // The streams that are playing, for which room is kept.
  void count_running(int change) { running_ += change; }

  const Traffic& sent() const { return sent_; }

 private:
  void send(Address to, wire::Train train);

  wire::Network& network_;
  double stream_bytes_;
  double budget_;
  int running_ = 0;
  SlidingWindow normal_;
  SlidingWindow repair_;
  SlidingWindow burst_;
  Traffic sent_;
};

}  // namespace kvod::transport
