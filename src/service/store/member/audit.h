#pragma once

#include <stop_token>

#include "service/store/etcd/guard_report.h"

namespace kvod::store {

// Compares the database of member `self`, whose etcd runs, with the others'. It is sound if either
// has the same, and damaged if the two agree on another. Between two that differ with no third to
// ask, the values' checksums decide. Returns kUnchecked if nothing can be said yet.
GuardReport::Data audit(const StoreConfig& config, std::size_t self, const std::stop_token& stop);

}  // namespace kvod::store
