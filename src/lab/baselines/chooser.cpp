#include "lab/baselines/chooser.h"

#include <algorithm>
#include <cmath>

#include "lab/report/series.h"

namespace kvod::lab {

Chooser::Chooser(const Audience& audience, const Demand& demand)
    : audience_(audience), scanning_(audience.scenario().audiences.size()) {
  constexpr double kMostPieces = 2e6;  // of the whole catalog
  Seconds catalog = 0;
  for (const Title& title : audience.catalog()) catalog += title.timeline.length();
  piece_ = std::max(1.0, catalog / kMostPieces);
  for (std::size_t group = 0; group < scanning_.size(); ++group) {
    profiles_.push_back(profile_of(group, demand));
  }
  for (const Play& scan : demand.scans) {
    const Seconds from = std::max(scan.from, audience.scenario().measure_from);
    scanning_[scan.audience] += std::max(0.0, scan.until - from);
  }
}

std::map<Chooser::Audiences, std::vector<std::uint32_t>> Chooser::nodes_by_audiences() const {
  const Scenario& scenario = audience_.scenario();
  std::map<Audiences, std::vector<std::uint32_t>> nodes;
  for (int node = 0; node < scenario.cluster.access_nodes; ++node) {
    Audiences groups;
    for (std::size_t group = 0; group < scenario.audiences.size(); ++group) {
      if (std::ranges::count(scenario.audiences[group].nodes, node) > 0) groups.push_back(group);
    }
    nodes[groups].push_back(node);
  }
  return nodes;
}

std::vector<Chooser::Piece> Chooser::rank(const Audiences& groups, bool with_scan_tracks) const {
  std::vector<Piece> pieces;
  for (std::uint32_t title = 0; title < audience_.catalog().size(); ++title) {
    const BlockIndex first = with_scan_tracks ? Piece::kScanTrack : 0;
    for (BlockIndex index = first; index < pieces_of(title); ++index) {
      double worth = 0;
      for (const std::size_t group : groups) {
        const auto nodes = audience_.scenario().audiences[group].nodes.size();
        const double reads = index == Piece::kScanTrack
                                 ? kScanTrackStreams * scanning_[group] / length_of(title, index)
                                 : profiles_[group][index] * piece_;
        worth += audience_.share(group, title) * reads / nodes;
      }
      pieces.push_back({worth, title, index});
    }
  }
  std::ranges::sort(pieces, {}, [](const Piece& piece) {
    return std::tuple(-piece.worth, piece.title, piece.index);
  });
  return pieces;
}

Chooser::Contents Chooser::choose(std::span<const Piece> ranking, Seconds memory) const {
  const std::size_t titles = audience_.catalog().size();
  Contents contents{std::vector<BlockSet>(titles), std::vector<bool>(titles)};
  for (const auto& [worth, title, index] : ranking) {
    memory -= length_of(title, index) * to_streams(audience_.catalog()[title].rate);
    if (memory < 0) break;
    if (index == Piece::kScanTrack) {
      contents.scan_tracks[title] = true;
    } else {
      contents.pieces[title].insert(index);
    }
  }
  return contents;
}

Seconds Chooser::length_of(std::uint32_t title) const {
  return audience_.catalog()[title].timeline.length();
}

Seconds Chooser::length_of(std::uint32_t title, BlockIndex index) const {
  if (index == Piece::kScanTrack) return kScanTrackPart * length_of(title);
  return std::min(piece_, length_of(title) - index * piece_);
}

BlockIndex Chooser::pieces_of(std::uint32_t title) const {
  return static_cast<BlockIndex>(std::ceil(length_of(title) / piece_));
}

// How often each piece would be played if the whole audience chose the one title, over its length.
std::vector<double> Chooser::profile_of(std::size_t group, const Demand& demand) const {
  std::vector<double> offered;
  for (std::uint32_t title = 0; title < audience_.catalog().size(); ++title) {
    offered.resize(std::max<std::size_t>(offered.size(), pieces_of(title)));
    for (BlockIndex index = 0; index < pieces_of(title); ++index) {
      offered[index] += audience_.share(group, title) * length_of(title, index);
    }
  }
  Series played;  // by piece, not by second
  for (const Play& play : demand.plays) {
    const Seconds from = std::max(play.from, audience_.scenario().measure_from);
    if (play.audience != group || from >= play.until) continue;
    played.add_level(std::max(0.0, play.phase + from) / piece_, (play.phase + play.until) / piece_);
  }
  played.values.resize(offered.size());
  for (std::size_t index = 0; index < offered.size(); ++index) {
    offered[index] = offered[index] > 0 ? played.values[index] / offered[index] : 0;
  }
  return offered;
}

}  // namespace kvod::lab
