#include "service/store/sessions/households.h"

#include "base/core/crowd_subscribers.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {

std::vector<Entry> household_entries(SubscriberId subscriber, const Household& before,
                                     const Household& after) {
  const auto entry = [](std::string key, const Household& household) {
    return Entry{std::move(key), household.seats.empty() ? "" : encode(household)};
  };
  std::vector entries{entry(keys::household(subscriber), after)};
  // A crowd must leave nothing behind, and none of its boxes shares a subscriber.
  if (after.for_stop_list() != before.for_stop_list() && !crowd_of(subscriber)) {
    entries.push_back(entry(keys::under(keys::kDisplaced, subscriber), after.for_stop_list()));
  }
  return entries;
}

std::vector<Json> write_household(SubscriberId subscriber, const Household& before,
                                  const Household& after) {
  std::vector<Json> operations;
  for (const Entry& entry : household_entries(subscriber, before, after)) {
    operations.push_back(entry.value.empty() ? erase(one_key(entry.key))
                                             : put(entry.key, entry.value));
  }
  return operations;
}

}  // namespace kvod::store
