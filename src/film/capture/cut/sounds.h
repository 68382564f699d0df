#pragma once

#include "film/capture/cut/layout.h"
#include "film/capture/cut/sound_reel.h"
#include "film/ingest/plan/recipe.h"

namespace kvod::capture {

// A block's last frame of AAC overlaps so much of the sound after it.
inline constexpr Seconds kSoundLookahead =
    3.0 * media::ts::SoundFormat::kAacSamples / SoundReel::kRate;

// Adds one track to the sound of each of the block's frames. AAC's frames lie on one grid from the
// title's start, so the sound of blocks from two recorders joins up, and never drifts.
void encode_sound(const SoundReel& reel, const ingest::Recipe::Sound& track, const Cadence& cadence,
                  BlockIndex block, const Layout& layout,
                  std::vector<std::vector<media::ts::Sound>>& sounds);

}  // namespace kvod::capture
