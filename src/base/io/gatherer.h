#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "protocol/wire/network.h"

namespace kvod::io {

// What one sender has sent of a block, lying in place. Or, with no block, any other datagram.
struct Haul {
  struct Run {
    std::size_t first;
    std::size_t count;
  };

  Address from;
  std::shared_ptr<wire::Block> block;
  std::vector<Run> runs;  // the packets that came
  Bytes datagram;
  std::optional<Time> arrived;  // of that, by the kernel, unless it is film

  std::size_t memory() const { return block ? block->datagrams().size() : datagram.size(); }
};

// Gathers the film that comes in on one socket into blocks, mostly by having the kernel write it
// there. A sender's blocks take turns, a train at a time, so many may be under way. It decides
// nothing: every datagram is passed on, and those of one block keep their order.
class Gatherer {
 public:
  // A pause this long within a train, or just short of a block's end, means that the rest was lost.
  static constexpr Duration kQuiet = std::chrono::milliseconds(3);
  // A full server sends each block no faster than it plays, which is a train in 80 ms.
  static constexpr Duration kBetweenTrains = std::chrono::milliseconds(120);

  // Only `sources` may have a block made for them, as one datagram can ask for megabytes.
  Gatherer(const absl::flat_hash_set<Address>& sources, std::vector<Haul>& finished)
      : sources_(sources), finished_(finished) {}

  // Where a train of `bytes` belongs if it is all consecutive packets, given its first datagram, of
  // which only the header is read. Empty if it must be read to somewhere else.
  std::span<std::uint8_t> place_for(Address from, ByteView first, std::size_t bytes);
  // Takes a train of datagrams that are `stride` long, from its place or from anywhere else.
  void add(Time now, Address from, ByteView train, std::size_t stride,
           std::optional<Time> arrived = {});

  // For when the socket is empty: passes on the blocks of which no more is to be expected.
  void finish_quiet(Time now);
  Time deadline() const { return deadline_; }

 private:
  using Key = std::pair<Address, wire::BlockName>;
  struct Load {
    Haul haul;
    Time heard;

    Key key() const { return {haul.from, haul.block->name()}; }
    std::size_t end() const;
    Time quiet_at() const;
    bool goes_on_with(const std::optional<wire::PacketHeader>& header) const;
  };

  ByteView add_in_place(Time now, Address from, ByteView train, std::size_t stride);
  Load* find(const Key& key);
  Load* load_for(Address from, const std::optional<wire::PacketHeader>& header,
                 std::size_t packets);
  void note(Time now, Load& load, Haul::Run run);
  void finish(Key key);

  const absl::flat_hash_set<Address>& sources_;
  std::vector<Haul>& finished_;
  absl::flat_hash_map<Key, Load> loads_;
  std::size_t bytes_ = 0;   // of their blocks
  Time deadline_ = kNever;  // none is quiet sooner
};

}  // namespace kvod::io
