#pragma once

#include <optional>

#include "base/core/bytes.h"
#include "base/core/title.h"

// A real film's frames are H.264 and AAC in MPEG-TS. These are the same frames, unwrapped.
namespace kvod::media::ts {

using Ticks = std::int64_t;
inline constexpr Ticks kTicksPerSecond = 90'000;

inline Ticks to_ticks(Seconds seconds) { return std::llround(seconds * kTicksPerSecond); }

// 1,024 samples of one audio track.
struct Sound {
  std::size_t track = 0;
  Ticks offset = 0;  // from the frame's picture
  Bytes adts;
};

// One picture, and the sound that begins while it is shown.
struct Frame {
  Bytes picture;  // an access unit in Annex B; a key frame has its SPS and PPS
  std::vector<Sound> sounds;
};

// Every frame of a play or scan block. Empty if it is not real video, as in a generated film.
std::vector<Frame> unwrap_block(ByteView plaintext);

// What an access unit holds.
struct PictureTraits {
  bool idr = false;
  bool sps = false;
  bool pps = false;

  bool stands_alone() const { return idr && sps && pps; }
};
PictureTraits traits_of(ByteView picture);

struct SoundFormat {
  static constexpr int kSamples = 1024;

  int sample_rate = 48'000;
  int channels = 2;

  // Empty unless `adts` begins with a header that names both.
  static std::optional<SoundFormat> of(ByteView adts);
  Seconds duration() const { return static_cast<Seconds>(kSamples) / sample_rate; }
  bool operator==(const SoundFormat&) const = default;
};

}  // namespace kvod::media::ts
