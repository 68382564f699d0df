#pragma once

#include "service/capacity/ledger.h"
#include "service/capacity/priority.h"

namespace kvod::capacity {

// The lease on which a stream that has just begun builds its rider's lead.
struct Start {
  Rate rate;
  Time until;
};

// Starts are leased in whole hundredths of a stream.
inline constexpr Rate kLeastStart = from_streams(0.011);

// A start takes what is free, up to `most`, and waits while that is under `least`.
struct StartRate {
  Rate least;
  Rate most;
};

struct Margins {
  double pool = 0;  // as a share of the budget
  // In square roots of the budget, since starts and repairs come at random. It is at least 1%.
  double headroom = 0;
};

// One node's link, and who may lease how much of it. From the top down:
//
//   headroom    only for starts and catching up, so that a full node can still build a lead
//   a failure   for the viewers of a peer that dies, and for pictures that stand still
//   the pool    for controls
//   paused      what viewers who have paused will want back
//   the rest    for newcomers
//
// Starts are brief, so they may use whatever is free in any layer.
class Budget {
 public:
  Budget(Rate streams, Margins margins) : streams_(streams), margins_(margins) {}

  void advance(Time now);
  void set_streams(Rate streams) { streams_ = streams; }
  // A node that is late can afford only so many streams of starts. Those that are leased stand.
  void limit_starts(Rate streams) { most_starting_ = streams; }
  // Controls may use `yielding` of it.
  void keep_for_failure(Rate streams, Rate yielding = {}) {
    for_failure_ = streams;
    yielding_ = yielding;
  }
  Rate kept_for_failure() const { return for_failure_; }

  // The caller checks afterwards, with `admits`, and gives the lease up if the answer is no.
  [[nodiscard]] Lease book(const Booking& booking) { return lasting_.book(booking); }
  // Whether what is booked now may stand, where `before` was reserved. A change that does not raise
  // the peak always may.
  bool admits(Priority priority, Rate before) const;
  // Starts can hold what `admits` would allow, but only for a moment.
  bool is_overdrawn() const;

  // It needs `can_start`, and cannot be given back.
  Start start(Time now, ByteCount film, StartRate rate);
  bool can_start(StartRate rate) const;
  // Keeps what a start would take, for one that is about to be made.
  [[nodiscard]] Lease hold_start(StartRate rate);
  // What those who are paused will want back.
  void keep_for_paused(Rate streams) { for_paused_ = streams; }
  // What those who have no session may come back for. It is kept only from newcomers.
  void keep_for_absent(Rate streams) { for_absent_ = streams; }
  Rate kept_for_absent() const { return for_absent_; }

  Rate streams() const { return streams_; }
  Rate reserved() const { return lasting_.peak(); }
  Rate starting() const { return starts_.peak(); }
  // What starts could still lease.
  Rate unleased() const;
  Rate ceiling(Priority priority) const;
  Rate free_for(Priority priority) const { return ceiling(priority) - reserved(); }
  Rate pool() const { return pool_of(streams_ - for_failure_); }
  Rate pool_of(Rate streams) const;
  // The most that is kept from controls for a need that is only estimated.
  Rate most_kept() const;

 private:
  Rate headroom() const;
  Rate start_rate(Rate most) const;

  Rate streams_;
  Rate most_starting_ = Rate::unlimited();
  Margins margins_;
  Rate for_failure_;
  Rate yielding_;
  Rate for_paused_;
  Rate for_absent_;
  Ledger lasting_{std::chrono::milliseconds(250)};
  Ledger starts_{std::chrono::milliseconds(20)};
};

}  // namespace kvod::capacity
