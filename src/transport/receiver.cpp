#include "transport/receiver.h"

#include <cmath>

namespace kvod::transport {
namespace {

constexpr Seconds kLineFilm = 0.8;  // 8 streams for 100 ms
constexpr double kLeastLineBytes = 12'500;
// A box that is told to leave a group has done so within this time.
constexpr Duration kLeaveTime = std::chrono::milliseconds(30);

}  // namespace

Receiver::Receiver(const Hop& hop, ReceiverId id, Address address, Version version)
    : id_(id),
      address_(address),
      version_(version),
      seen_(version),
      line_bytes_(hop.to_boxes() ? std::max(kLineFilm * hop.stream_bytes(), kLeastLineBytes)
                                 : policy::kForever) {}

void Receiver::join(std::shared_ptr<const Group> group) {
  ++version_;
  memberships_.push_back({std::move(group)});
}

void Receiver::leave(const Group& group) {
  const auto found = std::ranges::find_if(memberships_, [&](const Membership& membership) {
    return membership.group.get() == &group && membership.left_in == 0;
  });
  found->left_in = ++version_;
}

void Receiver::confirm(Version version) {
  if (version <= seen_ || version > version_) return;
  seen_ = version;
  std::erase_if(memberships_, [this](const Membership& membership) {
    if (membership.left_in == 0 || !has_seen(membership.left_in)) return false;
    if (membership.group->sent_at > departed_.sent_at) departed_ = *membership.group;
    return true;
  });
}

std::vector<Address> Receiver::groups() const {
  std::vector<Address> groups;
  for (const Membership& membership : memberships_) {
    if (membership.left_in == 0) groups.push_back(membership.group->address);
  }
  return groups;
}

Time Receiver::room_at(Time now, double wire_bytes) {
  if (std::isinf(line_bytes_)) return now;
  double load = line_.sum(now);
  Time relief = line_.next_fall();
  const auto add = [&](const Group& group, Time at, Duration ahead) {
    if (at <= now - kLineWindow || at >= now + ahead) return;
    load += group.wire_bytes;
    relief = std::min(relief, at + kLineWindow);
  };
  add(departed_, departed_.sent_at, kLineWindow);
  for (const auto& [group, left_in] : memberships_) {
    add(*group, group->sent_at, kLineWindow);
    add(*group, group->due_at, left_in == 0 ? kLineWindow : kLeaveTime);
  }
  // A block that is larger than the whole window still has to go.
  return load == 0 || load + wire_bytes <= line_bytes_ ? now : relief;
}

void Receiver::carry(Time now, double wire_bytes) {
  if (!std::isinf(line_bytes_)) line_.add(now, wire_bytes);
}

}  // namespace kvod::transport
