#include "client/gateway/tuner.h"

#include "client/gateway/bay.h"

namespace kvod::gateway {

Tuner::Tuner(Rack& rack, settop::SetTop::Options options, std::weak_ptr<settop::Screen> player,
             boost::asio::any_io_executor strand)
    : bay_(rack.bay_of(options.token.claim.subscriber)),
      slot_(
          std::make_shared<Slot>(bay_, std::move(options), std::move(player), std::move(strand))) {
  bay_.post([&bay = bay_, slot = slot_](Time) { bay.add(slot); });
}

Tuner::~Tuner() {
  bay_.post([&bay = bay_, slot = slot_](Time now) { bay.abandon(now, *slot); });
}

void Tuner::open(Film film, std::optional<FrameIndex> frame) {
  bay_.post([&bay = bay_, slot = slot_, film = std::move(film), frame](Time now) {
    bay.open(now, slot, film, frame);
  });
}

void Tuner::list_unfinished() {
  bay_.post([&bay = bay_, slot = slot_](Time now) { bay.list_unfinished(now, slot); });
}

void Tuner::press(settop::Press press) {
  run([press](Time now, settop::SetTop& set_top) { set_top.press(now, press); });
}

void Tuner::reached(FrameIndex frame, bool chosen, std::optional<Time> at) {
  const Place place{frame, chosen && frame == 0, chosen ? Evidence::kReported : Evidence::kFetched};
  run([place, at](Time, settop::SetTop& set_top) { set_top.reached(place, at); });
}

void Tuner::set_in_last_moments(bool is) {
  bay_.post([slot = slot_, is](Time) { slot->in_last_moments = is; });
}

void Tuner::run(std::function<void(Time, settop::SetTop&)> task) {
  bay_.post([slot = slot_, task = std::move(task)](Time now) {
    if (slot->set_top && !slot->abandoned) task(now, *slot->set_top);
  });
}

}  // namespace kvod::gateway
