#pragma once

#include "film/media/ts/libav.h"

namespace kvod::media::ts {

// A picture in 8-bit 4:2:0 that reads "FILM MISSING". Its sides are even.
av::Owned<AVFrame> draw_slate(int width, int height);

}  // namespace kvod::media::ts
