#pragma once

#include <map>

#include "base/core/directory.h"
#include "base/core/trouble.h"

namespace kvod::access {

// The viewers whom a node has refused: how many in all, and of late for which title and why.
class RefusalLog {
 public:
  void add(Time now, TitleId title, const std::string& reason);

  std::uint64_t total() const { return total_; }
  // The most refused titles, one notice each.
  Troubles troubles(Time now, const Directory& directory) const;

 private:
  // Refusals with no long pause between them.
  struct Run {
    Time first;
    Time last;
    std::uint64_t count = 0;
  };

  std::uint64_t total_ = 0;
  std::map<std::pair<TitleId, std::string>, Run> runs_;
  Time tidy_at_;
};

}  // namespace kvod::access
