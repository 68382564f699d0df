#pragma once

#include "base/core/timeline.h"
#include "film/recording/recording.pb.h"

namespace kvod::capture {

// How much of a block a recorder has heard.
enum class Heard : std::uint8_t { kNothing, kPart, kAll };

inline Heard heard_of(const recording::Cursor& cursor) {
  if (cursor.blank()) return Heard::kNothing;
  return cursor.flawed() ? Heard::kPart : Heard::kAll;
}

// When a recorder proposes its chunk for a block. Recorders never hear of each other: the one that
// has heard more of the block goes first, and of two alike, the one that wrote the last block. So a
// recorder that dies, or loses its feed, costs a wait that a box's lead covers, and no frame.
struct Turn {
  // After a block's end, for the last of its pictures, and for sound that is still coming.
  static constexpr Seconds kPatience = 1;
  static constexpr Seconds kPatienceForSound = 2;
  static constexpr Seconds kStandbyWaits = 0.5;
  // Longer than a standby that has heard more needs, to wait and then to encode the block.
  static constexpr Seconds kYields = 0.9;
  // After the block's end, for each value of Heard.
  static constexpr std::array<Seconds, 3> kEarliest{1.9, 1.4, 0};

  bool wrote_the_last = false;
  Heard last = Heard::kAll;  // by the writer of the last block
  Heard own = Heard::kAll;

  // Both times are from the block's end. A feed that stays bad is not kept waiting at each block.
  Seconds comes_at(Seconds ready_at) const {
    const Seconds earliest = kEarliest.at(raw(own));
    if (own > last) return std::max(ready_at, earliest);
    const Seconds yielded =
        std::max(ready_at, kEarliest.at(raw(last))) + kYields * (raw(last) - raw(own));
    return std::max(yielded, earliest) + (wrote_the_last ? 0 : kStandbyWaits);
  }
};

}  // namespace kvod::capture
