#pragma once

#include <optional>

#include "service/store/session_report.h"
#include "service/store/store_config.h"

namespace kvod::store {

struct StoreDates {
  Date now;
  // When its newest group was made, if the store was ever restored. It may lack what came before.
  std::optional<Date> remade;
};

// For commands. Throws Error if the members do not answer, or do not agree on the date.
StoreDates read_store_dates(const StoreConfig& config);

}  // namespace kvod::store
