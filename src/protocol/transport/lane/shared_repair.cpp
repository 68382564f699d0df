#include "protocol/transport/lane/shared_repair.h"

#include "protocol/transport/lane/line.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// A few bad lines, or boxes that lie, must not load the lines of all the others.
constexpr std::size_t kOneRiderIn = 16;
constexpr Duration kTalliedFor = 4s;
constexpr Duration kOnItsWay = 40ms;
// It goes at the speed of play. With more than this waiting, each box's own line is quicker.
constexpr Duration kLongestWait = 300ms;

}  // namespace

const SharedRepair::Riders* SharedRepair::count(Time now, const wire::BlockRef& block,
                                                ReceiverId rider, const PacketList& packets,
                                                std::size_t riders) {
  if (!packets.empty() && packets.back() >= block->count()) return nullptr;
  std::erase_if(tallies_,
                [now](const auto& each) { return now > each.second.since + kTalliedFor; });
  Tally& tally = tallies_.try_emplace(block->name().index, Tally{now}).first->second;
  if (!tally.askers.insert(rider).second || done_at_ > now + kLongestWait) return nullptr;
  const auto makes_crowd = [riders](Demand& demand) {
    return ++demand.asks >= std::max(kFewestAskers, riders / kOneRiderIn) &&
           demand.met_until == Time{};
  };
  if (packets.empty()) {
    if (!makes_crowd(tally.whole)) return nullptr;
    tally.whole.met_until = queue(now, block, {});
    return &tally.askers;
  }
  PacketList shared;
  for (const wire::PacketIndex packet : packets) {
    if (makes_crowd(tally.packets[packet])) shared.push_back(packet);
  }
  if (shared.empty()) return nullptr;
  const Time met_until = queue(now, block, shared);
  for (const wire::PacketIndex packet : shared) tally.packets[packet].met_until = met_until;
  return &tally.askers;
}

// Returns when it should have reached the boxes.
Time SharedRepair::queue(Time now, const wire::BlockRef& block, const PacketList& packets) {
  Shipment& shipment = waiting_.emplace_back(block, wire::Purpose::kRepair);
  shipment.select(packets);
  const auto bytes = static_cast<double>(shipment.left() * block->shape().payload());
  done_at_ = std::max({now, pace_at_, done_at_}) + time_for(bytes);
  return done_at_ + kOnItsWay;
}

// It takes at most half of what the group leaves of its slowest line.
Duration SharedRepair::time_for(double bytes) const {
  const Rate spare = narrowest_.rate - GroupLoad::kUsualSpeed * rate_;
  const Rate rate = narrowest_.rate < sharing::kUsualLine ? std::min(rate_, spare / 2) : rate_;
  return to_duration(bytes / hop_.bytes_at(rate));
}

SharedPart SharedRepair::part_of(Time now, BlockIndex block) const {
  const auto found = tallies_.find(block);
  if (found == tallies_.end()) return {};
  SharedPart part{.whole = now < found->second.whole.met_until};
  for (const auto& [packet, demand] : found->second.packets) {
    if (now < demand.met_until) part.packets.push_back(packet);
  }
  return part;
}

bool SharedPart::trim(PacketList& asked) const {
  if (whole || asked.empty()) return !whole;
  const auto is_met = [this](wire::PacketIndex packet) {
    return std::ranges::binary_search(packets, packet);
  };
  asked.erase(std::ranges::remove_if(asked, is_met).begin(), asked.end());
  return !asked.empty();
}

Bid SharedRepair::bid(Time now) {
  // A node with nothing to spare has since been asked again by each box.
  if (now > done_at_ + kLongestWait) waiting_.clear();
  if (waiting_.empty()) return {};
  if (pace_at_ - kTick > now) return {.again = pace_at_ - kTick};
  return {.ready = true, .tier = Tier::kOwed, .shown_at = now};
}

Trains SharedRepair::take(const Turn& turn) {
  Shipment& shipment = waiting_.front();
  Trains trains = shipment.cut(std::min(turn.most, group_train(hop_, narrowest_)));
  pace_at_ = std::max(pace_at_, turn.now) + time_for(bytes_of(trains));
  if (shipment.left() == 0) waiting_.pop_front();
  return trains;
}

}  // namespace kvod::transport
