#include "film/capture/captions.h"

#include <map>

#include "film/media/ts/nal.h"

namespace kvod::capture {
namespace {

namespace ts = media::ts;

// ATSC A/72 part 1 puts them in an SEI, which comes before the picture's first slice.
Bytes constructs_in(ByteView picture) {
  constexpr int kSei = 6;
  constexpr std::array<std::uint8_t, 8> kMark{0xB5, 0, 0x31, 'G', 'A', '9', '4', 3};
  for (ByteView rest = ts::next_nal(picture); !rest.empty() && (rest[0] & 0x1F) >= kSei;
       rest = ts::next_nal(rest)) {
    if ((rest[0] & 0x1F) != kSei) continue;
    const Bytes sei = ts::contents_of(ts::first_nal(rest));
    const ByteView data(std::ranges::search(sei, kMark).end(), sei.end());
    if (data.size() < 2) continue;
    const ByteView constructs =
        data.subspan(2, std::min(std::size_t{3} * (data[0] & 0x1F), data.size() - 2));
    return {constructs.begin(), constructs.end()};
  }
  return {};
}

}  // namespace

void read_captions(std::span<const ts::Frame> block, ingest::CaptionReader& reader) {
  std::map<std::size_t, Bytes> as_shown;
  for (const ts::Frame& frame : block) as_shown[frame.shown_as] = constructs_in(frame.picture);
  for (const auto& [picture, constructs] : as_shown) reader.add(picture, constructs);
}

}  // namespace kvod::capture
