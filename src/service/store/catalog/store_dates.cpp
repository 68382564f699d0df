#include "service/store/catalog/store_dates.h"

#include "base/core/error.h"
#include "service/store/etcd/agreed_clock.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/store_name.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/subscribers/whole_groups.h"

namespace kvod::store {

StoreDates read_store_dates(const StoreConfig& config) {
  constexpr std::chrono::seconds kPatience{10};
  const std::optional<Date> now = ask_date(config, kPatience);
  if (!now) throw Error("the store's members do not agree on the date, or do not answer");
  Client first(config.of_group(0), kPatience);
  require_whole_groups(config, first);
  const std::optional<Date> accepted = last_loss_accepted(first);
  const bool is_restored = accepted || first.read(keys::kRestored) || first.read(keys::kRebuilt);
  if (!is_restored) return {.now = *now};
  Date remade = accepted.value_or(Date{});
  for (const StoreConfig& group : config.groups()) {
    Client client(group, kPatience);
    remade = std::max(remade, decode_date(name_of_store(client)));
  }
  return {*now, remade};
}

}  // namespace kvod::store
