#include "client/gateway/tuner.h"

#include "client/gateway/bay.h"

namespace kvod::gateway {

void Tuner::plug(settop::SetTop::Options options, std::weak_ptr<settop::Screen> player,
                 boost::asio::any_io_executor strand) {
  ensure(!slot_, "a tuner has one slot at a time");
  Bay& bay = rack_.bay_of(options.token.claim.subscriber);
  slot_ = std::make_shared<Slot>(bay, std::move(options), std::move(player), std::move(strand));
  bay.post([slot = slot_](Time) { slot->bay.add(slot); });
}

void Tuner::unplug() {
  if (const std::shared_ptr<Slot> slot = std::exchange(slot_, nullptr)) {
    slot->bay.post([slot](Time now) { slot->bay.abandon(now, *slot); });
  }
}

void Tuner::open(Tuning tuning) {
  if (!slot_) return;
  slot_->bay.post(
      [slot = slot_, tuning = std::move(tuning)](Time now) { slot->bay.open(now, slot, tuning); });
}

void Tuner::list_unfinished() {
  if (slot_) slot_->bay.post([slot = slot_](Time now) { slot->bay.list_unfinished(now, slot); });
}

void Tuner::press(settop::Press press) {
  run([press](Time now, settop::SetTop& set_top) { set_top.press(now, press); });
}

void Tuner::call(Call call) {
  run([call, slot = slot_](Time now, settop::SetTop& set_top) {
    if (const auto* reached = std::get_if<Reached>(&call)) slot->saw_the_end = reached->saw_the_end;
    set_top.use_box([&](box::Box& box) { apply(now, call, box); });
  });
}

void Tuner::run(std::function<void(Time, settop::SetTop&)> task) {
  if (!slot_) return;
  slot_->bay.post([slot = slot_, task = std::move(task)](Time now) {
    if (!slot->abandoned) slot->use_box([&](settop::SetTop& set_top) { task(now, set_top); });
  });
}

settop::Notice Tuner::notice_of_failure() {
  return {.kind = settop::Notice::Kind::kClosed,
          .text = "Stopped: the gateway had a fault; try again"};
}

void Tuner::attempt(const std::function<void()>& work) try {
  work();
} catch (const std::exception& error) {
  if (!slot_) throw;
  slot_->bay.post_failure(slot_, error);
}

}  // namespace kvod::gateway
