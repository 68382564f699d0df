#pragma once

#include "protocol/transport/counters.h"
#include "protocol/transport/meters.h"
#include "protocol/wire/network.h"

namespace kvod::transport {

// The one way out for a node's film. It sends evenly, and never more than its budget in a second.
// Rates are in bytes a second.
class Outlet {
 public:
  // A second by any other clock too.
  static constexpr Duration kWindow = std::chrono::milliseconds(1001);

  Outlet(double budget, wire::Network& network)
      : budget_(budget), rate_(budget), network_(network) {}

  // How long a restarted node must send nothing, for it and its predecessor to keep the budget of
  // the second that they share.
  static Duration rest_after_restart(double budget);

  void set_budget(double budget);
  // Sends no faster than this, and not before then.
  void set_rate(double rate, Time from);
  // Makes up what it sends to `rate`, with packets for a group that has no members. Zero ends that.
  void set_padding(double rate, Address nobody);

  // The node has come so late to this turn. It may send what it has missed, as far as that fits
  // a link's queue. Otherwise a node with long turns would send less, and be asked for more.
  void make_up(Duration late);
  // So many bytes that are not film have gone over the same link, in a turn that was due at
  // `meant_for`.
  void leave_room(Time now, Time meant_for, double bytes);
  std::uint64_t times_crowded() const { return times_crowded_; }  // by more of those than fit
  // The most packets that may go now.
  std::size_t room(Time now);
  bool is_nearly_full(Time now) const;
  // When there may be some, once there has been none.
  Time open_at() const { return open_at_; }
  void send(Time now, Address to, wire::Train train);
  // For when nothing else waits.
  void pad(Time now);
  Time pad_at() const;

  const Traffic& sent() const { return sent_; }

 private:
  void note_idleness(Time now);

  double budget_;
  double rate_;
  wire::Network& network_;
  Time beside_until_{};
  std::uint64_t times_crowded_ = 0;
  Time pace_at_;
  Duration made_up_{};
  Time idle_at_;       // when it last had had a tick to spare
  Duration rested_{};  // since then
  Time rests_noted_at_;
  Time open_at_;
  SlidingWindow window_{kWindow};
  Traffic sent_;

  double padding_rate_ = 0;
  Address nobody_;
  wire::BlockRef padding_;
  Time padded_until_;
};

}  // namespace kvod::transport
