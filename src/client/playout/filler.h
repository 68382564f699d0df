#pragma once

#include "film/media/ts/frame.h"

// What a player is given where the film has nothing. Each is encoded once, and lasts for good.
// Safe to use from any thread.
namespace kvod::playout {

// Throws Error if FFmpeg cannot encode that format.
ByteView silent_frame(media::ts::SoundFormat format);

// What a decoder must be set up afresh for, if it changes between two pictures.
struct PictureShape {
  int width = 640;
  int height = 360;
  std::pair<int, int> pixel_aspect{0, 1};  // not stated

  // That of a key frame, or the default if it cannot be decoded.
  static PictureShape of(ByteView key_frame, VideoCodec codec = VideoCodec::kH264);
  auto operator<=>(const PictureShape&) const = default;
};

// A key frame that reads "FILM MISSING", in the codec, depth and range of `like`. Successive
// pictures need successive numbers.
ByteView slate_picture(std::int64_t number, const VideoTraits& like = {},
                       const PictureShape& shape = {});

}  // namespace kvod::playout
