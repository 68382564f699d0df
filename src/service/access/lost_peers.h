#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "base/core/ids.h"
#include "base/core/time.h"

namespace kvod::access {

// The other access nodes that most servers have just given up. A box cannot tell its node's death
// from a burst of loss on its own line without a long wait. The servers can, and they allow for a
// node that is only late.
class LostPeers {
 public:
  void hear(Time now, ServerId witness, AccessId peer, std::size_t servers_up);

  bool has(Time now, AccessId peer) const;
  std::vector<AccessId> list(Time now) const;

 private:
  struct Case {
    Time opened;
    absl::btree_set<ServerId> witnesses;
    bool proven = false;
  };

  static bool is_open(Time now, const Case& one);

  absl::btree_map<AccessId, Case> cases_;
};

}  // namespace kvod::access
