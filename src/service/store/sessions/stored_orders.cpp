#include "service/store/sessions/stored_orders.h"

#include <sodium.h>

#include <boost/endian/conversion.hpp>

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

// All share one key, so that a restore hashes each number once.
Orders::Tombstone blank_tombstone(Router& store) {
  const auto others = read_tombstones(store);
  if (!others.empty()) return others.begin()->second;
  Orders::Tombstone first;
  ensure(sodium_init() >= 0, "libsodium starts");
  crypto_shorthash_keygen(first.hash_key.data());
  return first;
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
  if (known.tombstone) client.commit({put(keys::kTombstoneCame, "yes")});
  return merged;
}

SubscriberId hashed(SubscriberId subscriber, const Orders::Tombstone& tombstone) {
  const std::string number = std::to_string(raw(subscriber));
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash;
  crypto_shorthash(hash.data(), reinterpret_cast<const std::uint8_t*>(number.data()), number.size(),
                   tombstone.hash_key.data());
  return SubscriberId{boost::endian::load_big_u64(hash.data())};
}

std::map<SubscriberId, Orders::Tombstone> read_tombstones(Router& store) {
  std::map<SubscriberId, Orders::Tombstone> tombstones;
  for (const Entry& entry : store.read_all(keys_under(keys::kOrders))) {
    if (!is_intact(entry.value)) continue;
    if (const auto tombstone = decode_orders(entry.value).tombstone) {
      tombstones[SubscriberId{keys::id_in(entry.key)}] = *tombstone;
    }
  }
  return tombstones;
}

// The marks are not left to leases, which start afresh at each election.
void expire_orders(Client& client, Router& store, Date now) {
  std::optional<Orders::Tombstone> tombstone;
  for (const Entry& mark : client.read_all(keys_under(keys::kForgotten))) {
    const Date forgotten(Date::duration(keys::id_in(mark.key)));
    if (now < forgotten + Orders::kForgottenFor || !serves(client, mark.key)) continue;
    const SubscriberId subscriber = keys::subscriber_in(mark.key);
    if (!tombstone) tombstone = blank_tombstone(store);
    tombstone->forgotten = forgotten;
    const SubscriberId hash = hashed(subscriber, *tombstone);
    store.for_subscriber(hash, [&](Client& its_group) {
      change_orders(its_group, hash,
                    [&](Orders& orders) { orders.merge({.tombstone = tombstone}); });
    });
    change_orders(client, subscriber, [now](Orders& orders) { orders.expire(now); });
    client.commit({erase(one_key(mark.key))});
  }
}

}  // namespace kvod::store
