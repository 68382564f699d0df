#pragma once

#include <absl/container/node_hash_map.h>

#include "base/core/due_queue.h"
#include "service/sharing/server/audience.h"
#include "service/sharing/server_policy.h"

namespace kvod::sharing {

// Knows where the viewers of this server's titles are, and for those that it is the planner of,
// advises which should lead streams. It is only advice: without it each node groups its own.
class Planner {
 public:
  explicit Planner(ServerEffects& effects) : effects_(effects) {}

  void note(Time now, AccessId node, const Position& position);
  void note(AccessId node, const Outlook& outlook) { worth_[node] = outlook.stream_worth; }
  void forget(Time now, AccessId node);

  Audience* audience_of(TitleId title);
  std::size_t viewers() const;

  void advance(Time now);
  Time deadline() const { return agenda_.next(); }

 private:
  struct Entry {
    Audience audience;
    Time plan_at = kNever;
  };

  void plan_by(TitleId id, Entry& title, Time at);
  bool plan(Audience& audience);

  ServerEffects& effects_;
  absl::node_hash_map<TitleId, Entry> titles_;
  absl::flat_hash_map<AccessId, Seconds> worth_;
  DueQueue<TitleId> agenda_;  // an entry counts only if its time is the title's `plan_at`
};

}  // namespace kvod::sharing
