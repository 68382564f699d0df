#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "base/core/time.h"

namespace kvod::store {

// Follows one etcd's compactions through its metrics, and says when the next is due. A compaction
// walks every key and slows saves meanwhile, so no fixed period suits both a small store and a
// large one: see journal/store-compaction.md.
class Compactions {
 public:
  static constexpr Duration kOldValuesKept = std::chrono::minutes(2);  // at least
  // The walk of the index grows with the keys. The rest of a compaction grows with the period, so a
  // period that followed the whole length would grow for ever in a busy store.
  static constexpr int kPeriodInIndexWalks = 8;

  // Call every few seconds.
  void observe(Time now, std::string_view metrics);
  // The revision to compact up to, if it is time.
  std::optional<std::int64_t> due(Time now) const;

  std::uint64_t finished() const { return finished_; }
  bool is_under_way() const { return unfinished_ > 0; }
  // The last one's time, or that of the one under way once it has taken longer.
  Seconds length(Time now) const;
  // Those that the leader has ordered before this member has ended the one under way.
  std::uint64_t waiting() const { return unfinished_ > 0 ? unfinished_ - 1 : 0; }

 private:
  struct Sample {
    Time at;
    std::int64_t revision = 0;
  };

  std::deque<Sample> revisions_;  // back to the newest that is older than kOldValuesKept
  Sample ordered_;                // the last compaction, or the first look
  std::uint64_t unfinished_ = 0;
  std::uint64_t finished_ = 0;
  Seconds spent_on_index_ = 0;
  Seconds spent_on_database_ = 0;
  Seconds last_index_walk_ = 0;
  Seconds last_took_ = 0;
};

}  // namespace kvod::store
