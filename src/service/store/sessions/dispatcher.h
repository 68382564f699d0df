#pragma once

#include <deque>
#include <map>

#include "service/store/sessions/batcher.h"
#include "service/store/slices/slice_map.h"

namespace kvod::store {

// Gives each of a node's requests to the batcher of the group that serves its subscriber. Groups
// share no queue, thread or connection, so one that is down or slow delays only its own. Any thread
// may use it, and no call blocks.
class Dispatcher {
 public:
  Dispatcher(StoreConfig config, const AgreedClock& clock, Post post);
  ~Dispatcher();

  // A request whose slice is between two groups waits here, for a few seconds at most.
  void submit(int slice, Backlog::Lane lane, Backlog::Request request);
  void hear(const Deed& deed);

  const SliceMap& map() const { return map_; }
  BatchCounters counters();

 private:
  struct Waiting {
    int slice;
    Backlog::Lane lane;
    Backlog::Request request;
  };

  void route(Waiting waiting);

  StoreConfig config_;
  const AgreedClock& clock_;
  Post post_;
  SliceMap map_;
  std::mutex mutex_;
  std::deque<Waiting> unrouted_;
  std::uint64_t dropped_ = 0;
  bool is_closing_ = false;
  std::map<std::uint32_t, Batcher> batchers_;  // each from its group's first request on
};

}  // namespace kvod::store
