#pragma once

#include "service/store/etcd/requests.h"

namespace kvod::store {

// How far a watch has come, by what it has passed on and not by what its member has.
class WatchCursor {
 public:
  // The reader already has everything up to `revision`.
  explicit WatchCursor(std::int64_t revision) : last_change_(revision), reached_(revision) {}

  // The changes in one of the watch's messages that the reader does not have yet.
  std::vector<Entry> advance(const Json& message);
  // Every change up to this revision has been passed on.
  std::int64_t reached() const { return reached_; }

 private:
  std::int64_t last_change_;
  std::int64_t reached_;
};

}  // namespace kvod::store
