#pragma once

#include "base/core/title.h"
#include "film/media/ts/libav.h"

namespace kvod::playout {

// Makes each of the later pictures of one group a key frame. Each picture comes back at once.
class Reencoder {
 public:
  explicit Reencoder(const Timeline& timeline);

  // Both take the group's pictures in order: first those that must not be seen, then the rest.
  void skip(ByteView picture);
  Bytes convert(ByteView picture);

 private:
  media::av::Owned<AVFrame> decode(ByteView picture);

  AVRational frame_rate_;
  media::av::Owned<AVCodecContext> decoder_;
  std::int64_t converted_ = 0;
};

}  // namespace kvod::playout
