#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/transport/meters.h"
#include "protocol/transport/send/hop.h"

namespace kvod::transport {

class Receiver;

// A shared stream's multicast group, and the load that it puts on its members' lines.
struct Group {
  Address address;
  double wire_bytes = 0;  // of its last block
  Time sent_at = Time::min();
  Time due_at = kNever;
  Time waiting_since = kNever;     // for room for its next block
  std::vector<Receiver*> hearers;  // from when they are told to join until they have left

  // When to try again, or `now` if every hearer's line has room.
  Time room_at(Time now, double bytes) const;
};

// One box or access node, as a sender sees it: the groups that it is told to be in, and the room
// on its line.
class Receiver {
 public:
  using Version = std::uint32_t;

  // Its groups are numbered from `version` on, which should differ from any it has seen before.
  Receiver(const Hop& hop, ReceiverId id, Address address, Version version);
  Receiver(const Receiver&) = delete;
  Receiver& operator=(const Receiver&) = delete;
  ~Receiver();

  ReceiverId id() const { return id_; }
  Address address() const { return address_; }

  void join(std::shared_ptr<Group> group);
  void leave(const Group& group);
  void confirm(Time now, Version version);
  Version version() const { return version_; }
  bool has_seen(Version version) const { return version <= seen_; }
  std::vector<Address> groups() const;

  // Another node may be using the line. It stays closed until the box has seen the next version,
  // and for one window more.
  void await_handover() { handover_ = ++version_; }
  bool is_ours() const { return has_seen(handover_); }

  // When to try again, or `now` if the line has room. Private film keeps out of the way of shared
  // blocks that are about to fall due, and a `group`'s keeps out of the way of larger groups'.
  // After a while, whichever has waited longest goes first.
  Time room_at(Time now, double wire_bytes, Time waiting_since, const Group* group = nullptr);
  void carry(Time now, double wire_bytes);
  Time slicing_until() const { return slicing_until_; }

  // The phase of a box's picture. A node has many pictures, and so none.
  std::optional<Seconds> picture() const { return picture_; }
  void show(Seconds picture) { picture_ = picture; }

 private:
  struct Membership {
    std::shared_ptr<Group> group;
    Version left_in = 0;  // it stays until the receiver has seen that
  };

  void depart(Group& group);

  const Hop& hop_;
  ReceiverId id_;
  Address address_;
  Version version_;
  Version seen_;
  Version handover_ = 0;
  std::vector<Membership> memberships_;
  std::optional<Seconds> picture_;
  Time slicing_until_ = Time::min();
  SlidingWindow line_{kLineWindow};
};

}  // namespace kvod::transport
