#include "protocol/transport/lane/backlog.h"

namespace kvod::transport {
namespace {

// An ask this soon after a block may have crossed it.
constexpr Duration kInFlight = std::chrono::milliseconds(40);

}  // namespace

void Backlog::add(const BlockSet& blocks, wire::Purpose purpose) {
  course_.purpose = purpose;
  blocks_.insert(blocks);
  if (shipment_ && shipment_->block().name().index != first()) shipment_.reset();
}

void Backlog::deliver(wire::BlockRef block) {
  const BlockIndex index = block->name().index;
  if (blocks_.contains(index)) delivered_.push_back({index, std::move(block)});
}

void Backlog::skip_to(BlockIndex block) {
  if (empty() || block <= first()) return;
  for (const BlockRange run : blocks_& BlockRange{0, block}) {
    outbox_.reports.emplace_back(report::Gone{id_, run, 0});
  }
  forget_before(block);
}

void Backlog::forget_before(BlockIndex block) {
  blocks_.erase(BlockRange{0, block});
  const auto is_gone = [block](const Delivered& each) { return each.index < block; };
  delivered_.erase(std::ranges::remove_if(delivered_, is_gone).begin(), delivered_.end());
  shipment_.reset();
}

Shipment* Backlog::front() {
  if (!shipment_ && !empty()) {
    const auto found = std::ranges::find(delivered_, first(), &Delivered::index);
    if (found != delivered_.end()) shipment_.emplace(found->block, course_.purpose);
  }
  return shipment_ ? &*shipment_ : nullptr;
}

void Backlog::pop(Time now) {
  sent_last_ = first();
  last_ = find(sent_last_);
  sent_at_ = now;
  sent_packets_ = shipment_->sent();
  outbox_.reports.emplace_back(
      report::Gone{id_, {sent_last_, sent_last_ + 1}, shipment_->block().shape().packets()});
  forget_before(sent_last_ + 1);
}

wire::BlockRef Backlog::find(BlockIndex block) const {
  const auto found = std::ranges::find(delivered_, block, &Delivered::index);
  if (found != delivered_.end()) return found->block;
  return block == sent_last_ ? last_.lock() : nullptr;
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
