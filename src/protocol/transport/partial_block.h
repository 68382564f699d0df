#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "protocol/wire/block.h"

namespace kvod::transport {

using PacketList = absl::InlinedVector<wire::PacketIndex, 12>;

// One block while its packets come in. Data goes straight to its place in the wire-ready block.
class PartialBlock {
 public:
  // `block` may be blank. No packet counts until it is added, even if it lies in place already.
  explicit PartialBlock(std::shared_ptr<wire::Block> block);

  const wire::BlockName& name() const { return block_->name(); }
  const wire::Shape& shape() const { return block_->shape(); }

  // `index` is under shape.packets() + max_parity(shape). False if the packet adds nothing.
  bool add(wire::PacketIndex index, ByteView payload);

  // How many more packets it takes. At none, it can be finished.
  std::size_t lacking() const { return lacking_; }
  // Data packets that would do: in each group, up to `spare` more than it takes.
  PacketList needed(std::size_t spare) const;
  // The data packets that have not come, and that parity must stand in for.
  std::size_t lost() const { return lost_; }

  wire::BlockRef finish() &&;

 private:
  struct Parity {
    wire::PacketIndex index;
    Bytes payload;
  };

  std::shared_ptr<wire::Block> block_;
  std::size_t packets_;
  std::size_t lacking_;
  std::size_t lost_;
  absl::InlinedVector<std::uint8_t, 8> group_lacking_;
  std::vector<bool> seen_;  // by packet index
  std::vector<Parity> parity_;
};

}  // namespace kvod::transport
