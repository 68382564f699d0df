#pragma once

#include <functional>
#include <stop_token>

#include "service/store/etcd/guard_report.h"

namespace kvod::store {

struct Verdict {
  GuardReport::Data data = GuardReport::Data::kUnchecked;  // if nothing can be said yet
  bool matches_both = false;                               // so it is no mere copy of either
};

// Compares the database of member `self`, whose etcd runs, with the others'. docs/store.md has the
// rules: a copy is no witness for its source, and none is found damaged until the checksums on the
// other side have passed. Reading those takes long, so `outvoted` is called first if the other two
// agree against this one.
Verdict audit(const StoreConfig& config, std::size_t self, const std::stop_token& stop,
              const std::function<void()>& outvoted);

// Returns the write's revision, once the member has applied it and all before it. A member that has
// skipped an entry, or applied one more, numbers it otherwise than the rest. Throws Unanswered.
std::int64_t write_through(const StoreConfig& config, std::size_t member,
                           const std::stop_token& stop);

}  // namespace kvod::store
