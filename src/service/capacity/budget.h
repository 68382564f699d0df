#pragma once

#include "service/capacity/allowance.h"
#include "service/capacity/ledger.h"
#include "service/capacity/priority.h"

namespace kvod::capacity {

// The lease on which a stream that has just begun builds its rider's lead.
struct Start {
  double rate = 0;
  Time until;
};

// A start takes what is free, up to `most` streams, and waits while that is under `least`.
struct StartRate {
  double least = 0;
  double most = 0;
};

struct Margins {
  double pool = 0;  // as a share of the budget
  // In square roots of the budget, since starts and repairs come at random. It is at least 1%.
  double headroom = 0;
};

// One node's link, in streams, and who may lease how much of it. From the top down:
//
//   headroom    only for starts and catching up, so that a full node can still build a lead
//   a failure   for the viewers of a peer that dies, and for pictures that stand still
//   the pool    for controls
//   standby     for viewers who have paused
//   the rest    for newcomers
//
// Starts are brief, so they may use whatever is free in any layer.
class Budget {
 public:
  static constexpr Duration kStandby = std::chrono::seconds(40);

  Budget(double streams, Margins margins) : streams_(streams), margins_(margins) {}

  void advance(Time now);
  void set_streams(double streams) { streams_ = streams; }
  void set_allowance(Allowance allowance) { allowance_ = allowance; }
  // Controls may use `yielding` of it.
  void keep_for_failure(double streams, double yielding = 0) {
    for_failure_ = streams;
    yielding_ = yielding;
  }
  double kept_for_failure() const { return for_failure_; }

  // The caller checks afterwards, with `admits`, and gives the lease up if the answer is no.
  [[nodiscard]] Lease book(const Booking& booking) { return lasting_.book(booking); }
  // Whether what is booked now may stand, where `before` was reserved. A change that does not raise
  // the peak always may.
  bool admits(Priority priority, double before) const;
  // Starts can hold what `admits` would allow, but only for a moment.
  bool is_overdrawn() const;

  // It needs `can_start`, and cannot be given back.
  Start start(Time now, Seconds film, StartRate rate);
  bool can_start(StartRate rate) const;
  // Keeps what a start would take, for one that is about to be made.
  [[nodiscard]] Lease hold_start(StartRate rate);
  // Takes effect in the instant of a pause, and lapses.
  [[nodiscard]] Lease stand_by(Time now, double streams = 1) {
    return standby_.book({streams, now, now + kStandby});
  }
  // What all who are paused will want back, whether or not their standby has lapsed.
  void keep_for_paused(double streams) { for_paused_ = streams; }

  double streams() const { return streams_; }
  double reserved() const { return lasting_.peak(); }
  double starting() const { return starts_.peak(); }
  // What is neither leased nor beyond the allowance.
  double affordable() const;
  double ceiling(Priority priority) const;
  double free_for(Priority priority) const { return ceiling(priority) - reserved(); }
  double pool() const { return pool_of(streams_ - for_failure_); }
  double pool_of(double streams) const;
  // The most that is kept from controls for a need that is only estimated.
  double most_kept() const;

 private:
  double headroom() const;
  double start_rate(double most) const;
  double unleased() const;

  double streams_;
  Allowance allowance_;
  Margins margins_;
  double for_failure_ = 0;
  double yielding_ = 0;
  double for_paused_ = 0;
  Ledger lasting_{std::chrono::milliseconds(250)};
  Ledger starts_{std::chrono::milliseconds(20)};
  Ledger standby_{std::chrono::seconds(1)};
};

}  // namespace kvod::capacity
