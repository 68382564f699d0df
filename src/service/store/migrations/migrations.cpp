#include "service/store/migrations/migrations.h"

#include "service/store/migrations/first_level/to_first_level.h"
#include "service/store/migrations/to_trial_level.h"

namespace kvod::store {

void migrate(const StoreConfig& config, Level to, const std::stop_token& stop) {
  if (to == Level::kFirst) migrate_to_first_level(config, stop);
  if (to == Level::kTrial) migrate_to_trial_level(config, stop);
}

}  // namespace kvod::store
