#include "protocol/transport/send/outlet.h"

#include "protocol/transport/parity.h"

namespace kvod::transport {
namespace {

// Of the budget. It mends any line that is promised clean play, at the cost of everybody's lead.
constexpr double kRepairFloor = 0.12;
// A second holds two of a stream's blocks or three, so normal play is never quite level.
constexpr double kBurstCeiling = 0.98;
constexpr double kLowestBurstCeiling = 0.9;  // of a small budget, which keeps a stream more
// A budget that is spent in one clump leaves the rest of the second silent, for urgent film too.
constexpr Seconds kLongestClump = 0.25;
constexpr Duration kShortageLasts = 5 * Outlet::kRetry;
constexpr std::size_t kIpAndUdpBytes = 28;

wire::Train slice_of(const wire::Train& train, std::size_t from, std::size_t until) {
  wire::Train slice{train.block, train.purpose};
  for (std::size_t i = from; i < std::min(until, train.packets()); ++i) {
    slice.slots.push_back(train.slots.empty() ? static_cast<wire::PacketIndex>(i) : train.slots[i]);
  }
  return slice;
}

}  // namespace

double Shipment::payload_bytes() const {
  return train.payload_bytes() *
         (1 + static_cast<double>(parity) / static_cast<double>(train.packets()));
}

double Shipment::wire_bytes() const {
  const std::size_t each = train.block->shape().datagram() + kIpAndUdpBytes;
  return static_cast<double>((train.packets() + parity) * each);
}

Outlet::Outlet(const Hop& hop, wire::Network& network)
    : hop_(hop),
      network_(network),
      budget_(hop.streams * hop.stream_bytes() - 1),  // the byte is for rounding
      burst_ceiling_(
          std::max(kBurstCeiling * budget_ - hop.stream_bytes(), kLowestBurstCeiling * budget_)),
      normal_(kWindow),
      repair_(kWindow),
      burst_(kWindow),
      evenly_(budget_, kLongestClump * budget_) {}

bool Outlet::affords(Time now, const Shipment& shipment, Urgency urgency) {
  if (has_room(now, shipment.payload_bytes(), urgency)) return true;
  if (urgency == Urgency::kNormalPlay) play_waits_until_ = now + kRetry;
  if (urgency != Urgency::kBurst) {
    if (now >= short_until_) short_since_ = now;
    short_until_ = now + kShortageLasts;
  }
  return false;
}

Duration Outlet::arrears(Time now) const {
  return now < short_until_ ? std::max(now - short_since_, kRetry) : Duration{};
}

bool Outlet::has_room(Time now, double bytes, Urgency urgency) {
  const double extra = repair_.sum(now) + burst_.sum(now) + bytes;
  if (normal_.sum(now) + extra > budget_) return false;
  // What goes now stays in the window beside all the normal play of the coming second.
  const double coming = std::max(normal_.sum(now), running_ * hop_.stream_bytes());
  // Whatever is smaller than a block would slip into each bit of room before the block could.
  const bool spare = now > play_waits_until_;
  switch (urgency) {
    case Urgency::kRepair:
      return (spare && coming + extra <= budget_) || repair_.sum(now) < kRepairFloor * budget_;
    case Urgency::kBurst:
      return spare && coming + extra <= burst_ceiling_ && evenly_.open_at() <= now;
    default:
      return true;
  }
}

void Outlet::send(Time now, Address to, const Shipment& shipment, Urgency urgency) {
  SlidingWindow& window = urgency == Urgency::kNormalPlay ? normal_
                          : urgency == Urgency::kRepair   ? repair_
                                                          : burst_;
  const int slices = hop_.line_windows(shipment.wire_bytes());
  const Time last_at = now + (slices - 1) * kLineWindow;
  window.add(now, shipment.payload_bytes(), last_at - now);
  evenly_.spend(now, shipment.payload_bytes());

  const wire::Train& train = shipment.train;
  const std::size_t each = (train.packets() + shipment.parity + slices - 1) / slices;
  if (slices == 1) transmit(to, train);
  for (int slice = 0; slices > 1 && slice * each < train.packets(); ++slice) {
    slices_.emplace(now + slice * kLineWindow,
                    std::pair(to, slice_of(train, slice * each, (slice + 1) * each)));
  }
  if (shipment.parity > 0) {
    const wire::Train parity{make_parity(*train.block, 0, shipment.parity), wire::Purpose::kParity};
    slices_.emplace(last_at, std::pair(to, parity));
  }
  advance(now);
}

void Outlet::advance(Time now) {
  while (deadline() <= now) {
    auto [to, train] = std::move(slices_.extract(slices_.begin()).mapped());
    transmit(to, std::move(train));
  }
}

void Outlet::transmit(Address to, wire::Train train) {
  double& total = train.purpose == wire::Purpose::kService       ? sent_.service
                  : train.purpose == wire::Purpose::kInteraction ? sent_.interaction
                  : train.purpose == wire::Purpose::kParity      ? sent_.parity
                                                                 : sent_.repair;
  total += train.payload_bytes();
  network_.send(to, std::move(train));
}

}  // namespace kvod::transport
