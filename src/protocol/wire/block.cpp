#include "protocol/wire/block.h"

namespace kvod::wire {

Block::Block(std::optional<InSectors> place, BlockName name, Shape shape, PacketIndex first,
             std::size_t count)
    : name_(name), shape_(shape), first_(first), count_(count), stride_(shape.datagram()) {
  // One sector to align, and one for each end.
  const std::size_t spare = place ? 3 * place->sector_bytes : 0;
  const Release release{std::pmr::get_default_resource(), count * stride_ + spare};
  memory_ = {static_cast<std::uint8_t*>(release.memory->allocate(release.bytes, 1)), release};
  start_ = memory_.get();
  if (!place) return;
  const std::size_t sector = place->sector_bytes;
  start_ += sector - reinterpret_cast<std::uintptr_t>(start_) % sector + place->offset % sector;
}

Block::Block(BlockName name, Shape shape, PacketIndex first, std::size_t count)
    : Block(std::nullopt, name, shape, first, count) {
  for (std::size_t slot = 0; slot < count; ++slot) write_header(slot);
}

void Block::write_header(std::size_t slot) {
  wire::write_header({name_, shape_, static_cast<PacketIndex>(first_ + slot)}, at(slot));
}

}  // namespace kvod::wire
