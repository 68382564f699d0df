#include <algorithm>
#include <cmath>
#include <map>

#include "base/core/blocks.h"
#include "lab/baselines/designs.h"

namespace kvod::lab {
namespace {

constexpr double kMostPieces = 2e6;  // of the whole catalog

// Chooses by what may be expected of the measured period: the true popularity of each title, and
// how much each audience plays of each minute of its films. Choosing by what one node's viewers
// happen to play would credit the cache with second sight.
class Chooser {
 public:
  Chooser(const Audience& audience, const Demand& demand) : audience_(audience) {
    Seconds catalog = 0;
    for (const Title& title : audience.catalog()) catalog += title.timeline.length();
    piece_ = std::max(1.0, catalog / kMostPieces);
    for (std::size_t group = 0; group < audience.scenario().audiences.size(); ++group) {
      profiles_.push_back(profile_of(group, demand));
    }
  }

  Seconds piece() const { return piece_; }

  // The pieces of each title that a node with these audiences should hold.
  std::vector<BlockSet> choose(const std::vector<std::size_t>& groups, Seconds memory) const {
    std::vector<std::tuple<double, std::uint32_t, BlockIndex>> pieces;
    for (std::uint32_t title = 0; title < audience_.catalog().size(); ++title) {
      for (BlockIndex index = 0; index < pieces_of(title); ++index) {
        double worth = 0;
        for (const std::size_t group : groups) {
          const auto nodes = audience_.scenario().audiences[group].nodes.size();
          worth += audience_.share(group, title) * profiles_[group][index] / nodes;
        }
        pieces.emplace_back(-worth, title, index);
      }
    }
    std::ranges::sort(pieces);
    std::vector<BlockSet> held(audience_.catalog().size());
    for (const auto& [worth, title, index] : pieces) {
      memory -= length_of(title, index) * to_streams(audience_.catalog()[title].rate);
      if (memory < 0) break;
      held[title].insert(index);
    }
    return held;
  }

 private:
  Seconds length_of(std::uint32_t title) const {
    return audience_.catalog()[title].timeline.length();
  }
  Seconds length_of(std::uint32_t title, BlockIndex index) const {
    return std::min(piece_, length_of(title) - index * piece_);
  }
  BlockIndex pieces_of(std::uint32_t title) const {
    return static_cast<BlockIndex>(std::ceil(length_of(title) / piece_));
  }

  // How often each piece would be played if the whole audience chose the one title.
  std::vector<double> profile_of(std::size_t group, const Demand& demand) const {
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
      played.add_level(std::max(0.0, play.phase + from) / piece_,
                       (play.phase + play.until) / piece_);
    }
    played.values.resize(offered.size());
    for (std::size_t index = 0; index < offered.size(); ++index) {
      offered[index] = offered[index] > 0 ? played.values[index] / offered[index] : 0;
    }
    return offered;
  }

  const Audience& audience_;
  Seconds piece_;
  std::vector<std::vector<double>> profiles_;  // by audience
};

}  // namespace

Series fixed_cache(const Audience& audience, const Demand& demand, Seconds memory) {
  const Scenario& scenario = audience.scenario();
  std::map<std::vector<std::size_t>, std::vector<std::uint32_t>> nodes_by_audiences;
  for (int node = 0; node < scenario.cluster.access_nodes; ++node) {
    std::vector<std::size_t> groups;
    for (std::size_t group = 0; group < scenario.audiences.size(); ++group) {
      if (std::ranges::count(scenario.audiences[group].nodes, node) > 0) groups.push_back(group);
    }
    nodes_by_audiences[groups].push_back(node);
  }

  const Chooser chooser(audience, demand);
  Series misses{{0}};  // none is a figure too
  for (const auto& [groups, nodes] : nodes_by_audiences) {
    const std::vector<BlockSet> held = chooser.choose(groups, memory);
    for (const std::uint32_t node : nodes) {
      for (const Play& play : std::ranges::equal_range(demand.plays, node, {}, &Play::node)) {
        for (const BlockRange absent : BlockSet({0, kLastBlock}) - held[play.title]) {
          const Seconds from = std::max(play.from, absent.from * chooser.piece() - play.phase);
          const Seconds until = std::min(play.until, absent.until * chooser.piece() - play.phase);
          if (from < until) misses.add_level(from, until, play.streams);
        }
      }
    }
  }
  return misses;
}

}  // namespace kvod::lab
