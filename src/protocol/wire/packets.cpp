#include "protocol/wire/packets.h"

#include <algorithm>

namespace kvod::wire {

std::optional<Packets> Packets::read(ByteView train, std::size_t stride, Mask present) {
  const std::optional<PacketHeader> first =
      read_header(train.first(std::min(stride, train.size())));
  if (!first) return std::nullopt;
  Mask mask = 1;
  for (Mask left = present & ~Mask{1}; left != 0; left &= left - 1) {
    const std::size_t slot = std::countr_zero(left);
    if ((slot + 1) * stride > train.size()) break;
    if (!follows(train.data(), &train[slot * stride], slot)) break;
    mask |= Mask{1} << slot;
  }
  return Packets{*first, train.data(), mask};
}

Packets Packets::in_place(std::shared_ptr<Block> block, std::size_t from, Mask present) {
  const int absent = std::countr_zero(present);
  const auto index = static_cast<PacketIndex>(from + absent);
  return {{block->name(), block->shape(), index},
          block->datagram(index).data(),
          present >> absent,
          std::move(block)};
}

}  // namespace kvod::wire
