#include "service/store/sessions/households.h"

#include "base/core/crowd_subscribers.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {

std::vector<Json> write_household(SubscriberId subscriber, const Household& before,
                                  const Household& after) {
  const auto set = [](const std::string& key, const Household& household) {
    return household.seats.empty() ? erase(one_key(key)) : put(key, encode(household));
  };
  std::vector<Json> operations{set(keys::household(subscriber), after)};
  // A crowd must leave nothing behind, and none of its boxes shares a subscriber.
  if (after.for_stop_list() != before.for_stop_list() && !crowd_of(subscriber)) {
    operations.push_back(set(keys::under(keys::kDisplaced, subscriber), after.for_stop_list()));
  }
  return operations;
}

}  // namespace kvod::store
