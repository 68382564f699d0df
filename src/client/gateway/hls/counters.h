#pragma once

#include "base/core/bytes.h"

namespace kvod::gateway::hls {

// Each block of a live edition was wrapped by itself, so its continuity counters begin at 0. This
// spreads each stream's bytes over a multiple of 16 packets, and a player then sees no break.
Bytes round_off_counters(ByteView packets);

}  // namespace kvod::gateway::hls
