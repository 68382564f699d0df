#pragma once

#include "film/capture/cut/layout.h"
#include "film/capture/feed/reader.h"

namespace kvod::capture {

struct Picture {
  Stamp stamp;
  av::Owned<AVFrame> frame;
  std::shared_ptr<const AVPacket> coded;
  std::int64_t number = 0;  // of that packet, in the order of decoding
  AVCodecID codec = AV_CODEC_ID_NONE;
  std::shared_ptr<const Lineup> lineup;
};

}  // namespace kvod::capture
