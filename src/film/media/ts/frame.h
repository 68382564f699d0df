#pragma once

#include <optional>

#include "base/core/bytes.h"
#include "base/core/title.h"

// A real film's frames are H.264 or HEVC, with AAC, AC-3 or E-AC-3, in MPEG-TS. These are the same
// frames, unwrapped.
namespace kvod::media::ts {

using Ticks = std::int64_t;
inline constexpr Ticks kTicksPerSecond = 90'000;

inline Ticks to_ticks(Seconds seconds) { return std::llround(seconds * kTicksPerSecond); }

// One frame of one audio stream.
struct Sound {
  std::size_t track = 0;  // see Title::aac_stream
  Ticks offset = 0;       // from the start of its Frame
  Bytes bytes;            // AAC is in ADTS
};

// The sound that begins in one frame's time, and the picture that is decoded next. With B-frames,
// that need not be the one that is shown then.
struct Frame {
  Bytes picture;  // an access unit in Annex B; a key frame has its parameter sets
  std::vector<Sound> sounds;
  std::size_t shown_as = 0;  // the picture's place in its block, in the order of showing
  Ticks decoded_early = 0;   // before the frame's time; the same throughout a film
};

// Every frame of a play or scan block. Empty if it is not real video, as in a generated film.
std::vector<Frame> unwrap_block(ByteView plaintext);

// What an access unit holds.
struct PictureTraits {
  bool idr = false;  // or in HEVC a broken link, which also begins afresh
  bool sps = false;
  bool pps = false;

  bool stands_alone() const { return idr && sps && pps; }
};
PictureTraits traits_of(ByteView picture, VideoCodec codec = VideoCodec::kH264);

struct SoundFormat {
  static constexpr int kAacSamples = 1024;
  static constexpr int kDolbySamples = 1536;  // E-AC-3 with shorter frames is not kept

  int sample_rate = 48'000;
  int channels = 2;
  AudioCodec codec = AudioCodec::kAac;

  // Empty unless the frame begins with a header that names all three.
  static std::optional<SoundFormat> of(ByteView frame);
  int samples() const { return codec == AudioCodec::kAac ? kAacSamples : kDolbySamples; }
  Seconds duration() const { return static_cast<Seconds>(samples()) / sample_rate; }
  bool operator==(const SoundFormat&) const = default;
};

}  // namespace kvod::media::ts
