#include "service/sharing/server/audience.h"

namespace kvod::sharing {

void Audience::note(AccessId node, const Position& position) {
  Members& members = nodes_[node];
  if (const auto old = needs_.extract({node, position.viewer})) {
    members.erase({old.mapped(), position.viewer});
  }
  if (position.need != Phase::never()) {
    needs_[{node, position.viewer}] = position.need;
    members[{position.need, position.viewer}] = {position};
    widest_ = std::max(widest_, position.room + position.reach);
  }
  if (members.empty()) nodes_.erase(node);
}

void Audience::forget(AccessId node) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  for (const auto& [key, member] : found->second) needs_.erase({node, key.second});
  nodes_.erase(found);
}

bool Audience::could_use(const Members& members, Phase phase) const {
  for (auto at = members.upper_bound({phase + kDrift, ViewerId{}}); at != members.begin();) {
    const Position& viewer = (--at)->second.position;
    if (viewer.need + widest_ < phase) break;
    if (least_of(viewer) <= phase && phase <= most_of(viewer)) return true;
  }
  return false;
}

}  // namespace kvod::sharing
