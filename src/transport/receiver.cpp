#include "transport/receiver.h"

#include <cmath>

namespace kvod::transport {
namespace {

constexpr Seconds kLineFilm = 0.8;  // 8 streams for 100 ms
constexpr double kLeastLineBytes = 12'500;
// While the way is blocked only until the box answers.
constexpr Duration kLookAgain = std::chrono::milliseconds(10);

bool outranks(const Group& group, const Group* other) {
  return other == nullptr || std::pair(group.hearers.size(), group.address) >
                                 std::pair(other->hearers.size(), other->address);
}

}  // namespace

Time Group::room_at(Time now, double bytes) const {
  Time room = now;
  for (Receiver* hearer : hearers) room = std::max(room, hearer->room_at(now, bytes, this));
  return room;
}

Receiver::Receiver(const Hop& hop, ReceiverId id, Address address, Version version)
    : id_(id),
      address_(address),
      version_(version),
      seen_(version),
      line_bytes_(hop.to_boxes() ? std::max(kLineFilm * hop.stream_bytes(), kLeastLineBytes)
                                 : policy::kForever) {}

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
  if (!is_ours() && version >= handover_) carry(now, line_bytes_);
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

Time Receiver::room_at(Time now, double wire_bytes, const Group* group) {
  if (std::isinf(line_bytes_)) return now;
  if (!is_ours()) return now + kLookAgain;
  double load = line_.sum(now);
  Time relief = line_.next_fall();
  for (const auto& [other, left_in] : memberships_) {
    const bool imminent = other->due_at > now - kLineWindow && other->due_at < now + kLineWindow;
    if (!imminent || !outranks(*other, group)) continue;
    load += other->wire_bytes;
    relief = std::min(relief, left_in == 0 ? other->due_at + kLineWindow : now + kLookAgain);
  }
  // A block that is larger than the whole window still has to go.
  return load == 0 || load + wire_bytes <= line_bytes_ ? now : relief;
}

void Receiver::carry(Time now, double wire_bytes) {
  if (!std::isinf(line_bytes_)) line_.add(now, wire_bytes);
}

}  // namespace kvod::transport
