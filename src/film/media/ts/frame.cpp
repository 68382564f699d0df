#include "film/media/ts/frame.h"

#include <algorithm>

#include "film/media/frames.h"
#include "film/media/ts/demuxer.h"
#include "film/media/ts/muxer.h"
#include "film/media/ts/nal.h"
#include "film/media/ts/packet.h"

namespace kvod::media::ts {
namespace {

std::optional<SoundFormat> read_adts_header(ByteView adts) {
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

// ATSC A/52, 5.3.1, 5.3.2 and E2.2.2. Channels beyond 5.1 lie in a further part of the frame.
std::optional<SoundFormat> read_dolby_header(ByteView frame) {
  constexpr std::array kRates{48000, 44100, 32000};
  constexpr std::array kMainChannels{2, 1, 2, 3, 3, 4, 4, 5};
  if (frame.size() < 7 || frame[0] != 0x0B || frame[1] != 0x77) return std::nullopt;
  const std::size_t rate = frame[4] >> 6;
  if (rate >= kRates.size()) return std::nullopt;
  if (const int version = frame[5] >> 3; version > 10) {
    return SoundFormat{kRates[rate], kMainChannels[frame[4] >> 1 & 7] + (frame[4] & 1),
                       AudioCodec::kEac3};
  }
  const int mode = frame[6] >> 5;
  const bool three_in_front = (mode & 1) != 0 && mode != 1;
  const int mixing_bits = (three_in_front ? 2 : 0) + (mode >= 4 || mode == 2 ? 2 : 0);
  return SoundFormat{kRates[rate], kMainChannels[mode] + (frame[6] >> (4 - mixing_bits) & 1),
                     AudioCodec::kAc3};
}

enum class NalKind : std::uint8_t { kSlice, kIdrSlice, kSps, kPps, kOther };

NalKind h264_kind_of(ByteView nal) {
  const int type = nal[0] & 0x1F;
  if (type == 1 || type == 5) return type == 5 ? NalKind::kIdrSlice : NalKind::kSlice;
  return type == 7 ? NalKind::kSps : type == 8 ? NalKind::kPps : NalKind::kOther;
}

// A clean random access picture does not count: it goes on numbering from the pictures before it,
// which after a jump are others.
NalKind hevc_kind_of(ByteView nal) {
  const HevcNal type = hevc_type_of(nal);
  if (type >= HevcNal::kBrokenLink && type <= HevcNal::kIdr) return NalKind::kIdrSlice;
  if (type < HevcNal::kVps) return NalKind::kSlice;
  return type == HevcNal::kSps   ? NalKind::kSps
         : type == HevcNal::kPps ? NalKind::kPps
                                 : NalKind::kOther;
}

}  // namespace

std::vector<Frame> unwrap_block(ByteView plaintext) {
  const std::optional<Frames> table = Frames::parse(plaintext);
  if (!table) return {};
  const ByteView rest = plaintext.subspan(Frames::table_bytes(table->size()));
  if (rest.empty() || rest.size() % kPacketBytes != 0 || rest[0] != kSyncByte) return {};

  std::vector<Unit> pictures;
  std::vector<Unit> sounds;
  for (Unit& unit : read_units(rest)) {
    (unit.audio_track ? sounds : pictures).push_back(std::move(unit));
  }
  if (pictures.size() != table->size()) return {};

  std::vector<Ticks> times(pictures.size());
  std::ranges::transform(pictures, times.begin(), &Unit::pts);
  std::ranges::sort(times);
  if (std::ranges::adjacent_find(times) != times.end()) return {};
  const Ticks decoded_early = pictures[0].pts - pictures[0].dts;
  if (decoded_early < 0 || decoded_early > Muxer::kEarliestDecoding) return {};
  std::vector<Frame> frames;
  for (Unit& picture : pictures) {
    const std::size_t place = std::ranges::lower_bound(times, picture.pts) - times.begin();
    frames.push_back({std::move(picture.bytes), {}, place, decoded_early});
  }
  for (Unit& sound : sounds) {
    const auto frame = std::upper_bound(times.begin() + 1, times.end(), sound.pts) - 1;
    frames[frame - times.begin()].sounds.push_back(
        {*sound.audio_track, sound.pts - *frame, std::move(sound.bytes)});
  }
  return frames;
}

PictureTraits traits_of(ByteView picture, VideoCodec codec) {
  PictureTraits traits;
  for (ByteView nal = next_nal(picture); !nal.empty(); nal = next_nal(nal)) {
    const NalKind kind = codec == VideoCodec::kHevc ? hevc_kind_of(nal) : h264_kind_of(nal);
    traits.idr = kind == NalKind::kIdrSlice;
    traits.sps |= kind == NalKind::kSps;
    traits.pps |= kind == NalKind::kPps;
    if (traits.idr || kind == NalKind::kSlice) break;
  }
  return traits;
}

std::optional<SoundFormat> SoundFormat::of(ByteView frame) {
  const std::optional<SoundFormat> aac = read_adts_header(frame);
  return aac ? aac : read_dolby_header(frame);
}

}  // namespace kvod::media::ts
