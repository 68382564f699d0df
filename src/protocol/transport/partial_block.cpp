#include "protocol/transport/partial_block.h"

#include <cstring>

#include "base/core/error.h"
#include "protocol/transport/parity.h"

namespace kvod::transport {
namespace {

// Bit 0, and those that are a multiple of `step` from it.
wire::Mask every(std::size_t step) {
  wire::Mask bits = 1;
  for (; step < 64; step *= 2) bits |= bits << step;
  return bits;
}

wire::Mask lowest(wire::Mask bits, int most) {
  for (int surplus = std::popcount(bits) - most; surplus > 0; --surplus) {
    bits ^= std::bit_floor(bits);
  }
  return bits;
}

// These two need a word to spare after that of `first`.
wire::Mask bits_from(std::span<const std::uint64_t> words, std::size_t first) {
  const std::size_t shift = first % 64;
  return words[first / 64] >> shift | (shift > 0 ? words[first / 64 + 1] << (64 - shift) : 0);
}

void set_bits(std::span<std::uint64_t> words, std::size_t first, wire::Mask bits) {
  const std::size_t shift = first % 64;
  words[first / 64] |= bits << shift;
  if (shift > 0) words[first / 64 + 1] |= bits >> (64 - shift);
}

}  // namespace

PartialBlock::PartialBlock(std::shared_ptr<wire::Block> block)
    : block_(std::move(block)),
      packets_(shape().packets()),
      lacking_(packets_),
      lost_(packets_),
      seen_((packets_ + max_parity(shape())) / 64 + 2) {
  const std::size_t groups = parity_groups(shape());
  for (std::size_t group = 0; group < groups; ++group) {
    group_lacking_.push_back(static_cast<std::uint8_t>((packets_ - group + groups - 1) / groups));
  }
}

wire::Mask PartialBlock::add(const wire::Packets& packets) {
  const std::size_t first = packets.first.index;
  const std::size_t groups = group_lacking_.size();
  const wire::Mask fresh = packets.mask & ~bits_from(seen_, first);
  const wire::Mask one_group = every(groups);
  wire::Mask added = 0;
  for (std::size_t slot = 0; slot < std::min<std::size_t>(groups, std::bit_width(fresh)); ++slot) {
    std::uint8_t& lacking = group_lacking_[(first + slot) % groups];
    const wire::Mask taken = lowest(fresh & one_group << slot, lacking);
    lacking -= std::popcount(taken);
    added |= taken;
  }
  set_bits(seen_, first, added);
  lacking_ -= std::popcount(added);
  if (first < packets_) {
    lost_ -= std::popcount(added & wire::all_of(std::min(packets_ - first, wire::kMaxBatch)));
  }
  if (!is_hollow()) store(packets, added);
  return added;
}

// Neighbors go in one copy, with their headers, which is faster into memory that is in no cache.
void PartialBlock::store(const wire::Packets& packets, wire::Mask added) {
  const std::size_t stride = shape().datagram();
  while (added != 0) {
    const std::size_t slot = std::countr_zero(added);
    const std::size_t index = packets.first.index + slot;
    const std::uint8_t* from = packets.start + slot * stride;
    std::size_t neighbors = 1;
    if (index < packets_) [[likely]] {
      neighbors = std::min<std::size_t>(std::countr_one(added >> slot), packets_ - index);
      std::uint8_t* place = &block_->datagrams()[index * stride];
      if (place != from) std::memcpy(place, from, neighbors * stride);
    } else {
      parity_.push_back(
          {static_cast<wire::PacketIndex>(index), Bytes(from + wire::kHeaderBytes, from + stride)});
    }
    added &= ~(wire::all_of(neighbors) << slot);
  }
}

PacketList PartialBlock::needed(std::size_t spare) const {
  PacketList needed;
  const std::size_t groups = group_lacking_.size();
  for (std::size_t group = 0; group < groups; ++group) {
    if (group_lacking_[group] == 0) continue;
    std::size_t wanted = group_lacking_[group] + spare;
    for (std::size_t index = group; index < packets_ && wanted > 0; index += groups) {
      if (has(index)) continue;
      needed.push_back(static_cast<wire::PacketIndex>(index));
      --wanted;
    }
  }
  std::ranges::sort(needed);
  return needed;
}

wire::BlockRef PartialBlock::finish() && {
  ensure(lacking_ == 0, "a block is finished only when it can be");
  if (is_hollow()) return std::move(block_);
  const std::size_t groups = group_lacking_.size();
  for (std::size_t group = 0; group < groups && lost_ > 0; ++group) {
    PacketList lost;
    for (std::size_t index = group; index < packets_; index += groups) {
      if (!has(index)) lost.push_back(static_cast<wire::PacketIndex>(index));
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
