#pragma once

#include "film/ingest/plan/tracks.h"

namespace kvod::ingest {

// The constant rate that best keeps a picture's motion, by its timestamps rather than its header.
// Each field of an interlaced frame counts as a picture.
AVRational natural_rate(const Track& picture);

// A whole multiple or fraction of `rate` that an asset can have, so that motion stays even.
AVRational usable_rate(AVRational rate);

}  // namespace kvod::ingest
