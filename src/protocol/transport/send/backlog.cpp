#include "protocol/transport/send/backlog.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr BlockIndex kLookAhead = 2;
// A server's stream may run a tenth of a second behind the one that reads it, and clocks drift.
constexpr Duration kOverdue = 180ms;
// By then the box has shown the block as a gap, and wants the ones after it.
constexpr Duration kPatience = 4s;
constexpr Duration kInFlight = 40ms;  // an ask this soon after a block may have crossed it

}  // namespace

void Backlog::skip_to(BlockIndex block) {
  if (empty() || block <= first()) return;
  blocks_.erase(BlockRange{0, block});
  shipment_.reset();
  missing_since_ = kNever;
}

Shipment* Backlog::front(Time now, Depot& depot, FlowId flow, Time& again) {
  if (shipment_ && shipment_->block().name().index != first()) shipment_.reset();
  while (!shipment_ && !empty()) {
    const wire::BlockName name = course_.name_of(first());
    wire::BlockRef block = depot.find(now, name, flow);
    look_ahead(now, depot.source);
    if (block) {
      shipment_.emplace(std::move(block), course_.purpose);
      missing_since_ = kNever;
      break;
    }
    missing_since_ = std::min(missing_since_, now);
    if (now < missing_since_ + kPatience) {
      const bool overdue = now >= missing_since_ + kOverdue;
      for (BlockIndex each = name.index; overdue && each <= name.index + kLookAhead; ++each) {
        if (blocks_.contains(each)) depot.source.overdue(now, course_.name_of(each));
      }
      again = std::min(again, overdue ? now + Depot::kLookAgain : missing_since_ + kOverdue);
      return nullptr;
    }
    ++depot.counters["block_given_up"];
    const Time since = missing_since_;
    skip_to(name.index + 1);
    if (!empty()) missing_since_ = since + to_duration(course_.timeline.block_length());
  }
  return shipment_ ? &*shipment_ : nullptr;
}

void Backlog::look_ahead(Time now, BlockSource& source) {
  const BlockIndex until = first() + 1 + kLookAhead;
  for (BlockIndex block = std::max(first() + 1, expected_until_); block < until; ++block) {
    if (blocks_.contains(block)) source.expect(now, course_.name_of(block));
  }
  expected_until_ = until;
}

void Backlog::pop(Time now) {
  sent_last_ = first();
  sent_at_ = now;
  sent_packets_ = shipment_ ? shipment_->sent() : 0;
  skip_to(sent_last_ + 1);
}

PacketList Backlog::rest_of_first() const {
  PacketList rest;
  if (!shipment_ || shipment_->sent() == 0) return rest;
  for (std::size_t packet = shipment_->sent(); packet < shipment_->block().count(); ++packet) {
    rest.push_back(static_cast<wire::PacketIndex>(packet));
  }
  return rest;
}

bool Backlog::trim(Time now, BlockIndex block, PacketList& packets) const {
  const bool just_sent = block == sent_last_ && now < sent_at_ + kInFlight;
  if (!blocks_.contains(block) && !just_sent) return true;
  std::size_t until = shipment_ && block == first() ? shipment_->sent() : 0;
  // Nobody can know so soon that the last packet of all is lost.
  if (!blocks_.contains(block)) until = std::max<std::size_t>(sent_packets_, 1) - 1;
  if (!packets.empty() && packets.back() >= until) {
    // It was made in a pause between trains, so those just before may have crossed it.
    while (until > 0 && std::ranges::binary_search(packets, until - 1)) --until;
  }
  packets.erase(std::ranges::lower_bound(packets, until), packets.end());
  return !packets.empty();
}

}  // namespace kvod::transport
