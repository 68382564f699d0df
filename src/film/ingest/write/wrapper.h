#pragma once

#include "film/media/ts/muxer.h"

namespace kvod::ingest {

// Wraps a film's frames in MPEG-TS, from its first on. Sound of any other stream is left out.
class Wrapper {
 public:
  struct Wrapped {
    Bytes bytes;
    std::size_t picture_bytes = 0;  // with which they begin, tables included
  };

  Wrapper(const Cadence& cadence, std::span<const media::ts::AudioStream> audio)
      : cadence_(cadence), last_sound_(audio.size(), -1), muxer_(audio) {}

  Wrapped wrap(const media::ts::Frame& frame);
  FrameIndex frames() const { return frames_; }  // so far

 private:
  Cadence cadence_;
  FrameIndex frames_ = 0;
  std::vector<media::ts::Ticks> last_sound_;  // of each stream
  media::ts::Muxer muxer_;
};

}  // namespace kvod::ingest
