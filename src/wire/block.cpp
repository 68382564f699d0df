#include "wire/block.h"

namespace kvod::wire {

Block::Block(Blank, BlockName name, Shape shape, PacketIndex first, std::size_t count)
    : name_(name), shape_(shape), first_(first), count_(count), stride_(shape.datagram()) {
  const Release release{std::pmr::get_default_resource(), count * stride_};
  bytes_ = {static_cast<std::uint8_t*>(release.memory->allocate(release.bytes, 1)), release};
}

Block::Block(BlockName name, Shape shape, PacketIndex first, std::size_t count)
    : Block(Blank(), name, shape, first, count) {
  for (std::size_t slot = 0; slot < count; ++slot) write_header(slot);
}

void Block::write_header(std::size_t slot) {
  wire::write_header({name_, shape_, static_cast<PacketIndex>(first_ + slot)}, at(slot));
}

}  // namespace kvod::wire
