#pragma once

#include <algorithm>
#include <cmath>
#include <string>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/ids.h"
#include "base/core/time.h"

namespace kvod {

// How a film's frames map to time and to blocks. A block is one closed group of pictures, and
// every block but the last has the same number of frames, so nobody needs an index to seek.
struct Timeline {
  FrameIndex frames = 0;
  std::int32_t frames_per_block = 12;
  std::int32_t rate_num = 25;  // frames a second, as a fraction
  std::int32_t rate_den = 1;

  // Whatever reads a timeline from outside checks this, for the rest assume it.
  bool is_sound() const {
    return frames > 0 && frames_per_block > 0 && rate_num > 0 && rate_den > 0 &&
           frames / frames_per_block < kMostBlocks && block_length() >= kShortestBlock &&
           block_length() <= kLongestBlock;
  }

  Seconds time_of(FrameIndex frame) const {
    return static_cast<Seconds>(frame) * rate_den / rate_num;
  }
  FrameIndex frame_at(Seconds position) const {
    return static_cast<FrameIndex>(std::floor(position * rate_num / rate_den + kRounding));
  }
  Seconds length() const { return time_of(frames); }

  BlockIndex blocks() const { return block_of(frames - 1) + 1; }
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

  // A span of film stands for the blocks that start in it: [block_from(a), block_from(b)).
  BlockIndex block_from(Seconds position) const {
    if (position >= length()) return blocks();
    if (position <= 0) return 0;
    return static_cast<BlockIndex>(std::ceil(position / block_length() - kRounding));
  }

  bool operator==(const Timeline&) const = default;

 private:
  static constexpr double kRounding = 1e-6;
  // Far past any real film, yet block numbers fit 32 bits and its length fits a Duration.
  static constexpr FrameIndex kMostBlocks = 1 << 26;
  static constexpr Seconds kShortestBlock = 0.001;
  static constexpr Seconds kLongestBlock = 60;
};

// One entry of the catalog.
struct Title {
  static constexpr std::size_t kUsualCopies = 3;  // and the fewest

  TitleId id{};
  std::string name;
  Timeline timeline;
  Key key{};                              // opens its blocks; only admitted boxes are told it
  std::vector<std::string> audio_tracks;  // the language of each
  bool retired = false;                   // takes no new sessions
  std::size_t copies = kUsualCopies;      // at least; demand may ask for more
  TitleId first_id{};                     // of the first title in this place, if it replaces one
  std::vector<std::string> labels;        // by which a token may name it

  // Positions and bookmarks are stored under this, so that they outlive the asset.
  TitleId viewings_id() const { return first_id == TitleId{} ? id : first_id; }

  bool operator==(const Title&) const = default;
};

}  // namespace kvod
