#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/transport/meters.h"
#include "service/access/boxes.h"
#include "service/access/witnesses.h"

namespace kvod::access {

// Answers what needs no session on this node: the catalog, recalls and saves.
class Desk {
 public:
  Desk(AccessId node, const Directory& directory, store::SessionStore& store, Witnesses& witnesses,
       Boxes& boxes, transport::Counters& counters)
      : node_(node),
        directory_(directory),
        store_(store),
        witnesses_(witnesses),
        boxes_(boxes),
        counters_(counters) {}

  void describe(Time now, const auth::Caller& caller, const wire::Describe& request);
  void recall(Time now, const auth::Caller& caller, const wire::Recall& request);
  void save(Time now, const auth::Caller& caller, const wire::Save& request);

 private:
  bool attends(Time now, const auth::Caller& caller);
  bool within_allowance(Time now, const auth::Caller& caller);
  const Title* find_title(std::uint64_t id);

  AccessId node_;
  const Directory& directory_;
  store::SessionStore& store_;
  Witnesses& witnesses_;
  Boxes& boxes_;
  transport::Counters& counters_;
  absl::flat_hash_map<SubscriberId, transport::TokenBucket> allowances_;
  Time tidy_at_{};
};

}  // namespace kvod::access
