#pragma once

#include <optional>

#include "base/core/phase.h"
#include "protocol/wire/network.h"
#include "service/sharing/streams.h"

namespace kvod::transport {

// What a stream plays.
struct Course {
  StreamId stream{};
  TitleId title{};
  Track track = Track::kPlay;
  Cadence cadence;
  Rate rate;
  Phase phase;
  wire::Purpose purpose = wire::Purpose::kService;

  wire::BlockName name_of(BlockIndex block) const { return {title, track, block}; }
  Time due_at(BlockIndex block) const { return kvod::due_at(cadence, phase, block); }
  // Where the picture is not known, it is taken to be as near as it may be.
  Time shown_at(BlockIndex block, std::optional<Phase> picture = {}) const {
    if (phase == Phase::already()) return kNever;
    return kvod::due_at(cadence, picture.value_or(phase - sharing::kLead), block);
  }
  // The first block that the picture has not begun.
  BlockIndex unshown(Time now, Phase picture) const {
    const double begun = std::floor((picture.position_at(now) + 1e-6) / cadence.block_length()) + 1;
    return static_cast<BlockIndex>(std::clamp<double>(begun, 0, kLastBlock));
  }
  // No picture stalls for so long, so it has gone on in a gap.
  bool is_too_late(Time now, BlockIndex block, std::optional<Phase> picture) const {
    constexpr Duration kLongestStall = std::chrono::milliseconds(2500);
    // A stream that runs behind the picture is for the next one.
    return picture && phase > *picture && shown_at(block, picture) < now - kLongestStall;
  }
};

}  // namespace kvod::transport
