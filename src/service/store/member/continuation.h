#pragma once

#include <vector>

#include "service/store/member/raft_log.h"

namespace kvod::store {

// Follows the records of a write-ahead log, to tell whether they carry on unbroken from `start`.
class Continuation {
 public:
  explicit Continuation(LogEnd start) : start_(start) {}  // its term may be 0, for unknown

  // Returns whether the entry is part of what follows `start`.
  bool add_entry(LogEnd entry);
  void add_snapshot(LogEnd snapshot);

  LogEnd end() const;
  bool is_broken() const { return broken_; }  // and no later record can mend it
  bool is_whole(std::uint64_t commit) const;

 private:
  LogEnd start_;
  std::vector<std::uint64_t> terms_;  // of each entry after start_
  std::vector<LogEnd> snapshots_;
  bool broken_ = false;
};

}  // namespace kvod::store
