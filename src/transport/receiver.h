#pragma once

#include <memory>
#include <vector>

#include "transport/hop.h"
#include "transport/meters.h"

namespace kvod::transport {

// A box's line carries 8 streams over any 100 ms. The rest is for jitter on the way.
inline constexpr Duration kLineWindow = std::chrono::milliseconds(105);

// A shared stream's multicast group, and the load that it puts on its members' lines.
struct Group {
  Address address;
  double wire_bytes = 0;  // of its last block
  Time sent_at = Time::min();
  Time due_at = kNever;
};

// One box or access node, as a sender sees it: the groups that it is told to be in, and the room
// on its line.
class Receiver {
 public:
  using Version = std::uint32_t;

  // Its groups are numbered from `version` on, which should differ from any it has seen before.
  Receiver(const Hop& hop, ReceiverId id, Address address, Version version);

  ReceiverId id() const { return id_; }
  Address address() const { return address_; }

  void join(std::shared_ptr<const Group> group);
  void leave(const Group& group);
  void confirm(Version version);
  Version version() const { return version_; }
  bool has_seen(Version version) const { return version <= seen_; }
  std::vector<Address> groups() const;

  // When to try again, or `now` if the line has room. Shared streams never wait for one member,
  // so what is private keeps out of their way.
  Time room_at(Time now, double wire_bytes);
  void carry(Time now, double wire_bytes);
  // Whether the line takes two such blocks in one window.
  bool fits_twice(double wire_bytes) const { return 2 * wire_bytes <= line_bytes_; }

 private:
  struct Membership {
    std::shared_ptr<const Group> group;
    Version left_in = 0;  // it stays until the receiver has seen that
  };

  ReceiverId id_;
  Address address_;
  Version version_;
  Version seen_;
  std::vector<Membership> memberships_;
  Group departed_;  // the last one left, as it was then
  double line_bytes_;
  SlidingWindow line_{kLineWindow};
};

}  // namespace kvod::transport
