#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "service/sharing/server/schedule.h"
#include "service/sharing/server_policy.h"

namespace kvod::sharing {

// Tells each node of the streams that it could merge into, and of the server's load. It says only
// what a node could act on, so that what a node hears grows far more slowly than the cluster.
class Herald {
 public:
  Herald(Schedule& streams, const StreamsByTitle& titles, ServerEffects& effects)
      : streams_(streams), titles_(titles), effects_(effects) {}

  void greet(AccessId node, const Load& load);
  void forget(AccessId node);
  bool has_listeners() const { return !owed_load_.empty(); }

  // A node that has asked for a stream has guessed at the load since, and must be put right.
  void owe_load(AccessId node);
  // A node with a wrong idea of the load may refuse everybody, and so never ask.
  void owe_load_to_next_in_turn();
  void tell(const Load& load);

  void watch(AccessId node, const Watch& watch);

  void changed(Seconds now, StreamId id, Stream& stream);
  // At once, if the stream is worth merging into and has really changed.
  void announce(Seconds now, Stream& stream);

  void advance(Seconds now);
  Seconds deadline() const { return next_news_; }
  std::size_t bookkeeping() const;

 private:
  struct Watcher {
    AccessId node;
    Bands bands;
  };

  Schedule& streams_;
  const StreamsByTitle& titles_;
  ServerEffects& effects_;
  absl::btree_map<AccessId, bool> owed_load_;  // has every node that is up
  AccessId last_in_turn_{};
  Load told_;
  absl::flat_hash_map<TitleId, std::vector<Watcher>> watchers_;
  std::vector<StreamId> unannounced_;
  Seconds next_news_ = kForever;
};

}  // namespace kvod::sharing
