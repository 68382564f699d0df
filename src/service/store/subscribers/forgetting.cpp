#include "service/store/subscribers/forgetting.h"

#include <spdlog/spdlog.h>

#include <set>

#include "service/store/format/keys.h"
#include "service/store/sessions/pack.h"
#include "service/store/sessions/stored_orders.h"
#include "service/store/subscribers/client_link.h"
#include "service/store/subscribers/record_log.h"
#include "service/store/subscribers/record_ranges.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

using WhatStays = std::function<Bundle::Fate(const std::string& key, const std::string& value)>;

// A member may pack them meanwhile, which makes a transaction fail. They are then read again.
std::size_t erase_from(Client& client, const std::function<std::vector<Entry>()>& read,
                       const WhatStays& what_stays) {
  std::set<std::string> erased;
  const auto decide = [&](const std::string& key, const std::string& value) {
    Bundle::Fate fate = what_stays(key, value);
    if (fate.value != value) erased.insert(key);
    return fate;
  };
  for (bool more = true; std::exchange(more, false);) {
    for (const Bundle& bundle : bundles_in(read())) {
      if (const std::optional<Bundle::Revision> revision = bundle.revise(decide)) {
        more |= !held(client.commit({revision->operation}).results.at(0)) ||
                revision->keys > Bundle::kMostKeysAtOnce;
      }
    }
  }
  return erased.size();
}

std::set<SubscriberId> find_all_subscribers(Router& store, Retention keep) {
  std::set<SubscriberId> subscribers;
  const auto add = [&](const std::vector<Entry>& stored) {
    for (const auto& [key, value] : unpacked(stored)) subscribers.insert(keys::subscriber_in(key));
  };
  for (const Json& range : find_record_ranges(store, keep)) add(store.read_all(range));
  for (int slice = 0; slice < kSlices; ++slice) {
    store.in_slice(slice,
                   [&](Client& client) { add(client.read_all(keys_under(keys::slice(slice)))); });
  }
  return subscribers;
}

// The subscriber that a tombstone stands for may be in any group.
void heed_new_tombstones(Client& client, Router& store, Retention keep) {
  const std::optional<Entry> came = client.read(keys::kTombstoneCame);
  if (!came) return;
  erase_the_buried(store, keep);
  client.commit(
      {when({last_changed(one_key(came->key), came->revision)}, {erase(one_key(came->key))})});
}

}  // namespace

void erase_the_buried(Router& store, Retention keep) {
  const std::map<SubscriberId, Orders::Tombstone> tombstones = read_tombstones(store);
  if (tombstones.empty()) return;
  std::set<Orders::Tombstone> hash_keys;
  for (const auto& [hash, tombstone] : tombstones) {
    hash_keys.insert({.hash_key = tombstone.hash_key});
  }
  for (const SubscriberId subscriber : find_all_subscribers(store, keep)) {
    for (const Orders::Tombstone& hash_key : hash_keys) {
      const auto found = tombstones.find(hashed(subscriber, hash_key));
      if (found == tombstones.end()) continue;
      store.for_subscriber(subscriber, [&](Client& client) {
        erase_subscriber(client, keep, subscriber, found->second.forgotten);
      });
    }
  }
}

Forgotten erase_subscriber(Client& client, Retention keep, SubscriberId subscriber, Date until) {
  const auto viewings = [&] { return client.read_all(keys_under(keys::viewings_of(subscriber))); };
  const auto records = [&] { return read_records_near(client, keep, subscriber); };
  const auto of_viewing = [&](const std::string& /*key*/, const std::string& value) {
    const ViewingRecord before = decode_viewing(value);
    ViewingRecord after = before;
    after.forget(until);
    if (after == ViewingRecord{}) return Bundle::Fate{};
    return Bundle::Fate{after == before ? value : encode(after)};
  };
  const auto of_record = [&](const std::string& key, const std::string& value) {
    const bool goes =
        keys::subscriber_in(key) == subscriber && decode_report(value).name.began <= until;
    return goes ? Bundle::Fate{} : Bundle::Fate{value};
  };
  const Forgotten erased{erase_from(client, viewings, of_viewing),
                         erase_from(client, records, of_record)};
  ClientLink link(client);
  strike_from_log(link, slice_of(subscriber), [&](const SessionName& name) {
    return name.subscriber == subscriber && name.began <= until;
  });
  return erased;
}

// A mark's value is the date at which it was carried out, or 1970.
void carry_out_forgetting(Client& client, Retention keep, Marks which) {
  for (const Entry& mark : client.read_all(keys_under(keys::kForgotten))) {
    if (!serves(client, mark.key)) continue;
    if (which == Marks::kNew && decode_date(mark.value) != Date{}) continue;
    erase_subscriber(client, keep, keys::subscriber_in(mark.key),
                     Date(Date::duration(keys::id_in(mark.key))));
    client.commit({when({has_value(mark.key, mark.value)}, {put(mark.key, encode(date_now()))})});
  }
}

void run_forgetting(const StoreConfig& config, const std::stop_token& stop) {
  Client client(config, 10s, stop);
  while (rest(stop, 3s)) {
    try {
      hold_own_deed(client, config);
      carry_out_forgetting(client, config.keep, Marks::kNew);
      Router store(config, 10s, stop);
      heed_new_tombstones(client, store, config.keep);
    } catch (const std::exception& error) {
      spdlog::debug("store: nobody is forgotten this time: {}", error.what());
    }
  }
}

}  // namespace kvod::store
