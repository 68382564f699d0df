#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/core/directory.h"
#include "base/core/trouble.h"

namespace kvod::access {

// The households whose boxes say that this node's blocks keep failing their seals. A node cannot
// see what happens to a packet on its way out, so only they can tell the operator.
class DamageReports {
 public:
  // True if too many now say so for their own lines, or a few liars, to explain it.
  bool hear(Time now, SubscriberId household, std::size_t sessions);
  // The film was damaged before it came here.
  void excuse() { *this = {}; }
  Troubles troubles(Time now) const;

 private:
  absl::flat_hash_map<SubscriberId, Time> heard_at_;
  Time tidy_at_;
  Time blamed_since_ = kNever;
  Time blamed_until_ = Time::min();
};

}  // namespace kvod::access
