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

// Until its own line has shown otherwise, a box is taken to lose 1%.
double LossRecord::expected_loss() const {
  constexpr double kUsualLoss = 0.01;
  constexpr double kUsualLossWeight = 500;  // packets
  return std::clamp((asked + kUsualLoss * kUsualLossWeight) / (film + kUsualLossWeight), kUsualLoss,
                    capacity::kMostRepairShare);
}

Receiver::Receiver(const Hop& hop, LaneSet& lanes, ReceiverId id, Address address, Version version,
                   Appetite appetite)
    : hop_(hop),
      lanes_(lanes),
      id_(id),
      line_(appetite.line),
      service_group_(appetite.service_group),
      lane_(lane_of(hop.first_rider_of(id), lanes.size())),
      version_(version),
      seen_(version),
      described_{id, true, {}},
      heard_(appetite) {
  tell_lanes(order::AddReceiver{id, address, appetite});
}

Receiver::~Receiver() { tell_lanes(order::RemoveReceiver{id_}); }

void Receiver::tell_lanes(const Order& order) {
  hop_.to_boxes() ? lanes_.post(lane_, order) : lanes_.post_to_all(order);
}

void Receiver::describe() {
  const order::Describe latest{id_, hears_groups_ && has_seen(version_), picture_};
  if (std::exchange(described_, latest) != latest) tell_lanes(latest);
}

// Only a box's line is paced, and only pacing makes a line forget the groups that it has left.
void Receiver::join(Time now, Group& group) {
  ++version_;
  groups_.push_back(group.address);
  describe();
  if (!hop_.to_boxes()) return;
  heard_.join(group.load);
  if (group.trains) trains_.push_back(&*group.trains);
  if (heard_.count(now) > 1 || !takes_long_trains()) shorten_trains(now);
  tell_lanes(order::Seat{id_, group.id, true});
}

void Receiver::leave(Time now, Group& group) {
  ++version_;
  groups_.erase(std::ranges::find(groups_, group.address));
  describe();
  if (!hop_.to_boxes()) return;
  heard_.leave(now, *group.load);
  shorten_trains(now);
  if (group.trains) std::erase(trains_, &*group.trains);
  tell_lanes(order::Seat{id_, group.id, false});
}

void Receiver::shorten_trains(Time now) {
  for (TrainLength* trains : trains_) trains->shorten(now);
}

void Receiver::confirm(Version version) {
  if (version <= version_) seen_ = std::max(seen_, version);
  describe();
}

void Receiver::set_hears_groups(bool hears) {
  hears_groups_ = hears;
  describe();
}

void Receiver::show(Phase picture) {
  picture_ = picture;
  describe();
}

void Receiver::share_line(Time now) {
  heard_.share(now);
  tell_lanes(order::ShareLine{id_});
}

void Receiver::watch_line() { tell_lanes(order::WatchLine{id_}); }

}  // namespace kvod::transport
