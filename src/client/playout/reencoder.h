#pragma once

#include "client/playout/playout.h"
#include "film/media/ts/libav.h"

namespace kvod::playout {

// Gives the later pictures of one group a key frame of their own. Each picture comes back at once.
class Reencoder {
 public:
  Reencoder(const Timeline& timeline, Splice splice);

  // Both take the group's pictures in order: first those that must not be seen, then the rest.
  void skip(ByteView picture);
  Bytes convert(ByteView picture);

 private:
  media::av::Owned<AVFrame> decode(ByteView picture);
  void open_encoder(const AVFrame& first);

  AVRational frame_rate_;
  Splice splice_;
  media::av::Owned<AVCodecContext> decoder_;
  media::av::Owned<AVCodecContext> encoder_;
  std::int64_t converted_ = 0;
};

}  // namespace kvod::playout
