#include "protocol/transport/send/receiver.h"

namespace kvod::transport {

void LossRecord::add_film(double packets) {
  constexpr double kRemembered = 1'000'000;
  film += packets;
  if (film <= kRemembered) return;
  asked *= kRemembered / film;
  parity *= kRemembered / film;
  film = kRemembered;
}

void Receiver::join(std::shared_ptr<const GroupLoad> group) {
  ++version_;
  groups_.push_back(group->address);
  // Only a box's line is paced, and only pacing makes a line forget the groups that it has left.
  if (hop_.to_boxes()) line.join(std::move(group));
}

void Receiver::leave(Time now, const GroupLoad& group) {
  ++version_;
  groups_.erase(std::ranges::find(groups_, group.address));
  line.leave(now, group);
}

void Receiver::confirm(Version version) {
  if (version <= version_) seen_ = std::max(seen_, version);
}

}  // namespace kvod::transport
