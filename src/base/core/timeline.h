#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/core/ids.h"
#include "base/core/time.h"

namespace kvod {

// How a film's frames map to time and to blocks. A block is one closed group of pictures, and
// every block but the last has the same number of frames, so nobody needs an index to seek.
// A cadence says nothing of the film's length, so anybody may keep a copy.
struct Cadence {
  std::int32_t frames_per_block = 12;
  std::int32_t rate_num = 25;  // frames a second, as a fraction
  std::int32_t rate_den = 1;

  Seconds time_of(FrameIndex frame) const {
    return static_cast<Seconds>(frame) * rate_den / rate_num;
  }
  FrameIndex frame_at(Seconds position) const {
    return static_cast<FrameIndex>(std::floor(position * rate_num / rate_den + kRounding));
  }

  BlockIndex block_of(FrameIndex frame) const {
    return static_cast<BlockIndex>(frame / frames_per_block);
  }
  FrameIndex first_frame(BlockIndex block) const { return FrameIndex{block} * frames_per_block; }
  Seconds block_length() const { return time_of(frames_per_block); }
  // Budgets hold over any second, so a film's rate is measured over this many blocks.
  int blocks_nearest_a_second() const {
    return std::max(1, static_cast<int>(std::lround(1 / block_length())));
  }
  Seconds start_of(BlockIndex block) const { return time_of(first_frame(block)); }

  bool operator==(const Cadence&) const = default;

 protected:
  static constexpr double kRounding = 1e-6;
};

// The frames that a film has: from `first` up to, but not including, `end`.
struct Extent {
  FrameIndex first = 0;
  FrameIndex end = 0;

  bool empty() const { return end <= first; }
  FrameIndex last() const { return end - 1; }
  FrameIndex clamp(FrameIndex frame) const { return std::clamp(frame, first, last()); }

  bool operator==(const Extent&) const = default;
};

// A cadence with an extent, for the questions that need both. Whoever owns a title keeps one.
// The owner's parts refer to that one, or copy only the cadence, so none has a length of its own.
struct Timeline : Cadence {
  Extent extent;

  const Cadence& cadence() const { return *this; }

  // Whatever reads a timeline from outside checks this, for the rest assume it.
  bool is_sound() const {
    return !extent.empty() && frames_per_block > 0 && rate_num > 0 && rate_den > 0 &&
           extent.end / frames_per_block < kMostBlocks && block_length() >= kShortestBlock &&
           block_length() <= kLongestBlock;
  }

  Seconds length() const { return time_of(extent.end); }
  BlockIndex blocks() const { return block_of(extent.last()) + 1; }

  // A span of film stands for the blocks that start in it: [block_from(a), block_from(b)).
  BlockIndex block_from(Seconds position) const {
    if (position >= length()) return blocks();
    if (position <= 0) return 0;
    return static_cast<BlockIndex>(std::ceil(position / block_length() - kRounding));
  }

  bool operator==(const Timeline&) const = default;

 private:
  // Far past any real film, yet block numbers fit 32 bits and its length fits a Duration.
  static constexpr FrameIndex kMostBlocks = 1 << 26;
  static constexpr Seconds kShortestBlock = 0.001;
  static constexpr Seconds kLongestBlock = 60;
};

}  // namespace kvod
