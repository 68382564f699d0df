#pragma once

#include "base/os/test_support.h"
#include "film/media/asset.h"
#include "film/media/frames.h"

namespace kvod::media::testing {

using os::testing::TemporaryFolder;

inline constexpr Key kKey{'t', 'e', 's', 't'};

// Blocks of two frames, each `frame_bytes` copies of the frame's number.
inline void write_asset(const std::filesystem::path& path, TitleId title, BlockIndex blocks,
                        std::size_t frame_bytes) {
  AssetWriter writer(path, title, kKey);
  for (BlockIndex block = 0; block < blocks; ++block) {
    const std::array frames{Bytes(frame_bytes, 2 * block), Bytes(frame_bytes, 2 * block + 1)};
    writer.add(Frames::pack(frames), Frames::pack(std::span(frames).first(1)));
  }
  writer.finish({{.frames_per_block = 2, .rate_num = 4}, {.end = 2 * blocks}});
}

inline Bytes contents_of(const std::filesystem::path& path) {
  const File file(path, File::Mode::kRead);
  return file.read(0, file.size());
}

inline void flip_byte(const std::filesystem::path& path, std::uint64_t offset) {
  File file(path, File::Mode::kWrite);
  Bytes byte = file.read(offset, 1);
  byte[0] ^= 0xFF;
  file.write(offset, byte);
}

}  // namespace kvod::media::testing
