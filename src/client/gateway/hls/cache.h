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

  // A title's formats outlast its packages, since a viewer who has none may need a slate.
  static constexpr std::size_t kMostIdleEncodings = 4096;

  explicit Cache(std::size_t newest_bytes) : most_newest_bytes_(newest_bytes) {}
  ~Cache() { newest_.clear(); }

  // Null if the block is not real video.
  Ref put(const Title& title, BlockIndex block, ByteView plaintext);
  Ref find(TitleId title, BlockIndex block) const;
  Ref reuse(TitleId title, BlockIndex block);  // the same, for a box that takes the block
  std::optional<BlockIndex> next_held(TitleId title, BlockIndex from) const;

  // What stands in for a block that one viewer could not get. It is not kept.
  Ref slate(const Title& title, BlockIndex block, Joins joins) const;

  // That package or slate in MP4: all of it, or its key frame. It is kept while it is among the
  // newest, unless it is of a slate. Throws Error if the film is damaged.
  enum class Part : std::uint8_t { kWhole, kKeyFrame };
  Ref in_mp4(const Title& title, BlockIndex block, const Ref& package, Part part);

  // The formats of its sound are known from any asset of its edition.
  Encoding encoding_of(const Title& title) const;
  Counters counters() const;

 private:
  using Name = std::pair<TitleId, BlockIndex>;
  // With Form::checksum, and the number of sounds whose formats were known. Silence is timed by a
  // guess until then.
  using Mp4Name = std::tuple<TitleId, BlockIndex, Part, std::uint32_t, std::size_t>;
  template <typename Label>
  using Shelf = absl::btree_map<Label, std::weak_ptr<const Package>>;

  template <typename Label>
  Ref keep(Shelf<Label>& shelf, const Label& name, Package made);
  template <typename Label>
  Ref find(const Shelf<Label>& shelf, const Label& name) const;
  // These two need the lock.
  std::optional<BlockIndex> next_on_shelf(TitleId title, BlockIndex from) const;
  void forget_idle_encodings();

  const std::size_t most_newest_bytes_;
  mutable std::mutex mutex_;
  Shelf<Name> packages_;
  Shelf<Mp4Name> in_mp4_;
  std::map<TitleId, Encoding> encodings_;
  std::deque<Ref> newest_;
  std::size_t newest_bytes_ = 0;
  Counters counters_;
};

}  // namespace kvod::gateway::hls
