#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/transport/agenda.h"
#include "protocol/transport/lane/lease_clock.h"
#include "protocol/transport/timer_wheel.h"
#include "protocol/wire/network.h"

namespace kvod::transport {

template <typename Object>
void prefetch_all(const Object& object) {
  constexpr std::size_t kCacheLine = 64;
  const char* start = reinterpret_cast<const char*>(&object);
  for (std::size_t at = 0; at < sizeof object; at += kCacheLine) __builtin_prefetch(start + at);
  __builtin_prefetch(start + sizeof object - 1);
}

// Who goes first.
enum class Tier : std::uint8_t {
  kStart,   // a lease that a viewer is waiting on
  kLeased,  // by how long the lease has had credit
  kOwed,    // spare, for film whose lease has passed to a group or ended before it could be sent
  kSpare,   // by when the film will be shown
};

// What a flow would send next.
struct Bid {
  bool ready = false;
  Time again = kNever;  // when the answer may change by itself
  Tier tier = Tier::kSpare;
  LeaseClock* lease = nullptr;  // that pays, unless it goes from the spare
  Time shown_at;

  // The first lease to be offered that has credit pays.
  void offer(Time now, LeaseClock& clock, Tier its_tier = Tier::kLeased) {
    if (lease != nullptr) return;
    if (clock.credit_at() > now) {
      again = std::min(again, clock.credit_at());
      return;
    }
    lease = &clock;
    tier = its_tier;
  }
};

// Packets that leave back to back: some of a block's own, some of its parity, or both.
using Trains = absl::InlinedVector<wire::Train, 2>;

// A flow's turn to send.
struct Turn {
  Time now;
  Time meant_for;          // earlier, if the node is running late
  std::size_t most = 0;    // packets
  bool contended = false;  // there has been little to spare of late
};

// All the film that goes to one group, one box, or one feed of an access node. It paces itself and
// knows its leases, and leaves it to the Scheduler to say when its turn has come.
class Flow : public Timer {
 public:
  // Its place among those that wait for the node's link.
  struct Place : Appointment {
    Flow* flow = nullptr;
    Tier tier{};
    Time first_came = kNever;
  };

  explicit Flow(Address to) : to_(to) { place.flow = this; }
  Flow(const Flow&) = delete;
  Flow& operator=(const Flow&) = delete;
  virtual ~Flow() = default;

  Address to() const { return to_; }
  // Asks the processor for what `bid` and `take` will read. Each step follows the pointers that
  // the one before has fetched.
  static constexpr int kPrefetchSteps = 3;
  virtual void prefetch(int step) const = 0;
  virtual Bid bid(Time now) = 0;
  // The same, while the node has no time for all its flows.
  virtual Bid bid_for_ration(Time now) { return bid(now); }
  // Hands over what it has just bid.
  virtual Trains take(const Turn& turn) = 0;
  // When that really left, which is later than its turn began if the thread was held up.
  virtual void note_departure(Time /*at*/) {}

  Place place;

 private:
  Address to_;
};

}  // namespace kvod::transport
