#include "client/box/peer_rounds.h"

#include <algorithm>
#include <utility>

#include "base/core/backoff.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

// When no node can help, as with every copy of a film down, boxes must not chase round them.
constexpr Backoff kAfterRound{50ms, 1600ms};
constexpr Duration kRetryWhenFull = 400ms;
constexpr Duration kNewSearch = 10s;  // after so long with no try
constexpr Duration kDistrust = 30s;

}  // namespace

Node PeerRounds::next(Time now, const std::vector<Node>& peers, Preference preference) {
  if (std::exchange(tried_at_, now) + kNewSearch < now) start_afresh();
  const auto was_tried = [&](const Node& peer) { return std::ranges::count(tried_, peer.id) > 0; };
  const Node next = std::ranges::min(peers, {}, [&](const Node& peer) {
    return std::tuple(was_tried(peer), peer.id == preference.last || is_distrusted(now, peer.id),
                      peer.id != preference.first, mix(seed_ + raw(peer.id)));
  });
  tried_.push_back(next.id);
  if (std::ranges::all_of(peers, was_tried)) {
    tried_.clear();
    next_try_ = now + (preference.spread ? kAfterRound.wait(rounds_, jitter_)
                                         : kAfterRound.ceiling(rounds_));
    ++rounds_;
  }
  return next;
}

void PeerRounds::hurry() { next_try_ = std::min(next_try_, tried_at_ + kRetryWhenFull); }

void PeerRounds::start_afresh() {
  tried_.clear();
  rounds_ = 0;
  next_try_ = {};
}

bool PeerRounds::is_distrusted(Time now, AccessId node) const {
  const auto failed = failed_at_.find(node);
  return failed != failed_at_.end() && now < failed->second + kDistrust;
}

}  // namespace kvod::box
