#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/core/random.h"
#include "base/core/time.h"
#include "client/box/hub.h"

namespace kvod::box {

// Which peer a box tries next, and when. Every peer is tried without a pause, and only whole rounds
// are spaced out.
class PeerRounds {
 public:
  struct Preference {
    std::optional<AccessId> first;  // that the box's node has named
    std::optional<AccessId> last;
    bool spread = false;  // time is short, so a crowd should not begin its next round together
  };

  // The order of the others depends on `seed`, so that boxes spread out.
  explicit PeerRounds(std::uint64_t seed) : seed_(seed), jitter_(seed) {}

  bool may_try(Time now) const { return now >= next_try_; }
  bool has_gone_round() const { return rounds_ > 0; }
  Node next(Time now, const std::vector<Node>& peers, Preference preference);

  // Room may come at any moment, at any node.
  void hurry();
  // The last one that was tried has fed the box, so the search has not been in vain.
  void start_afresh();
  // It was silent, or brought no film. For a while it is tried after the others.
  void distrust(Time now, AccessId node) { failed_at_[node] = now; }

 private:
  bool is_distrusted(Time now, AccessId node) const;

  std::uint64_t seed_;
  Random jitter_;
  std::vector<AccessId> tried_;  // in this round
  std::map<AccessId, Time> failed_at_;
  int rounds_ = 0;
  Time tried_at_{};
  Time next_try_{};
};

}  // namespace kvod::box
