#pragma once

#include "service/sharing/server/planner.h"
#include "service/sharing/server/schedule.h"

namespace kvod::sharing {

// Tells each node of the streams that its viewers could follow, and of no others, so that what a
// node hears grows far more slowly than the cluster.
class Announcer {
 public:
  Announcer(Schedule& schedule, Planner& planner, ServerEffects& effects)
      : schedule_(schedule), planner_(planner), effects_(effects) {}

  // The planner has been told of this position.
  void moved(Time now, AccessId node, const Position& position);
  void changed(Time now, const Stream& stream);
  void closing(const Stream& stream);
  void forget(AccessId node);

  void advance(Time now);
  Time deadline() const { return agenda_.next(); }

 private:
  struct Told {
    AccessId node;
    BlockSet blocks;
  };
  struct Record {
    bool due = false;
    std::vector<Told> told;
  };

  void tell(Time now, const Stream& stream, AccessId node);

  Schedule& schedule_;
  Planner& planner_;
  ServerEffects& effects_;
  absl::flat_hash_map<StreamId, Record> records_;
  DueQueue<StreamId> agenda_;
};

}  // namespace kvod::sharing
