#include "service/store/backup/restored_orders.h"

#include "service/store/backup/archive.h"
#include "service/store/format/keys.h"
#include "service/store/sessions/pack.h"
#include "service/store/sessions/stored_orders.h"

namespace kvod::store {

std::set<SubscriberId> restore_orders(Client& client, const std::filesystem::path& file) {
  std::map<SubscriberId, Orders> saved;
  read_archive(file, [&](const std::string& key, const std::string& value) {
    if (!key.starts_with(keys::kOrders)) return;
    saved[SubscriberId{keys::id_in(key)}] = decode_orders(value);
  });
  std::set<SubscriberId> forgotten;
  client.scan(keys::kOrders, 0, [&](const Entry& entry) {
    const SubscriberId subscriber{keys::id_in(entry.key)};
    const Orders stored = decode_orders(entry.value);
    if (stored.forgotten > saved[subscriber].forgotten) forgotten.insert(subscriber);
    if (stored == saved[subscriber]) saved.erase(subscriber);
  });
  for (const auto& [subscriber, orders] : saved) merge_orders(client, subscriber, orders);
  return forgotten;
}

std::string without(const std::set<SubscriberId>& forgotten, const std::string& key,
                    const std::string& value) {
  const auto is_theirs = [&](const auto& entry) {
    return forgotten.contains(keys::subscriber_in(entry.first));
  };
  if (forgotten.empty() || keys::pack_of(key).empty()) return value;
  if (!keys::is_pack(key)) return is_theirs(std::pair(key, value)) ? "" : value;
  Entries entries = open_pack({key, value});
  if (std::erase_if(entries, is_theirs) == 0) return value;
  return entries.empty() ? "" : close_pack(key, entries);
}

}  // namespace kvod::store
