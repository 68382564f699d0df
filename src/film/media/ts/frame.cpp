#include "film/media/ts/frame.h"

#include <algorithm>

#include "film/media/frames.h"
#include "film/media/ts/demuxer.h"
#include "film/media/ts/packet.h"

namespace kvod::media::ts {

std::vector<Frame> unwrap_block(ByteView plaintext) {
  const std::optional<Frames> table = Frames::parse(plaintext);
  if (!table) return {};
  ByteView rest = plaintext.subspan(Frames::table_bytes(table->size()));
  if (rest.empty() || rest.size() % kPacketBytes != 0 || rest[0] != kSyncByte) return {};

  Demuxer demuxer([&rest](std::span<std::uint8_t> out) {
    const std::size_t count = std::min(out.size(), rest.size());
    std::copy_n(rest.begin(), count, out.begin());
    rest = rest.subspan(count);
    return count;
  });
  std::vector<Frame> frames;
  std::vector<Ticks> times;
  std::vector<Unit> sounds;
  while (std::optional<Unit> unit = demuxer.next()) {
    if (unit->audio_track) {
      sounds.push_back(std::move(*unit));
    } else {
      frames.push_back({std::move(unit->bytes)});
      times.push_back(unit->pts);
    }
  }
  if (frames.size() != table->size()) return {};

  for (Unit& sound : sounds) {
    const auto frame = std::upper_bound(times.begin() + 1, times.end(), sound.pts) - 1;
    frames[frame - times.begin()].sounds.push_back(
        {*sound.audio_track, sound.pts - *frame, std::move(sound.bytes)});
  }
  return frames;
}

PictureTraits traits_of(ByteView picture) {
  enum NalType { kSlice = 1, kIdrSlice = 5, kSps = 7, kPps = 8 };
  constexpr std::array<std::uint8_t, 3> kStartCode{0, 0, 1};
  PictureTraits traits;
  for (;;) {
    picture = {std::ranges::search(picture, kStartCode).end(), picture.end()};
    if (picture.empty()) return traits;
    const int type = picture[0] & 0x1F;
    traits.idr = type == kIdrSlice;
    traits.sps |= type == kSps;
    traits.pps |= type == kPps;
    if (type == kSlice || type == kIdrSlice) return traits;
  }
}

std::optional<SoundFormat> SoundFormat::of(ByteView adts) {
  // ISO/IEC 14496-3, tables 1.18 and 1.19.
  constexpr std::array kRates{96000, 88200, 64000, 48000, 44100, 32000, 24000,
                              22050, 16000, 12000, 11025, 8000,  7350};
  constexpr std::array kChannels{0, 1, 2, 3, 4, 5, 6, 8};
  if (adts.size() < 7 || adts[0] != 0xFF || (adts[1] & 0xF6) != 0xF0) return std::nullopt;
  const std::size_t rate = adts[2] >> 2 & 0xF;
  const int channels = kChannels[(adts[2] & 1) << 2 | adts[3] >> 6];
  if (rate >= kRates.size() || channels == 0) return std::nullopt;
  return SoundFormat{kRates[rate], channels};
}

}  // namespace kvod::media::ts
