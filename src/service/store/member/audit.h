#pragma once

#include <functional>
#include <stop_token>

#include "service/store/etcd/guard_report.h"

namespace kvod::store {

struct Verdict {
  GuardReport::Data data = GuardReport::Data::kUnchecked;  // if nothing can be said yet
  bool matches_both = false;                               // so it is no mere copy of either
  bool witnessed = false;  // by one that is no mere copy of it, or its source
};

// How long a guard gives each request, when its requests have been failing for so long. It grows,
// or a member that is merely slow would never be found sound, and would be taken for stuck.
Duration patience_after(Duration failing);

// Compares the database of member `self`, whose etcd runs, with the others'. docs/store.md has the
// rules: a copy is no witness for its source, and none is found damaged until the checksums on the
// other side have passed. Reading those takes long, so `outvoted` is called first if the other two
// agree against this one.
Verdict audit(const StoreConfig& config, std::size_t self, Duration patience,
              const std::stop_token& stop, const std::function<void()>& outvoted);

// Returns the write's revision, once the member has applied it and all before it. A member that has
// skipped an entry, or applied one more, numbers it otherwise than the rest. Throws Unanswered.
std::int64_t write_through(const StoreConfig& config, std::size_t member, Duration patience,
                           const std::stop_token& stop);

}  // namespace kvod::store
