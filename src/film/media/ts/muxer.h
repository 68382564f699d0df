#pragma once

#include "film/media/ts/frame.h"
#include "film/media/ts/libav.h"

namespace kvod::media::ts {

// Wraps pictures and sound in MPEG-TS, holding nothing back, so that the stream can be cut after
// any of them. The tables are repeated before every key frame.
class Muxer {
 public:
  // Added to every timestamp, which leaves the clock reference room to run ahead of them.
  static constexpr Ticks kDelay = kTicksPerSecond / 5;

  explicit Muxer(std::span<const std::string> audio_languages);
  Muxer(const Muxer&) = delete;

  // Times must rise within the pictures and within each track.
  void write_picture(Ticks time, ByteView picture);
  void write_sound(std::size_t track, Ticks time, ByteView adts);

  // What has been written since the last call.
  Bytes take() { return std::exchange(written_, {}); }

 private:
  void write(int stream, Ticks time, ByteView bytes, bool key);

  Bytes written_;
  av::Owned<AVIOContext> io_;
  av::Owned<AVFormatContext> format_;
};

}  // namespace kvod::media::ts
