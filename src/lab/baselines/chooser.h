#pragma once

#include <map>
#include <span>

#include "base/core/blocks.h"
#include "lab/baselines/demand.h"

namespace kvod::lab {

// What a scan takes if it has a track of its own, as kvod's does: the key frames are this part of
// the film, and it shows two of them in a block's time.
inline constexpr double kScanTrackPart = 5.0 / 16;
inline constexpr double kScanTrackStreams = 2 * kScanTrackPart;

// Chooses what a cache keeps for good, by what may be expected of the measured period: the true
// popularity of each title, and how much each audience plays of each minute of its films. Choosing
// by what one node's viewers happen to play would credit the cache with second sight.
class Chooser {
 public:
  using Audiences = std::vector<std::size_t>;
  struct Piece {
    static constexpr BlockIndex kScanTrack = -1;

    double worth = 0;
    std::uint32_t title = 0;
    BlockIndex index = 0;
  };
  // By title.
  struct Contents {
    std::vector<BlockSet> pieces;
    std::vector<bool> scan_tracks;
  };

  Chooser(const Audience& audience, const Demand& demand);

  Seconds piece() const { return piece_; }
  // Nodes that have the same audiences choose alike.
  std::map<Audiences, std::vector<std::uint32_t>> nodes_by_audiences() const;
  // For such a node, the best first.
  std::vector<Piece> rank(const Audiences& groups, bool with_scan_tracks) const;
  Contents choose(std::span<const Piece> ranking, Seconds memory) const;

 private:
  Seconds length_of(std::uint32_t title) const;
  Seconds length_of(std::uint32_t title, BlockIndex index) const;
  BlockIndex pieces_of(std::uint32_t title) const;
  std::vector<double> profile_of(std::size_t group, const Demand& demand) const;

  const Audience& audience_;
  Seconds piece_;
  std::vector<std::vector<double>> profiles_;  // by audience
  std::vector<Seconds> scanning_;              // likewise, in the measured period
};

}  // namespace kvod::lab
