#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "protocol/wire/packets.h"

namespace kvod::transport {

using PacketList = absl::InlinedVector<wire::PacketIndex, 12>;

// One block while its packets come in. Data goes straight to its place in the wire-ready block.
class PartialBlock {
 public:
  // `block` may be blank. No packet counts until it is added, even if it lies in place already.
  // A hollow block, which has room for no packets, stays so: they are then only counted.
  explicit PartialBlock(std::shared_ptr<wire::Block> block);

  const wire::BlockName& name() const { return block_->name(); }
  const wire::Shape& shape() const { return block_->shape(); }

  // Their indexes are under shape.packets() + max_parity(shape). Returns the part of their mask
  // that was of use.
  wire::Mask add(const wire::Packets& packets);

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

  bool is_hollow() const { return block_->count() == 0; }
  bool has(std::size_t index) const { return (seen_[index / 64] >> index % 64 & 1) != 0; }
  void store(const wire::Packets& packets, wire::Mask added);

  std::shared_ptr<wire::Block> block_;
  std::size_t packets_;
  std::size_t lacking_;
  std::size_t lost_;
  absl::InlinedVector<std::uint8_t, 8> group_lacking_;
  absl::InlinedVector<std::uint64_t, 8> seen_;  // a bit for each packet index
  std::vector<Parity> parity_;
};

}  // namespace kvod::transport
