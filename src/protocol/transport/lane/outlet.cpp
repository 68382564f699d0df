#include "protocol/transport/lane/outlet.h"

#include "base/core/error.h"
#include "protocol/transport/lane/shipment.h"

namespace kvod::transport {
namespace {

// A link has 10 ms of queue or 256 KB, whichever is more. A burst and a train take seven of those
// milliseconds, and a late node makes up for the rest.
constexpr Seconds kRestOfQueue = 0.003;
constexpr double kRestOfQueueBytes = 160'000;
constexpr Seconds kLongestTrain = 0.003;
constexpr Duration kBusyFor = std::chrono::milliseconds(50);
constexpr std::size_t kPaddingPackets = 43;

// Several lanes must leave as much of the budget unused, which a small node could not spare.
Duration most_made_up(double rate, bool is_only_lane) {
  return to_duration(std::max(kRestOfQueue, is_only_lane ? kRestOfQueueBytes / rate : 0));
}

}  // namespace

Duration Outlet::most_ahead(double budget, std::size_t lanes) {
  const auto packets = static_cast<double>(lanes * wire::kMaxPayload);
  return kBurst + to_duration(kLongestTrain + packets / budget) + most_made_up(budget, lanes == 1);
}

void Outlet::set_limits(const order::Limits& limits) {
  // What has been sent under the old budget is not held against the new one.
  if (std::exchange(budget_, limits.budget) > limits.budget) window_ = SlidingWindow(kWindow);
  rate_ = limits.share * limits.rate;
  most_made_up_ = most_made_up(limits.rate, limits.share == 1);
  pace_at_ = std::max(pace_at_, limits.silent_until);
  padding_rate_ = limits.share * limits.padding;
  nobody_ = limits.nobody;
  if (padding_rate_ == 0 || padding_) return;
  const wire::Shape shape{kPaddingPackets * wire::kMaxPayload};
  const auto block = std::make_shared<wire::Block>(wire::BlockName{}, shape);
  for (std::size_t slot = 0; slot < block->count(); ++slot) {
    std::ranges::fill(block->payload(slot), 0);
  }
  padding_ = block;
}

void Outlet::pad(Time now) {
  while (pad_at() <= now) {
    const std::size_t packets = std::min(room(now), kPaddingPackets);
    if (packets == 0) return;
    send(now, nobody_, run_of(padding_, wire::Purpose::kParity, 0, packets));
  }
}

Time Outlet::pad_at() const {
  return padding_rate_ > 0
             ? std::chrono::ceil<std::chrono::milliseconds>(std::max(padded_until_, open_at_))
             : kNever;
}

// The time for which film has waited already counts. Otherwise a late node, which has many messages
// in every turn, would send none.
void Outlet::give_way(Time meant_for, Duration time) {
  pace_at_ = std::max(pace_at_, meant_for) + time;
}

void Outlet::make_up(Duration late) { made_up_ = std::min(late, most_made_up_); }

Time Outlet::full_from() const { return idle_at_ + kBusyFor; }

// A node that sends a little in every tick never rests for a whole one, so its rests are added up.
void Outlet::note_idleness(Time now) {
  rested_ += std::max(now - std::max(pace_at_, std::exchange(rests_noted_at_, now)), Duration{});
  if (rested_ <= kTick) return;
  rested_ = {};
  idle_at_ = now;
}

std::size_t Outlet::room(Time now) {
  note_idleness(now);
  const double left = budget_ - window_.sum(now);
  const Time open_at =
      std::max(pace_at_ - kBurst, left < wire::kMaxPayload ? window_.next_fall() : now);
  if (open_at > now) {
    open_at_ = std::max(open_at, now + kTick);
    return 0;
  }
  const double bytes = std::min(left, kLongestTrain * rate_);
  return std::max<std::size_t>(1, static_cast<std::size_t>(bytes / wire::kMaxPayload));
}

void Outlet::send(Time now, Address to, wire::Train train) {
  const double bytes = train.payload_bytes();
  ensure(window_.sum(now) + bytes <= budget_ + 1, "a node keeps within its budget");
  window_.add(now, bytes);
  ++trains_;
  pace_at_ = std::max(pace_at_, now - made_up_) + to_duration(bytes / rate_);
  if (padding_rate_ > 0) {
    padded_until_ = std::max(padded_until_, now - kBurst) + to_duration(bytes / padding_rate_);
  }
  (train.block == padding_                        ? sent_.padding
   : train.purpose == wire::Purpose::kService     ? sent_.service
   : train.purpose == wire::Purpose::kInteraction ? sent_.interaction
   : train.purpose == wire::Purpose::kParity      ? sent_.parity
                                                  : sent_.repair) += bytes;
  network_.send(to, std::move(train));
}

}  // namespace kvod::transport
