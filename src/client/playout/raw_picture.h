#pragma once

#include "film/media/ts/libav.h"

namespace kvod::playout {

// An H.264 key frame that holds the 8-bit 4:2:0 samples of `frame` uncompressed (I_PCM), which
// every decoder must reproduce exactly. Successive pictures need successive numbers.
Bytes to_raw_picture(const AVFrame& frame, AVRational frame_rate, std::int64_t number);

}  // namespace kvod::playout
