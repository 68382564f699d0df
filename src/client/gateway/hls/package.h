#pragma once

#include <optional>
#include <vector>

#include "client/gateway/hls/stand_ins.h"

namespace kvod::gateway::hls {

using Rendition = std::int32_t;  // an index into Package::renditions
// The picture, and the first audio track as AAC. Each other audio stream has a rendition to itself.
inline constexpr Rendition kMainRendition = 0;

Rendition rendition_of_audio(const Title& title, std::size_t stream);

// One block, sorted into the transport streams that players ask for. A film's timestamps and
// continuity counters run on from block to block, so a segment is just packages laid end to end.
struct Package {
  std::vector<Bytes> renditions;
  std::size_t key_frame_bytes = 0;  // with which the main rendition begins
  // The continuity counters of its first and last packets of picture.
  std::uint8_t first_counter = 0;
  std::uint8_t last_counter = 0;
  Encoding encoding;

  // Empty unless the block is real video. A track that has ended goes on in silence, since players
  // wait for every stream that the tables name. `known` is from the title's other blocks.
  static std::optional<Package> of(const Title& title, BlockIndex block, ByteView plaintext,
                                   Encoding known = {});

  std::size_t bytes() const;
};

}  // namespace kvod::gateway::hls
