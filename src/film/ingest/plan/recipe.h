#pragma once

#include "base/core/title.h"
#include "film/ingest/plan/film.h"
#include "film/ingest/plan/fit.h"

namespace kvod::ingest {

// In seconds of the video's rate. No frame can be larger than the encoder's buffer, so at that rate
// every key frame fits the scan track as it is.
inline constexpr Seconds kEncoderBuffer = 0.22;
static_assert(kEncoderBuffer < kLargestScanPicture);

// One way to turn a film into an asset, which is checked against it afterwards.
struct Recipe {
  struct Encoding {
    double kbps = 0;
    double buffer_kbit = 0;
  };
  struct Sound {
    std::size_t track = 0;  // of the film
    bool copied = false;
    AudioCodec codec = AudioCodec::kAac;
    int channels = 0;
    int kbps = 0;
  };

  Timeline timeline;
  PictureFormat format;
  std::optional<Encoding> encoding;  // empty if the pictures are kept as they are
  Seconds decoded_early = 0;         // for the sake of B-frames
  std::vector<Sound> sound;          // for each of the film's tracks, and then their twins
  VideoCodec codec = VideoCodec::kH264;
  double most_kbps = 0;  // that the asset may take

  VideoTraits video() const {
    return {codec, format.width, format.height, format.is_deep(), format.range()};
  }
};

// Throws DoesNotFit if the survey already shows that the pictures cannot be kept as they are.
Recipe copying(const Film& film, const Limits& limits);

// Aims at `share` of what the limits leave for pictures. Throws Error if that is too little.
Recipe transcoding(const Film& film, const Limits& limits, double share);

// The same blocks, times and sound as `main` has, with pictures in H.264 that fit a screen of 16:9
// and so many lines. It takes `kbps` in all, or more if that leaves the pictures under half of it.
Recipe rendition_of(const Recipe& main, const Film& film, const Limits& limits, int lines,
                    double kbps, double share);

// The steps of a transcoding, which a live feed takes too. The first sets the rate of all that is
// encoded.
void share_out_sound(std::vector<Recipe::Sound>& sound, double stream_kbps);
Recipe::Encoding encoding_within(const Cadence& cadence, const std::vector<Recipe::Sound>& sound,
                                 double stream_kbps, double share);
PictureFormat encoded_format(const PictureFormat& from, double kbps, double fps,
                             VideoCodec codec = VideoCodec::kH264);

}  // namespace kvod::ingest
