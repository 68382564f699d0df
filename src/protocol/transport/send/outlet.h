#pragma once

#include <map>

#include "protocol/transport/counters.h"
#include "protocol/transport/meters.h"
#include "protocol/transport/send/hop.h"
#include "protocol/wire/network.h"

namespace kvod::transport {

// Who gets the budget first.
enum class Urgency : std::uint8_t { kNormalPlay, kRepair, kBurst };

// A block's packets, and how many parity packets are to go with them.
struct Shipment {
  wire::Train train;
  std::size_t parity = 0;

  double payload_bytes() const;
  double wire_bytes() const;
};

// The one way out for a node's film, which keeps it within its budget over any second.
class Outlet {
 public:
  // A little over a second, as packets leave a little after they are handed over.
  static constexpr Duration kWindow = std::chrono::milliseconds(1015);
  // How soon what the budget has turned away should try again.
  static constexpr Duration kRetry = std::chrono::milliseconds(4);

  Outlet(const Hop& hop, wire::Network& network);

  bool affords(Time now, const Shipment& shipment, Urgency urgency);
  // For how long it has been turning away more than bursts, or zero.
  Duration arrears(Time now) const;
  // What is too much for a box's line at once goes in slices, one in each window.
  void send(Time now, Address to, const Shipment& shipment, Urgency urgency);

  void advance(Time now);
  Time deadline() const { return slices_.empty() ? kNever : slices_.begin()->first; }

  // The streams that are playing, for which room is kept.
  void count_running(int change) { running_ += change; }

  const Traffic& sent() const { return sent_; }

 private:
  bool has_room(Time now, double bytes, Urgency urgency);
  void transmit(Address to, wire::Train train);

  Hop hop_;
  wire::Network& network_;
  double budget_;
  double burst_ceiling_;
  int running_ = 0;
  SlidingWindow normal_;
  SlidingWindow repair_;
  SlidingWindow burst_;
  TokenBucket evenly_;  // everything spends it, and only bursts wait for it
  Time play_waits_until_ = Time::min();
  Time short_since_{};
  Time short_until_ = Time::min();
  std::multimap<Time, std::pair<Address, wire::Train>> slices_;
  Traffic sent_;
};

}  // namespace kvod::transport
