#pragma once

#include "film/media/ts/libav.h"
#include "film/media/ts/light_levels.h"

// What a picture's metadata, or else its container's, says of its brightness.
namespace kvod::ingest {

// The brightest that the film gets, or 0.
double peak_nits_of(const AVStream& stream, const AVFrame& frame);

media::ts::LightLevels light_levels_of(const AVStream& stream, const AVFrame& frame);

}  // namespace kvod::ingest
