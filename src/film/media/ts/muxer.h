#pragma once

#include "film/media/ts/frame.h"
#include "film/media/ts/video_codec.h"

namespace kvod::media::ts {

struct AudioStream {
  std::string language;
  AudioTraits traits;
};

// Those of a title's blocks: its tracks, and then their twins.
std::vector<AudioStream> audio_streams_of(const Title& title);

AVCodecID codec_id_of(AudioCodec codec);

// Wraps pictures and sound in MPEG-TS, holding nothing back, so that the stream can be cut after
// any of them. The tables are repeated before every key frame.
class Muxer {
 public:
  // Added to every timestamp, which leaves the clock reference room to run ahead of them.
  static constexpr Ticks kDelay = kTicksPerSecond / 5;
  // Before a frame's time. Any earlier, and a film's clock reference would begin below zero.
  static constexpr Ticks kEarliestDecoding = kDelay / 2;

  // A player reads the tables again only if their version has changed.
  explicit Muxer(std::span<const AudioStream> audio, VideoCodec video = VideoCodec::kH264,
                 int tables_version = 0);
  Muxer(const Muxer&) = delete;

  // Pictures come in the order of decoding, and each track's sound in order too.
  void write_picture(Ticks shown, Ticks decoded, ByteView picture);
  void write_picture(Ticks time, ByteView picture) { write_picture(time, time, picture); }
  void write_sound(std::size_t track, Ticks time, ByteView frame);

  // What has been written since the last call.
  Bytes take() { return std::exchange(written_, {}); }

 private:
  void write(int stream, Ticks pts, Ticks dts, ByteView bytes, bool key);

  VideoCodec video_;
  Bytes written_;
  av::Owned<AVIOContext> io_;
  av::Owned<AVFormatContext> format_;
};

}  // namespace kvod::media::ts
