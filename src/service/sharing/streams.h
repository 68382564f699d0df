#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "base/core/phase.h"
#include "base/core/service_group.h"

namespace kvod::sharing {

// A box is sent film at least this far ahead of its picture: enough to ride out a failover.
inline constexpr Seconds kLead = 2.0;
// A viewer gives up this much lead rather than take a stream of their own.
inline constexpr Seconds kLeadSlack = 0.4;
// A stream up to this far ahead of what a viewer needs is level with it.
inline constexpr Seconds kLevel = 0.5;
// What a box's line is taken to carry, where no one box is meant or the box has not said.
inline constexpr Rate kUsualLine = from_streams(8);
// A line is never booked for more streams at once.
inline constexpr int kMostRides = 3;

// A box holds on to one run of film beyond its window, if that begins within this of its picture.
// Film further ahead would idle for too long.
constexpr Seconds kept_reach(Seconds memory) { return std::min(10 * memory, memory + 400); }

// Who receives a stream: a viewer on the plant, or one feed of an access node on the core.
enum class RiderId : std::uint64_t {};
constexpr RiderId rider_of(ViewerId viewer) { return RiderId{raw(viewer)}; }
constexpr ViewerId viewer_of(RiderId rider) { return static_cast<ViewerId>(raw(rider)); }
constexpr RiderId rider_of(AccessId node, FeedId feed = {}) {
  return RiderId{std::uint64_t{raw(node)} << 32 | raw(feed)};
}
constexpr AccessId node_of(RiderId rider) { return static_cast<AccessId>(raw(rider) >> 32); }

// The seam between policy and transport, alike for a server's streams and an access node's.
//
// A block falls due when its stream's phase reaches its start, and goes once to all the riders who
// are to have it. Policy has leased the title's rate for that, for as long as any rider has blocks
// falling due. It has leased nothing else but what it says here, so all else must go from spare
// capacity.
class Streams {
 public:
  virtual ~Streams() = default;

  // A stream never changes its phase, and may wait for minutes before its first block.
  virtual void open(Time now, StreamId stream, TitleId title, Track track, Phase phase) = 0;
  // Sets the blocks that the rider is to have from the stream. Those that fell due under an earlier
  // call are still sent, and none is sent twice. Any others that are due already are a backlog.
  virtual void ride(Time now, StreamId stream, RiderId rider, const BlockSet& blocks) = 0;
  // Nothing more falls due. What has is still sent.
  virtual void close(Time now, StreamId stream) = 0;
  // The viewer's picture goes on until its next can start, so what it is about to show is sent
  // first, even if its rides are dropped.
  virtual void finish_showing(Time /*now*/, RiderId /*viewer*/) {}
  // The rider has no more use for blocks before this one, so those that are due are not sent.
  virtual void skip_to(RiderId /*rider*/, BlockIndex /*block*/) {}
  // Ends all of a rider's rides at once, sent or not.
  virtual void drop(Time now, RiderId rider) = 0;

  // Leases `rate` more for the rider's backlog, until then.
  virtual void lease_start(Time now, RiderId rider, Rate rate, Time until) = 0;
  // Leases `rate`, until further notice, for what a box or a node asks for by name (repair and a
  // scan's pictures), and for its share of its groups' parity.
  virtual void lease_asks(Time now, RiderId rider, Rate rate) = 0;
  // Boxes in the service group are sent no more than their leases and, among them all, this
  // `spare`.
  virtual void limit_spare(const ServiceGroup& /*group*/, Rate /*spare*/) {}
  // Film that will very soon be shown is waiting for spare capacity, which a start would take.
  virtual bool is_short_of_spare(Time /*now*/) const { return false; }
  // The phase of a viewer's picture, which says when each of its blocks will be shown.
  virtual void show(RiderId viewer, Phase picture) = 0;
  // The film that has fallen due and is still to be sent to the rider, if that is more than the
  // newest block.
  virtual ByteCount backlog(RiderId /*rider*/) const { return {}; }
  // How many more groups the viewer's line has room for. It is sent copies of any further stream.
  virtual int free_groups(Time /*now*/, RiderId /*viewer*/) {
    return std::numeric_limits<int>::max();
  }
  // Leased film is waiting for the link, and another start would go before it.
  virtual bool is_behind(Time /*now*/) const { return false; }
  // Film that has outlasted its lease is waiting for the spare capacity that starts leave.
  virtual bool owes_film() const { return false; }
};

}  // namespace kvod::sharing
