#include "service/store/catalog/store_dates.h"

#include "base/core/error.h"
#include "service/store/etcd/agreed_clock.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/store_name.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {

StoreDates read_store_dates(const StoreConfig& config) {
  constexpr std::chrono::seconds kPatience{10};
  const std::optional<Date> now = ask_date(config, kPatience);
  if (!now) throw Error("the store's members do not agree on the date, or do not answer");
  Date made;
  bool is_restored = false;
  for (const StoreConfig& group : config.groups()) {
    Client client(group, kPatience);
    made = std::max(made, decode_date(name_of_store(client)));
    is_restored |= client.read(keys::kRestored) || client.read(keys::kRebuilt);
  }
  return {*now, is_restored ? std::optional(made) : std::nullopt};
}

}  // namespace kvod::store
