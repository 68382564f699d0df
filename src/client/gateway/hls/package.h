#pragma once

#include <optional>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/ids.h"

namespace kvod::gateway::hls {

// One block, sorted into the transport streams that players ask for. A film's timestamps and
// continuity counters run on from block to block, so a segment is just packages laid end to end.
struct Package {
  // The first has the picture and the first audio track. Each further track has one to itself.
  std::vector<Bytes> renditions;
  std::size_t key_frame_bytes = 0;  // with which the first begins

  // Empty unless the block is real video.
  static std::optional<Package> of(BlockIndex block, ByteView plaintext);

  std::size_t bytes() const;
};

}  // namespace kvod::gateway::hls
