#pragma once

#include "film/media/ts/muxer.h"

namespace kvod::ingest {

// Wraps a film's frames in MPEG-TS, from the frame `first` on. Sound of any other stream is left
// out.
class Wrapper {
 public:
  struct Wrapped {
    Bytes bytes;
    std::size_t picture_bytes = 0;  // with which they begin, tables included
  };

  Wrapper(const Cadence& cadence, std::span<const media::ts::AudioStream> audio,
          FrameIndex first = 0, VideoCodec video = VideoCodec::kH264)
      : cadence_(cadence), frames_(first), last_sound_(audio.size(), -1), muxer_(audio, video) {}

  Wrapped wrap(const media::ts::Frame& frame);
  FrameIndex frames() const { return frames_; }  // so far, with those before the first

 private:
  Cadence cadence_;
  FrameIndex frames_;
  std::vector<media::ts::Ticks> last_sound_;  // of each stream
  media::ts::Muxer muxer_;
};

}  // namespace kvod::ingest
