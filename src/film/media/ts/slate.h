#pragma once

#include "base/core/tracks.h"
#include "film/media/ts/libav.h"

namespace kvod::media::ts {

// A picture in 4:2:0 that reads "FILM MISSING", with the depth and range of `like`.
// Its sides are even.
av::Owned<AVFrame> draw_slate(int width, int height, const VideoTraits& like = {});

}  // namespace kvod::media::ts
