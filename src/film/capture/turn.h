#pragma once

#include "base/core/timeline.h"

namespace kvod::capture {

// When a recorder proposes its chunk for a block. Recorders never hear of each other: the one that
// wrote the last block goes first, and one that lacks some of the feed goes last. So a recorder
// that dies, or loses its feed, costs a wait that a box's lead covers, and no frame.
struct Turn {
  // After a block's end, for the last of its pictures and sound.
  static constexpr Seconds kPatience = 1;
  static constexpr Seconds kStandbyWaits = 0.5;
  // Longer than a standby that has the whole block needs, to wait and then to encode it.
  static constexpr Seconds kFlawedWaits = 0.9;
  static constexpr Seconds kEarliestFlawed = 1.4;  // after the block's end

  bool wrote_the_last = false;
  bool last_was_flawed = false;
  bool is_flawed = false;

  // Both times are from the block's end. A feed that stays bad is not kept waiting at each block.
  Seconds comes_at(Seconds ready_at) const {
    const Seconds clean = ready_at + (wrote_the_last ? 0 : kStandbyWaits);
    if (!is_flawed) return clean;
    const bool goes_on = wrote_the_last && last_was_flawed;
    return std::max(clean + (goes_on ? 0 : kFlawedWaits), kEarliestFlawed);
  }
};

}  // namespace kvod::capture
