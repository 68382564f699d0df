#pragma once

#include "film/media/ts/frame.h"
#include "film/media/ts/libav.h"

namespace kvod::media::ts {

// One picture, or one frame of sound.
struct Unit {
  std::optional<std::size_t> audio_track;  // empty for a picture
  Ticks pts = 0;
  Ticks dts = 0;
  Bytes bytes;
};

// Reads MPEG-TS whose first stream is the picture, and whose every PES packet is one unit.
class Demuxer {
 public:
  explicit Demuxer(av::Source source);
  Demuxer(const Demuxer&) = delete;

  // Each stream's units come in order. Empty at the end.
  std::optional<Unit> next();

 private:
  av::Source source_;
  av::Owned<AVIOContext> io_;
  av::Owned<AVFormatContext> format_;
};

std::vector<Unit> read_units(ByteView packets);

}  // namespace kvod::media::ts
