#include "service/store/migrations/to_trial_level.h"

#include "base/core/known_level.h"
#include "service/store/etcd/router.h"
#include "service/store/sessions/pack.h"

namespace kvod::store {
namespace {

std::string as_of_trial_level(const Entry& stored) {
  const auto anew = [&](const std::string& viewing) {
    return encode(decode_at(stored.key, viewing, decode_viewing));
  };
  if (!keys::is_pack(stored.key)) return anew(stored.value);
  Entries packed = open_pack(stored);
  for (auto& [key, value] : packed) value = anew(value);
  return close_pack(stored.key, packed);
}

// Returns whether nobody changed a key first. Such a writer may have packed an old value.
bool try_to_convert(Client& client, int slice) {
  bool is_undisturbed = true;
  for (const Entry& stored : client.read_all(keys_under(keys::slice(slice)))) {
    const std::string converted = as_of_trial_level(stored);
    if (converted == stored.value) continue;
    const Json swap = when({has_value(stored.key, stored.value)}, {put(stored.key, converted)});
    is_undisturbed &= held(client.commit({swap}).results.at(0));
  }
  return is_undisturbed;
}

}  // namespace

void migrate_to_trial_level(const StoreConfig& config, const std::stop_token& stop) {
  ensure(known_level() >= Level::kTrial, "a migration follows the raise");
  Router store(config, std::chrono::seconds(15), stop);
  for (int slice = 0; slice < kSlices; ++slice) {
    while (!store.in_slice(slice, [&](Client& client) { return try_to_convert(client, slice); })) {
    }
  }
}

}  // namespace kvod::store
