#include "service/access/lost_peers.h"

namespace kvod::access {
namespace {

// By then the peer's boxes have found out for themselves, and have landed.
constexpr Duration kRemembered = std::chrono::milliseconds(1500);

}  // namespace

// A few witnesses may only have been cut from the peer.
void LostPeers::hear(Time now, ServerId witness, AccessId peer, std::size_t servers_up) {
  absl::erase_if(cases_, [now](const auto& entry) { return !is_open(now, entry.second); });
  Case& one = cases_.try_emplace(peer, Case{.opened = now}).first->second;
  one.witnesses.insert(witness);
  one.proven = 2 * one.witnesses.size() > servers_up;
}

bool LostPeers::has(Time now, AccessId peer) const {
  const auto found = cases_.find(peer);
  return found != cases_.end() && found->second.proven && is_open(now, found->second);
}

std::vector<AccessId> LostPeers::list(Time now) const {
  std::vector<AccessId> lost;
  for (const auto& [peer, one] : cases_) {
    if (has(now, peer)) lost.push_back(peer);
  }
  return lost;
}

bool LostPeers::is_open(Time now, const Case& one) { return now < one.opened + kRemembered; }

}  // namespace kvod::access
