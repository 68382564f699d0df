#pragma once

#include <cstdint>
#include <limits>

#include "base/core/ids.h"
#include "base/core/time.h"

// Policy thinks in spans of film and in phases. A phase is a film position minus the local clock:
// it stays the same while something moves at normal speed, and the greater phase is further ahead.
namespace kvod::sharing {

inline constexpr Seconds kForever = std::numeric_limits<Seconds>::infinity();
inline constexpr Seconds kParked = -kForever;  // the phase of something that stands still

// A box is sent film at least this far ahead of its picture: enough to ride out a failover.
inline constexpr Seconds kLead = 2.0;
// A viewer gives up this much lead rather than take a stream of their own.
inline constexpr Seconds kLeadSlack = 0.4;

// Film from `from` up to `until`. It stands for the blocks that start in it.
struct Span {
  Seconds from = 0;
  Seconds until = 0;

  bool empty() const { return until <= from; }
  Seconds length() const { return empty() ? 0 : until - from; }
  bool operator==(const Span&) const = default;
};

// Who receives a stream: a viewer on the plant, or one feed of an access node on the core.
enum class RiderId : std::uint64_t {};
constexpr RiderId rider_of(ViewerId viewer) { return RiderId{raw(viewer)}; }
constexpr ViewerId viewer_of(RiderId rider) { return static_cast<ViewerId>(raw(rider)); }
constexpr RiderId rider_of(AccessId node, FeedId feed) {
  return RiderId{std::uint64_t{raw(node)} << 32 | raw(feed)};
}
constexpr AccessId node_of(RiderId rider) { return static_cast<AccessId>(raw(rider) >> 32); }

// The seam between policy and transport, alike for a server's streams and an access node's.
//
// The block that starts at position p is due at time p - phase, and goes once to all the riders
// whose spans hold it. Blocks that are due already, as when a lead is built, go as fast as spare
// capacity allows. A ride ends when its span has been sent, and a stream with its last ride.
class Streams {
 public:
  virtual ~Streams() = default;

  // Comes before a stream's first ride, and whenever its phase or kind changes.
  virtual void pace(Seconds now, StreamId stream, TitleId title, Seconds phase,
                    bool interaction) = 0;
  // Adds a ride, or changes its span. What the rider has been sent is not sent again, and a later
  // start does not cancel what is due to it already.
  virtual void ride(Seconds now, StreamId stream, RiderId rider, Span span) = 0;
  // Ends all of a rider's rides at once, sent or not.
  virtual void drop(Seconds now, RiderId rider) = 0;

  // The phase of a viewer's picture, which says how long each of its blocks could wait.
  virtual void show(RiderId /*rider*/, Seconds /*picture*/) {}
  // For how long normal play or repair has been waiting for the budget. Flows never wait.
  virtual Seconds arrears(Seconds /*now*/) const { return 0; }
};

}  // namespace kvod::sharing
