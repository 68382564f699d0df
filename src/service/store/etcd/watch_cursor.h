#pragma once

#include <algorithm>

#include "service/store/etcd/requests.h"

namespace kvod::store {

// How far a watch has come, by what it has passed on and not by what its member has.
class WatchCursor {
 public:
  // The reader already has everything up to `revision`.
  explicit WatchCursor(std::int64_t revision) : last_change_(revision), reached_(revision) {}

  // The changes in one of the watch's messages that the reader does not have yet. Throws Error if
  // the message is from another store than the first was, whose revisions would mean nothing.
  std::vector<Entry> advance(const Json& message);
  // Every change up to this revision has been passed on.
  std::int64_t reached() const { return reached_; }
  // Where another watch can take over. The latest notice of progress may have overtaken a change.
  std::int64_t resume_after() const { return std::max(last_change_, reached_before_); }

 private:
  std::int64_t last_change_;
  std::int64_t reached_;
  std::int64_t reached_before_ = 0;  // the latest notice of progress
  std::optional<std::uint64_t> cluster_;
};

}  // namespace kvod::store
