#include "transport/outlet.h"

namespace kvod::transport {
namespace {

// A little over a second, as packets leave a little after they are handed over.
constexpr Duration kWindow = std::chrono::milliseconds(1015);
constexpr double kRepairFloor = 0.04;  // of the budget; policy leaves that much unreserved
// A second holds two of a stream's blocks or three, so normal play is never quite level.
constexpr double kBurstCeiling = 0.98;
constexpr std::size_t kIpAndUdpBytes = 28;

wire::Train parity_train(const wire::BlockRef& parity) { return {parity, wire::Purpose::kParity}; }

}  // namespace

double Shipment::payload_bytes() const {
  return train.payload_bytes() + (parity ? parity_train(parity).payload_bytes() : 0);
}

double Shipment::wire_bytes() const {
  const std::size_t packets = train.packets() + (parity ? parity->count() : 0);
  return static_cast<double>(packets * (train.block->shape().datagram() + kIpAndUdpBytes));
}

Outlet::Outlet(const Hop& hop, wire::Network& network)
    : network_(network),
      stream_bytes_(hop.stream_bytes()),
      budget_(hop.streams * stream_bytes_ - 1),
      normal_(kWindow),
      repair_(kWindow),
      burst_(kWindow) {}

bool Outlet::affords(Time now, double payload_bytes, Urgency urgency) {
  const double extra = repair_.sum(now) + burst_.sum(now) + payload_bytes;
  if (normal_.sum(now) + extra > budget_) return false;
  // What goes now stays in the window beside all the normal play of the coming second.
  const double coming = std::max(normal_.sum(now), running_ * stream_bytes_);
  switch (urgency) {
    case Urgency::kRepair:
      return coming + extra <= budget_ || repair_.sum(now) < kRepairFloor * budget_;
    case Urgency::kBurst:
      return coming + extra <= kBurstCeiling * budget_;
    default:
      return true;
  }
}

void Outlet::send(Time now, Address to, Shipment shipment, Urgency urgency) {
  SlidingWindow& window = urgency == Urgency::kNormalPlay ? normal_
                          : urgency == Urgency::kRepair   ? repair_
                                                          : burst_;
  window.add(now, shipment.payload_bytes());
  send(to, std::move(shipment.train));
  if (shipment.parity) send(to, parity_train(shipment.parity));
}

void Outlet::send(Address to, wire::Train train) {
  double& total = train.purpose == wire::Purpose::kService       ? sent_.service
                  : train.purpose == wire::Purpose::kInteraction ? sent_.interaction
                  : train.purpose == wire::Purpose::kParity      ? sent_.parity
                                                                 : sent_.repair;
  total += train.payload_bytes();
  network_.send(to, std::move(train));
}

}  // namespace kvod::transport
