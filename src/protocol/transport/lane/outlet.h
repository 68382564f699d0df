#pragma once

#include "protocol/transport/lane/messages.h"
#include "protocol/transport/meters.h"

namespace kvod::transport {

// The one way out for a lane's film. It sends evenly at its share of the node's rate, and never
// more than the node's budget in a second. Rates are in bytes a second.
class Outlet {
 public:
  // A second by any other clock too.
  static constexpr Duration kWindow = std::chrono::milliseconds(1001);
  static constexpr Duration kBurst = std::chrono::milliseconds(4);

  explicit Outlet(wire::Network& network) : network_(network) {}

  // How far a node that sends evenly may be ahead: by a burst, a train and what it has made up.
  static Duration most_ahead(double budget, std::size_t lanes);

  // These come before anything is sent.
  void set_limits(const order::Limits& limits);

  // The node has come so late to this turn. It may send what it has missed, as far as that fits
  // a link's queue. Otherwise a node with long turns would send less, and be asked for more.
  void make_up(Duration late);
  // Bytes that are not film have taken the link for so long, in a turn that was due at `meant_for`.
  void give_way(Time meant_for, Duration time);
  // The most packets that may go now.
  std::size_t room(Time now);
  // It is nearly full from then on, unless it rests first.
  Time full_from() const;
  // When there may be some, once there has been none.
  Time open_at() const { return open_at_; }
  void send(Time now, Address to, wire::Train train);
  // For when nothing else waits.
  void pad(Time now);
  Time pad_at() const;

  Time departure(Time now) const { return network_.departure(now); }

  const Traffic& sent() const { return sent_; }
  std::uint64_t trains() const { return trains_; }

 private:
  void note_idleness(Time now);

  double budget_ = 0;
  double rate_ = 0;
  Duration most_made_up_{};
  wire::Network& network_;
  Time pace_at_;
  Duration made_up_{};
  Time idle_at_;       // when it last had had a tick to spare
  Duration rested_{};  // since then
  Time rests_noted_at_;
  Time open_at_;
  SlidingWindow window_{kWindow};
  Traffic sent_;
  std::uint64_t trains_ = 0;

  double padding_rate_ = 0;
  Address nobody_;
  wire::BlockRef padding_;
  Time padded_until_;
};

}  // namespace kvod::transport
