#pragma once

#include "base/core/protection.h"
#include "film/media/ts/libav.h"

// Fragmented MP4 with one track in each file, as CMAF (ISO/IEC 23000-19) has it.
namespace kvod::media::mp4 {

struct Track {
  bool is_picture() const { return avcodec_get_type(codec) == AVMEDIA_TYPE_VIDEO; }

  AVCodecID codec = AV_CODEC_ID_H264;
  int timescale = 0;                // ticks a second, which for sound is its sample rate
  const ContentKey* key = nullptr;  // null if it is clear
  Protection::Scheme scheme{};
};

// What a header says of a track, beside what one of its frames shows.
struct Format {
  int width = 0;
  int height = 0;
  AVRational pixel_aspect{0, 1};
  int channels = 0;
};

struct Sample {
  ByteView bytes;  // as in MPEG-TS: a picture in Annex B, or AAC in ADTS
  std::uint32_t duration = 0;
  std::int32_t shown_later = 0;  // than it is decoded
  bool is_key = true;
};

// The initialization segment. `frame` is any key frame of the track. These two throw Error.
Bytes write_header(const Track& track, const Format& format, ByteView frame);
// Numbers must rise through a track. The first sample is decoded at `start`, and is a key frame.
Bytes write_fragment(const Track& track, std::uint32_t number, std::int64_t start,
                     std::span<const Sample> samples);

// The header of W3C's common system, which only names the keys.
std::string common_pssh(std::span<const ContentKey> keys);

}  // namespace kvod::media::mp4
