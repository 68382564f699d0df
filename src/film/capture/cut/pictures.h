#pragma once

#include "film/capture/cut/picture_reel.h"
#include "film/ingest/plan/recipe.h"

// One block's pictures, in the order of decoding. `shown` has one for each frame, or null.
namespace kvod::capture {

// Throws DoesNotFit unless they are a whole, closed group of the recording's format.
std::vector<media::ts::Frame> keep_pictures(std::span<const Picture* const> shown,
                                            const ingest::Recipe& recipe);

// A frame with no picture repeats a neighbor's, and a block with none is the slate. Throws Error.
std::vector<media::ts::Frame> encode_pictures(std::span<const Picture* const> shown,
                                              const ingest::Recipe& recipe);

}  // namespace kvod::capture
