#include <algorithm>

#include "lab/baselines/chooser.h"
#include "lab/baselines/designs.h"

namespace kvod::lab {

Series fixed_cache(const Audience& audience, const Demand& demand, Seconds memory) {
  const Chooser chooser(audience, demand);
  Series misses{{0}};  // none is a figure too
  for (const auto& [groups, nodes] : chooser.nodes_by_audiences()) {
    const std::vector<BlockSet> held = chooser.choose(chooser.rank(groups, false), memory).pieces;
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
