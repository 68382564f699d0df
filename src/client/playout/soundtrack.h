#pragma once

#include "film/media/ts/muxer.h"

namespace kvod::playout {

// The one audio track of the output: unbroken, and never more than a part of one audio frame from
// where the pictures want it, however many splices there have been.
class Soundtrack {
 public:
  Soundtrack(media::ts::Muxer& muxer, AudioCodec codec, Seconds start)
      : muxer_(muxer), end_(start), format_{.codec = codec} {}

  AudioCodec codec() const { return format_.codec; }

  // Drops the frame if its time is already filled.
  void add(Seconds time, ByteView frame);
  void fill_with_silence(Seconds until);

 private:
  void write(ByteView frame);

  media::ts::Muxer& muxer_;
  Seconds end_;
  media::ts::SoundFormat format_;
};

}  // namespace kvod::playout
