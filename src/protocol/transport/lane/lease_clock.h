#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "protocol/transport/send/hop.h"

namespace kvod::transport {

// The sender's side of a lease. It earns credit at its rate, and pays for a train after sending it,
// so it is in debt by one train at most. It saves up a tenth of a second of one stream, however
// small its rate, which makes good a late timer and lets a repair go at once.
class LeaseClock {
 public:
  explicit LeaseClock(const Hop& hop) : stream_bytes_(hop.stream_bytes()) {}

  void set_rate(Time now, Rate streams);
  // From when it may pay for a train.
  Time credit_at() const { return rate_ > 0 ? paid_until_ : kNever; }
  Time owed_since(Time now) const { return std::max(paid_until_, now - to_duration(kSavings)); }
  void charge(Time now, double bytes);

 private:
  static constexpr Seconds kSavings = 0.1;

  double balance(Time now) const;
  void set_balance(Time now, double bytes);

  double stream_bytes_;
  double rate_ = 0;  // bytes a second
  Time paid_until_;
};

// The leases of the streams whose blocks go by one flow. A stream grants its lease for one block's
// time at once, to its group or to one rider, so no two flows spend it.
class PlayLease {
 public:
  explicit PlayLease(const Hop& hop) : clock_(hop) {}

  // For the `grace` after it, a grant counts only while no other is running.
  void grant(StreamId stream, Rate rate, Time until, Duration grace);
  void revoke(StreamId stream) { grant(stream, {}, Time::min(), {}); }
  LeaseClock& clock(Time now);

 private:
  struct Grant {
    StreamId stream;
    Rate rate;
    Time until;
    Time lapses;
  };

  absl::InlinedVector<Grant, 2> grants_;
  LeaseClock clock_;
};

}  // namespace kvod::transport
