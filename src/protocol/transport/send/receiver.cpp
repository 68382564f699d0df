#include "protocol/transport/send/receiver.h"

namespace kvod::transport {
namespace {

// A box in two groups may have no gap that is long enough. A shared block can wait; it has a lead.
constexpr Duration kMostYielding = std::chrono::milliseconds(250);
// While the way is blocked only until the box answers.
constexpr Duration kLookAgain = std::chrono::milliseconds(10);

bool outranks(const Group& group, const Group* other) {
  return other == nullptr || std::pair(group.hearers.size(), group.address) >
                                 std::pair(other->hearers.size(), other->address);
}

}  // namespace

Time Group::room_at(Time now, double bytes) const {
  Time room = now;
  for (Receiver* hearer : hearers) {
    room = std::max(room, hearer->room_at(now, bytes, waiting_since, this));
  }
  return room;
}

Receiver::Receiver(const Hop& hop, ReceiverId id, Address address, Version version)
    : hop_(hop), id_(id), address_(address), version_(version), seen_(version) {}

Receiver::~Receiver() {
  for (const Membership& membership : memberships_) depart(*membership.group);
}

void Receiver::join(std::shared_ptr<Group> group) {
  ++version_;
  group->hearers.push_back(this);
  memberships_.push_back({std::move(group)});
}

void Receiver::leave(const Group& group) {
  const auto found = std::ranges::find_if(memberships_, [&](const Membership& membership) {
    return membership.group.get() == &group && membership.left_in == 0;
  });
  found->left_in = ++version_;
}

void Receiver::depart(Group& group) { group.hearers.erase(std::ranges::find(group.hearers, this)); }

void Receiver::confirm(Time now, Version version) {
  if (version <= seen_ || version > version_) return;
  if (!is_ours() && version >= handover_) carry(now, hop_.line_bytes());
  seen_ = version;
  std::erase_if(memberships_, [this](const Membership& membership) {
    const bool gone = membership.left_in != 0 && has_seen(membership.left_in);
    if (gone) depart(*membership.group);
    return gone;
  });
}

std::vector<Address> Receiver::groups() const {
  std::vector<Address> groups;
  for (const Membership& membership : memberships_) {
    if (membership.left_in == 0) groups.push_back(membership.group->address);
  }
  return groups;
}

Time Receiver::room_at(Time now, double wire_bytes, Time waiting_since, const Group* group) {
  if (!hop_.to_boxes()) return now;
  if (!is_ours()) return now + kLookAgain;
  double load = line_.sum(now);
  Time relief = line_.next_fall();
  for (const auto& [other, left_in] : memberships_) {
    const bool imminent = other->due_at > now - kLineWindow && other->due_at < now + kLineWindow;
    // A crowd's lines are never all free by chance, so its block must be able to claim them.
    const bool impatient = std::min(waiting_since, other->waiting_since) <= now - kMostYielding;
    const bool first = impatient ? other->waiting_since < waiting_since : outranks(*other, group);
    if (!imminent || !first) continue;
    load += other->wire_bytes;
    relief = std::min(relief, left_in == 0 ? other->due_at + kLineWindow : now + kLookAgain);
  }
  // A block that is larger than the window goes in slices, on a line that is otherwise empty.
  return load == 0 || load + wire_bytes <= hop_.line_bytes() ? now : relief;
}

void Receiver::carry(Time now, double wire_bytes) {
  if (!hop_.to_boxes()) return;
  const Time last_at = now + (hop_.line_windows(wire_bytes) - 1) * kLineWindow;
  if (last_at > now) slicing_until_ = last_at;
  line_.add(now, wire_bytes, last_at - now);
}

}  // namespace kvod::transport
