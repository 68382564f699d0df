#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/core/trouble.h"
#include "protocol/transport/meters.h"
#include "service/access/boxes.h"
#include "service/access/late_saves.h"
#include "service/access/registry_client.h"
#include "service/access/reporter.h"

namespace kvod::access {

// Answers what needs no session on this node: the catalog, what is unfinished, recalls and saves.
class Desk {
 public:
  Desk(const Config& config, const Directory& directory, store::SessionStore& store,
       Reporter& reporter, RegistryClient& registry, Boxes& boxes, transport::Counters& counters)
      : node_(config.id),
        bitrate_kbps_(config.bitrate_kbps),
        directory_(directory),
        store_(store),
        reporter_(reporter),
        registry_(registry),
        boxes_(boxes),
        counters_(counters),
        late_saves_(store) {}

  void describe(Time now, const auth::Caller& caller, const wire::Describe& request);
  void list_unfinished(Time now, const auth::Caller& caller);
  void recall(Time now, const auth::Caller& caller, const wire::Recall& request);
  void save(Time now, const auth::Caller& caller, const wire::Save& request, bool plays_here);

  void advance(Time now) { late_saves_.advance(now); }  // a node wakes for each beacon
  Troubles troubles(Time now) const;

 private:
  std::optional<Refusal> refusal_to_describe(Time now, const auth::Claim& claim,
                                             const Title* title);
  std::optional<Refusal> refusal_to_open(Time now, const auth::Claim& claim,
                                         const Title& title) const;
  bool attends(Time now, const auth::Caller& caller);
  bool within_allowance(Time now, const auth::Caller& caller);
  const Title* find_title(std::uint64_t id);

  AccessId node_;
  double bitrate_kbps_;  // of one stream
  const Directory& directory_;
  store::SessionStore& store_;
  Reporter& reporter_;
  RegistryClient& registry_;
  Boxes& boxes_;
  transport::Counters& counters_;
  LateSaves late_saves_;
  absl::flat_hash_map<ScreenId, transport::TokenBucket> allowances_;
  Time tidy_at_{};
  Time unstored_since_ = kNever;  // the first save after the last that was answered
  Time last_save_at_{};
};

}  // namespace kvod::access
