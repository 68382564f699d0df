#pragma once

#include <memory>
#include <memory_resource>

#include "protocol/wire/packet.h"

namespace kvod::wire {

// A block's packets, or a run of its parity packets, lying back to back as they go on the wire.
// Once filled it is shared and never changes. Its bytes are from the default memory resource.
class Block {
 public:
  // Writes the headers and leaves the payloads for the caller to fill.
  Block(BlockName name, Shape shape) : Block(name, shape, 0, shape.packets()) {}
  Block(BlockName name, Shape shape, PacketIndex first, std::size_t count);
  // Leaves the headers too, for a caller that would only overwrite them.
  struct Blank {};
  Block(Blank, BlockName name, Shape shape)
      : Block(std::nullopt, name, shape, 0, shape.packets()) {}
  // Blank too, and placed in whole sectors of its own as it lies at `offset` in a file, so that a
  // disk can write straight into it.
  struct InSectors {
    std::size_t sector_bytes;
    std::uint64_t offset;
  };
  Block(InSectors place, BlockName name, Shape shape)
      : Block(std::optional(place), name, shape, 0, shape.packets()) {}
  void write_header(std::size_t slot);

  const BlockName& name() const { return name_; }
  const Shape& shape() const { return shape_; }
  PacketIndex first() const { return first_; }
  std::size_t count() const { return count_; }

  // `slot` counts from 0 within this run.
  ByteView datagram(std::size_t slot) const { return {at(slot), stride_}; }
  ByteView payload(std::size_t slot) const { return datagram(slot).subspan(kHeaderBytes); }
  std::span<std::uint8_t> payload(std::size_t slot) {
    return {at(slot) + kHeaderBytes, stride_ - kHeaderBytes};
  }
  ByteView datagrams() const { return {at(0), count_ * stride_}; }
  std::span<std::uint8_t> datagrams() { return {at(0), count_ * stride_}; }

 private:
  struct Release {
    std::pmr::memory_resource* memory;
    std::size_t bytes;
    void operator()(std::uint8_t* start) const { memory->deallocate(start, bytes, 1); }
  };

  Block(std::optional<InSectors> place, BlockName name, Shape shape, PacketIndex first,
        std::size_t count);

  std::uint8_t* at(std::size_t slot) const { return start_ + slot * stride_; }

  BlockName name_;
  Shape shape_;
  PacketIndex first_;
  std::size_t count_;
  std::size_t stride_;
  std::unique_ptr<std::uint8_t, Release> memory_;
  std::uint8_t* start_;
};

using BlockRef = std::shared_ptr<const Block>;

}  // namespace kvod::wire
