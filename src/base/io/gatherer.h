#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "protocol/wire/network.h"

namespace kvod::io {

// One sender's burst of a block, lying in place. Or, with no block, any other datagram.
struct Haul {
  struct Run {
    std::size_t first;
    std::size_t count;
  };

  Address from;
  std::shared_ptr<wire::Block> block;
  std::vector<Run> runs;  // the packets that came
  Bytes datagram;

  std::size_t memory() const { return block ? block->datagrams().size() : datagram.size(); }
};

// Gathers the film that comes in on one socket into blocks, mostly by having the kernel write it
// there. It decides nothing: whatever does not carry a burst on is passed on as it came, and each
// sender's order is kept.
class Gatherer {
 public:
  // A block leaves as one burst, so a pause this long means that its end was lost.
  static constexpr Duration kQuiet = std::chrono::milliseconds(3);

  // Only `sources` may have a block made for them, as one datagram can ask for megabytes.
  Gatherer(const absl::flat_hash_set<Address>& sources, std::vector<Haul>& finished)
      : sources_(sources), finished_(finished) {}

  // Where a train of `bytes` belongs if it is all consecutive packets, given its first datagram, of
  // which only the header is read. Empty if it must be read to somewhere else.
  std::span<std::uint8_t> place_for(Address from, ByteView first, std::size_t bytes);
  // Takes a train of datagrams that are `stride` long, from its place or from anywhere else.
  void add(Time now, Address from, ByteView train, std::size_t stride);

  void finish_quiet(Time now);
  bool idle() const { return bursts_.empty(); }

 private:
  struct Burst {
    Haul haul;
    Time heard;

    std::size_t end() const;
    bool goes_on_with(const std::optional<wire::PacketHeader>& header) const;
    void note(Time now, std::size_t slot);
  };

  Burst* burst_of(Address from);
  Burst* burst_for(Address from, const std::optional<wire::PacketHeader>& header);
  void finish(Burst& burst);

  const absl::flat_hash_set<Address>& sources_;
  std::vector<Haul>& finished_;
  std::vector<Burst> bursts_;  // at most one for each source
};

}  // namespace kvod::io
