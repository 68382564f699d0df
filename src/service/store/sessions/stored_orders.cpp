#include "service/store/sessions/stored_orders.h"

#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

std::string read_value(Client& client, SubscriberId subscriber) {
  return client.read(keys::under(keys::kOrders, subscriber)).value_or(Entry{}).value;
}

Orders orders_in(const std::string& value) {
  return value.empty() ? Orders{} : decode_orders(value);
}

}  // namespace

Orders read_orders(Client& client, SubscriberId subscriber) {
  return orders_in(read_value(client, subscriber));
}

void change_orders(Client& client, SubscriberId subscriber,
                   const std::function<void(Orders&)>& change) {
  const std::string key = keys::under(keys::kOrders, subscriber);
  while (true) {
    const std::string value = read_value(client, subscriber);
    const Orders before = orders_in(value);
    Orders after = before;
    change(after);
    if (after == before) return;
    std::vector<Json> writes{after == Orders{} ? erase(one_key(key)) : put(key, encode(after))};
    if (after.forgotten > before.forgotten) {
      writes.push_back(put(keys::forgotten(subscriber, *after.forgotten), encode(Date{})));
    }
    if (held(client.commit({when({has_value(key, value)}, std::move(writes))}).results.at(0))) {
      return;
    }
  }
}

Orders merge_orders(Client& client, SubscriberId subscriber, const Orders& known) {
  Orders merged;
  change_orders(client, subscriber, [&](Orders& stored) {
    stored.merge(known);
    merged = stored;
  });
  return merged;
}

// The marks are not left to leases, which start afresh at each election.
void expire_orders(Client& client, Date now) {
  for (const Entry& mark : client.read_all(keys_under(keys::kForgotten))) {
    if (now < Date(Date::duration(keys::id_in(mark.key))) + Orders::kForgottenFor) continue;
    const SubscriberId subscriber = keys::subscriber_in(mark.key);
    change_orders(client, subscriber, [now](Orders& orders) { orders.expire(now); });
    client.commit({erase(one_key(mark.key))});
  }
}

}  // namespace kvod::store
