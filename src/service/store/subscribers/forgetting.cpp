#include "service/store/subscribers/forgetting.h"

#include <spdlog/spdlog.h>

#include <set>

#include "service/store/format/keys.h"
#include "service/store/sessions/pack.h"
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

}  // namespace

Forgotten erase_subscriber(Client& client, Retention keep, SubscriberId subscriber, Date until) {
  const auto viewings = [&] { return client.read_all(keys_under(keys::viewings_of(subscriber))); };
  const auto records = [&] { return read_records_near(client, keep, {}, subscriber); };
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
  return {erase_from(client, viewings, of_viewing), erase_from(client, records, of_record)};
}

// A mark's value is the date at which it was carried out, or 1970.
void carry_out_forgetting(Client& client, Retention keep, Marks which) {
  for (const Entry& mark : client.read_all(keys_under(keys::kForgotten))) {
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
      carry_out_forgetting(client, config.keep, Marks::kNew);
    } catch (const std::exception& error) {
      spdlog::debug("store: nobody is forgotten this time: {}", error.what());
    }
  }
}

}  // namespace kvod::store
