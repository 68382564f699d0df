#pragma once

#include "film/ingest/plan/tracks.h"

namespace kvod::ingest {

// Makes the film's audio tracks out of the channels of the master's, in the master's order or as
// `chosen`. Throws Error if nothing says what some channels are for, or if a choice is impossible.
std::vector<SoundTrack> arrange_channels(const std::vector<Track>& tracks,
                                         const std::vector<Choices::Sound>& chosen,
                                         Changes& changes);

}  // namespace kvod::ingest
