#pragma once

#include <optional>

#include "service/store/session_report.h"
#include "service/store/store_config.h"

namespace kvod::store {

struct StoreDates {
  Date now;
  // The latest making or restore of a group, if any was ever restored. The store may lack what came
  // before.
  std::optional<Date> remade;
};

// For commands. Throws Error if the members do not answer or do not agree on the date, and while a
// group has lost its data.
StoreDates read_store_dates(const StoreConfig& config);

}  // namespace kvod::store
