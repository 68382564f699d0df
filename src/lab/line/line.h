#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>

#include "base/core/random.h"
#include "base/core/time.h"
#include "lab/line/impairment.h"

// A seeded model of a bad line, with no I/O. It decides the fate of up to 64 datagrams at a time,
// and costs a draw for each one struck rather than for each one carried.
namespace kvod::line {

// Bit i stands for the i-th datagram of a batch.
using Mask = std::uint64_t;
inline constexpr std::size_t kMaxBatch = 64;
constexpr Mask all_of(std::size_t count) {
  return count == kMaxBatch ? ~Mask{0} : (Mask{1} << count) - 1;
}

// Strikes `share` of an endless sequence: independently, or in runs of mean length `burst`.
class Strikes {
 public:
  Strikes(double share, double burst, Random random);

  // Which of the next `count` are struck.
  Mask next(std::size_t count);

 private:
  std::uint64_t run_length(double chance_to_end);

  Random random_;
  double enter_;  // the chances, at each datagram, that a run of strikes begins and ends
  double leave_;
  bool striking_ = false;
  std::uint64_t left_ = 0;  // of the current run
};

// Some datagrams of a batch that arrive together.
struct Arrival {
  Time at;
  Mask datagrams = 0;
};
using Arrivals = absl::InlinedVector<Arrival, 3>;

// One direction of one receiver's line. Shared loss is not its business: a sender takes that out
// of its multicast first, with Strikes(shared_loss, 1, ...).
class Line {
 public:
  Line(const Impairment& impairment, Random random);

  // The fate of `count` datagrams that enter together; a lost one is in no arrival.
  Arrivals carry(Time now, std::size_t count);

  // When a group that is joined at `now` begins to be heard.
  Time joined(Time now) const { return now + join_delay_; }

 private:
  Random random_;
  Strikes lost_;
  Strikes reordered_;
  Strikes duplicated_;
  Duration delay_;
  Duration jitter_;
  Duration join_delay_;
};

}  // namespace kvod::line
