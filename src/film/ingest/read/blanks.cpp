#include "film/ingest/read/blanks.h"

#include <algorithm>

#include "film/media/file.h"

namespace kvod::ingest {
namespace {

constexpr std::size_t kBlockBytes = 4096;
constexpr std::size_t kReadBytes = 256 * kBlockBytes;

// Blu-ray and DVB add bytes to each packet of 188.
bool lacks_transport_packets(ByteView block) {
  constexpr std::uint8_t kSyncByte = 0x47;
  constexpr std::size_t kInARow = 4;
  for (const std::size_t step : {188, 192, 204}) {
    for (std::size_t at = 0; at + kInARow * step < block.size(); ++at) {
      std::size_t run = 0;
      while (run < kInARow && block[at + run * step] == kSyncByte) ++run;
      if (run == kInARow) return false;
    }
  }
  return true;
}

}  // namespace

bool is_zeros(ByteView bytes) {
  return std::ranges::all_of(bytes, [](std::uint8_t byte) { return byte == 0; });
}

Blanks find_blanks(const std::filesystem::path& path, const Input& input) {
  const auto is_blank = input.is("mpegts") ? lacks_transport_packets : is_zeros;
  const media::File file(path, media::File::Mode::kRead);
  const std::uint64_t end = file.size() / kBlockBytes * kBlockBytes;
  Blanks blanks;
  for (std::uint64_t offset = 0; offset < end; offset += kReadBytes) {
    const Bytes bytes = file.read(offset, std::min<std::uint64_t>(kReadBytes, end - offset));
    for (std::size_t at = 0; at < bytes.size(); at += kBlockBytes) {
      const bool blank = is_blank(ByteView(bytes).subspan(at, kBlockBytes));
      if (blank && blanks.at_the_end == 0) {
        blanks.starts.push_back(static_cast<std::int64_t>(offset + at));
      }
      blanks.bytes += blank ? kBlockBytes : 0;
      blanks.at_the_end = blank ? blanks.at_the_end + kBlockBytes : 0;
    }
  }
  return blanks;
}

}  // namespace kvod::ingest
