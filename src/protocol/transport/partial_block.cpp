#include "protocol/transport/partial_block.h"

#include <cstring>

#include "base/core/error.h"
#include "protocol/transport/parity.h"

namespace kvod::transport {

PartialBlock::PartialBlock(std::shared_ptr<wire::Block> block)
    : block_(std::move(block)),
      packets_(block_->count()),
      lacking_(packets_),
      lost_(packets_),
      seen_(packets_ + max_parity(shape())) {
  const std::size_t groups = parity_groups(shape());
  for (std::size_t group = 0; group < groups; ++group) {
    group_lacking_.push_back(static_cast<std::uint8_t>((packets_ - group + groups - 1) / groups));
  }
}

bool PartialBlock::add(wire::PacketIndex index, ByteView payload) {
  std::uint8_t& group_lacks = group_lacking_[index % group_lacking_.size()];
  if (seen_[index] || group_lacks == 0) return false;
  seen_[index] = true;
  --group_lacks;
  --lacking_;
  if (index < packets_) [[likely]] {
    std::uint8_t* place = block_->payload(index).data();
    if (place != payload.data()) {
      block_->write_header(index);
      std::memcpy(place, payload.data(), payload.size());
    }
    --lost_;
  } else {
    parity_.push_back({index, Bytes(payload.begin(), payload.end())});
  }
  return true;
}

PacketList PartialBlock::needed(std::size_t spare) const {
  PacketList needed;
  const std::size_t groups = group_lacking_.size();
  for (std::size_t group = 0; group < groups; ++group) {
    if (group_lacking_[group] == 0) continue;
    std::size_t wanted = group_lacking_[group] + spare;
    for (std::size_t index = group; index < packets_ && wanted > 0; index += groups) {
      if (seen_[index]) continue;
      needed.push_back(static_cast<wire::PacketIndex>(index));
      --wanted;
    }
  }
  std::ranges::sort(needed);
  return needed;
}

wire::BlockRef PartialBlock::finish() && {
  ensure(lacking_ == 0, "a block is finished only when it can be");
  const std::size_t groups = group_lacking_.size();
  for (std::size_t group = 0; group < groups && lost_ > 0; ++group) {
    PacketList lost;
    for (std::size_t index = group; index < packets_; index += groups) {
      if (!seen_[index]) lost.push_back(static_cast<wire::PacketIndex>(index));
    }
    if (lost.empty()) continue;
    for (const wire::PacketIndex index : lost) block_->write_header(index);
    std::vector<ParityPacket> parity;
    for (const Parity& packet : parity_) {
      if (packet.index % groups == group) parity.push_back({packet.index, packet.payload});
    }
    mend(*block_, lost, parity);
  }
  return std::move(block_);
}

}  // namespace kvod::transport
