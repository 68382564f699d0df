#include "wire/block.h"

namespace kvod::wire {

Block::Block(BlockName name, Shape shape, PacketIndex first, std::size_t count)
    : name_(name),
      shape_(shape),
      first_(first),
      count_(count),
      stride_(shape.datagram()),
      bytes_(std::make_unique_for_overwrite<std::uint8_t[]>(count * stride_)) {
  for (std::size_t slot = 0; slot < count; ++slot) {
    write_header({name, shape, static_cast<PacketIndex>(first + slot)}, at(slot));
  }
}

}  // namespace kvod::wire
