#pragma once

#include <bit>
#include <memory>

#include "protocol/wire/block.h"
#include "protocol/wire/inlet.h"

namespace kvod::wire {

// Packets of one block that arrived together. They lie back to back in order of index, with unused
// room where one was lost. Taking a train in one step saves nearly all the work for each packet.
struct Packets {
  PacketHeader first;
  const std::uint8_t* start = nullptr;
  Mask mask = 1;  // bit i stands for packet first.index + i
  // The block in which the driver has put them, if any. Its other bytes mean nothing, and the
  // endpoint may keep it and fill in the rest.
  std::shared_ptr<Block> home;

  // Empty unless `datagram` is a well-formed media packet.
  static std::optional<Packets> read(ByteView datagram) {
    return read(datagram, datagram.size(), 1);
  }
  // Of the datagrams in `train`, which are `stride` long, takes the first, and then those in
  // `present` for as long as each is the packet that belongs in its place.
  static std::optional<Packets> read(ByteView train, std::size_t stride, Mask present);
  // Bit i of `present` stands for the block's packet `from + i`. One must be set.
  static Packets in_place(std::shared_ptr<Block> block, std::size_t from, Mask present);

  std::size_t count() const { return std::popcount(mask); }
  std::size_t end() const { return first.index + std::bit_width(mask); }  // past the last index

  // Calls `visit(index, datagram)`.
  template <typename Visit>
  void for_each(Visit visit) const {
    const std::size_t stride = first.shape.datagram();
    for (Mask left = mask; left != 0; left &= left - 1) {
      const int slot = std::countr_zero(left);
      visit(static_cast<PacketIndex>(first.index + slot), ByteView(start + slot * stride, stride));
    }
  }
};

}  // namespace kvod::wire
