#include "protocol/transport/send/outlet.h"

#include "base/core/error.h"
#include "protocol/transport/timer_wheel.h"

namespace kvod::transport {
namespace {

// A link has at least 10 ms of queue. A burst and a train take up to seven of them.
constexpr Duration kBurst = std::chrono::milliseconds(4);
constexpr Seconds kLongestTrain = 0.003;

}  // namespace

std::size_t Outlet::room(Time now) {
  const double left = capacity_ - window_.sum(now);
  open_at_ = std::max(pace_at_ - kBurst, left < wire::kMaxPayload ? window_.next_fall() : now);
  if (open_at_ > now) {
    open_at_ = std::max(open_at_, now + kTick);
    return 0;
  }
  const double bytes = std::min(left, kLongestTrain * capacity_);
  return std::max<std::size_t>(1, static_cast<std::size_t>(bytes / wire::kMaxPayload));
}

void Outlet::send(Time now, Address to, wire::Train train) {
  const double bytes = train.payload_bytes();
  ensure(window_.sum(now) + bytes <= capacity_ + 1, "a node keeps within its budget");
  window_.add(now, bytes);
  pace_at_ = std::max(pace_at_, now) + to_duration(bytes / capacity_);
  (train.purpose == wire::Purpose::kService       ? sent_.service
   : train.purpose == wire::Purpose::kInteraction ? sent_.interaction
   : train.purpose == wire::Purpose::kParity      ? sent_.parity
                                                  : sent_.repair) += bytes;
  network_.send(to, std::move(train));
}

}  // namespace kvod::transport
