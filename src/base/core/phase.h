#pragma once

#include <compare>
#include <limits>

#include "base/core/blocks.h"
#include "base/core/title.h"

namespace kvod {

// A film position less the local clock. It stays the same while something moves at normal speed,
// and the greater phase is further ahead.
class Phase {
 public:
  constexpr Phase() = default;
  constexpr explicit Phase(Seconds offset) : offset_(offset) {}
  // Of what passes `position` at `now`.
  static constexpr Phase passing(Seconds position, Time now) {
    return Phase(position - to_seconds(now));
  }
  // Behind every other, so that nothing ever falls due; and ahead, so that everything has.
  static constexpr Phase never() { return Phase(-kInfinity); }
  static constexpr Phase already() { return Phase(kInfinity); }

  constexpr Seconds offset() const { return offset_; }
  constexpr Seconds position_at(Time now) const { return to_seconds(now) + offset_; }
  constexpr Time reaches(Seconds position) const { return to_time(position - offset_); }

  constexpr auto operator<=>(const Phase&) const = default;
  constexpr Phase operator+(Seconds ahead) const { return Phase(offset_ + ahead); }
  constexpr Phase operator-(Seconds behind) const { return Phase(offset_ - behind); }
  constexpr Seconds operator-(Phase other) const { return offset_ - other.offset_; }

 private:
  static constexpr Seconds kInfinity = std::numeric_limits<Seconds>::infinity();

  Seconds offset_ = -kInfinity;
};

// A block falls due when the phase reaches its start.
inline Time due_at(const Cadence& cadence, Phase phase, BlockIndex block) {
  return phase.reaches(cadence.start_of(block));
}

// The first block that is not yet due, or the film's number of blocks. It may count a block as due
// a microsecond early, but never late.
inline BlockIndex due_until(const Timeline& timeline, Phase phase, Time now) {
  const double passed = std::floor((phase.position_at(now) + 1e-6) / timeline.block_length()) + 1;
  return static_cast<BlockIndex>(std::clamp<double>(passed, 0, timeline.blocks()));
}

}  // namespace kvod
