#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <memory>
#include <mutex>

#include "client/gateway/hls/package.h"

namespace kvod::gateway::hls {

// The gateway's one copy of each block that an HLS viewer needs. A package lives while any viewer
// holds it, or while it is among the newest. Safe to use from any thread; it outlives its packages.
class Cache {
 public:
  using Ref = std::shared_ptr<const Package>;
  struct Counters {
    std::size_t bytes = 0;
    std::uint64_t packaged = 0;
    std::uint64_t reused = 0;  // a box brought a block that was here already
  };

  explicit Cache(std::size_t newest_bytes) : most_newest_bytes_(newest_bytes) {}
  ~Cache() { newest_.clear(); }

  // Null if the block is not real video.
  Ref put(const Title& title, BlockIndex block, ByteView plaintext);
  Ref find(TitleId title, BlockIndex block) const;
  Ref reuse(TitleId title, BlockIndex block);  // the same, for a box that takes the block
  std::optional<BlockIndex> next_held(TitleId title, BlockIndex from) const;

  // What stands in for a block that one viewer could not get. It is not kept.
  Ref slate(const Title& title, BlockIndex block, Joins joins) const;

  Counters counters() const;

 private:
  using Name = std::pair<TitleId, BlockIndex>;

  Encoding encoding_of(TitleId title) const;
  void forget(Name name, const Package* package);

  const std::size_t most_newest_bytes_;
  mutable std::mutex mutex_;
  absl::btree_map<Name, std::weak_ptr<const Package>> packages_;
  std::map<TitleId, Encoding> encodings_;
  std::deque<Ref> newest_;
  std::size_t newest_bytes_ = 0;
  Counters counters_;
};

}  // namespace kvod::gateway::hls
