#pragma once

#include <vector>

#include "policy/server/schedule.h"
#include "policy/server_policy.h"

namespace kvod::policy {

// Tells the nodes that watch a title of the streams that they could merge into.
class Herald {
 public:
  Herald(Schedule& streams, ServerEffects& effects) : streams_(streams), effects_(effects) {}

  void watch(AccessId node, const Watch& watch);
  void forget(AccessId node);

  void changed(Seconds now, StreamId id, Stream& stream);
  // At once, if the stream is worth merging into and has really changed.
  void announce(Seconds now, Stream& stream);

  void advance(Seconds now);
  Seconds deadline() const { return next_news_; }

 private:
  Schedule& streams_;
  ServerEffects& effects_;
  absl::flat_hash_map<TitleId, std::vector<AccessId>> watchers_;
  std::vector<StreamId> unannounced_;
  Seconds next_news_ = kForever;
};

}  // namespace kvod::policy
