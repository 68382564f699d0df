#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/core/ids.h"
#include "base/core/time.h"

namespace kvod {

// By the store's clock, which all nodes and boxes know. Their own clocks need not agree.
using Date = std::chrono::sys_time<std::chrono::milliseconds>;

inline Date to_date(Seconds since_1970) {
  return Date(std::chrono::milliseconds(std::llround(1000 * since_1970)));
}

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
  // A segment of HLS or DASH is about a second. A box has only 2 s in hand, so with longer ones a
  // player would have nothing in reserve.
  BlockIndex blocks_in_segment() const {
    constexpr Seconds kShortestSegment = 0.9;
    return static_cast<BlockIndex>(std::ceil(kShortestSegment / block_length()));
  }
  Seconds start_of(BlockIndex block) const { return time_of(first_frame(block)); }

  bool operator==(const Cadence&) const = default;

 protected:
  static constexpr double kRounding = 1e-6;
};

// The frames that a film has: from `first` up to, but not including, `end`. A programme that is
// being recorded is to end there, and grows at normal speed until then. So its live edge is a
// constant phase, and growth needs no news: see journal/start-over.md.
struct Extent {
  FrameIndex first = 0;
  FrameIndex end = 0;
  std::optional<Date> live_since;  // when frame 0 was on the air
  bool is_planned = false;         // `end` may yet be moved, so nobody who gets there has finished

  // Of two copies of a programme's extent, whether this is the later one. A planned end only moves
  // later, and a recorded one only sooner.
  bool supersedes(const Extent& other) const {
    if (!live_since) return false;
    if (is_planned != other.is_planned) return other.is_planned;
    return is_planned ? end > other.end : end < other.end;
  }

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
           block_length() <= kLongestBlock &&
           abs(extent.live_since.value_or(Date{}) - Date{}) < kEver;
  }

  Seconds length() const { return time_of(extent.end); }
  BlockIndex blocks() const { return block_of(extent.last()) + 1; }

  // A span of film stands for the blocks that start in it: [block_from(a), block_from(b)).
  BlockIndex block_from(Seconds position) const {
    if (position >= length()) return blocks();
    if (position <= 0) return 0;
    return static_cast<BlockIndex>(std::ceil(position / block_length() - kRounding));
  }

  // The position that is on the air. It is infinite for a film that was never live.
  Seconds on_air(Date date) const {
    if (!extent.live_since) return std::numeric_limits<Seconds>::infinity();
    return to_seconds(date - *extent.live_since);
  }
  // The servers are sure to have so many blocks.
  BlockIndex blocks_stored(Date date) const {
    const Seconds stored = on_air(date) - kTimeToStore;
    return stored >= length() ? blocks() : block_of(frame_at(std::max(stored, 0.0)));
  }
  // The furthest position at which a box can play with its whole lead.
  Seconds live_edge(Date date) const {
    return on_air(date) - block_length() - kTimeToStore - kLiveLead;
  }
  bool is_growing(Date date) const { return live_edge(date) < time_of(extent.last()); }
  FrameIndex last_playable(Date date) const {
    return is_growing(date) ? frame_at(std::max(live_edge(date), 0.0)) : extent.last();
  }

  bool operator==(const Timeline&) const = default;

  // From a block's last frame on the air until servers have synced it: for a recorder to read and
  // pack it, and for two disks.
  static constexpr Seconds kTimeToStore = 1.25;
  // A box's lead, and as much as its picture may gain before its node follows it.
  static constexpr Seconds kLiveLead = 2.25;

 private:
  static constexpr std::chrono::years kEver{140};  // a Duration holds twice that
  // Far past any real film, yet block numbers fit 32 bits and its length fits a Duration.
  static constexpr FrameIndex kMostBlocks = 1 << 26;
  static constexpr Seconds kShortestBlock = 0.001;
  static constexpr Seconds kLongestBlock = 60;
};

}  // namespace kvod
