#pragma once

#include <cstddef>
#include <span>

#include "protocol/wire/block.h"

// Reed-Solomon parity over a block's payloads. Packet i, data or parity, belongs to group
// i mod G, so a burst of loss is spread over the groups. Any parity packet of a group stands in
// for any one lost packet of that group.
namespace kvod::transport {

// A code over bytes has 256 rows, which data and parity share. Data has enough that half a second
// of 6 Mbit/s is two groups: a third would take a quarter more parity to quiet a crowd.
inline constexpr std::size_t kGroupRows = 132;
inline constexpr std::size_t kParityRows = 256 - kGroupRows;

inline std::size_t parity_groups(wire::Shape shape) {
  return (shape.packets() + kGroupRows - 1) / kGroupRows;
}

// How many different parity packets a block has.
inline std::size_t max_parity(wire::Shape shape) { return parity_groups(shape) * kParityRows; }

// Parity packets `from` to `from + count`, of at most max_parity(). Parity packet n has the index
// shape.packets() + n. A multiple of parity_groups() protects every group alike.
wire::BlockRef make_parity(const wire::Block& block, std::size_t from, std::size_t count);

struct ParityPacket {
  wire::PacketIndex index = 0;
  ByteView payload;
};

// Rebuilds the `lost` payloads of one group from as many different parity packets of that group.
void mend(wire::Block& block, std::span<const wire::PacketIndex> lost,
          std::span<const ParityPacket> parity);

}  // namespace kvod::transport
