#include "service/store/sessions/stop_list_follower.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/store_name.h"
#include "service/store/format/keys.h"
#include "service/store/sessions/stored_orders.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

// A value that cannot be read leaves what was known.
template <typename Value>
void enter(const Entry& entry, Value (*decode)(std::string_view),
           std::map<SubscriberId, Value>& list) try {
  const SubscriberId subscriber{keys::id_in(entry.key)};
  if (entry.value.empty()) {
    list.erase(subscriber);
  } else {
    list.insert_or_assign(subscriber, decode(entry.value));
  }
} catch (const Error& error) {
  spdlog::error("store: {}: {}", entry.key, error.what());
}

void enter(const std::vector<Entry>& entries, StopList& list) {
  for (const Entry& entry : entries) {
    if (entry.key.starts_with(keys::kOrders)) enter(entry, decode_orders, list.orders);
    if (entry.key.starts_with(keys::kDisplaced)) enter(entry, decode_household, list.households);
  }
}

// Not if it is damaged, or of a later version.
bool can_be_merged(const std::string& orders) try {
  if (!orders.empty()) decode_orders(orders);
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

StopListFollower::StopListFollower(const StoreConfig& config, Post post, Memory memory,
                                   std::function<void(const StopList&)> changed)
    : post_(std::move(post)),
      memory_(std::move(memory)),
      changed_(std::move(changed)),
      list_(std::make_shared<StopList>(StopList{.stale = true})),
      thread_([this, config](const std::stop_token& stop) { run(config, stop); }) {}

void StopListFollower::run(const StoreConfig& config, const std::stop_token& stop) {
  Client client(config, 2s, stop);
  do {
    // Again at each try, as a disk may be mounted late.
    if (known_.empty()) recall();
    try {
      give_back_lost_orders(client);
      WatchCursor cursor(read_all(client));
      client.watch(keys::kStopList, cursor, [this](std::vector<Entry> entries) {
        if (std::ranges::count_if(entries, std::bind_front(&StopListFollower::note, this)) > 0) {
          memory_.write(known_);
        }
        change([entries = std::move(entries)](StopList& list) { enter(entries, list); });
      });
    } catch (const std::exception& error) {
      spdlog::debug("store: keeping the last stop list: {}", error.what());
      change([](StopList& list) { list.stale = true; });
    }
  } while (rest(stop, 100ms));
}

void StopListFollower::recall() {
  known_ = memory_.read().value_or(Entries{});
  std::vector<Entry> entries;
  for (const auto& [key, value] : known_) entries.push_back({key, value});
  replace_list(entries, true);
}

// An order that the same store lacks may have been undone, and then expired with its subscriber.
// One that is too new for that was lost with the disks that held it.
void StopListFollower::give_back_lost_orders(Client& client) {
  const std::string name = name_of_store(client);
  std::string& known_name = known_[std::string(keys::kStoreName)];
  const Date since = name == known_name ? date_now() - Orders::kForgottenFor / 2 : Date::min();
  Entries stored;
  client.scan(keys::kOrders, 0, [&](const Entry& entry) { stored[entry.key] = entry.value; });
  for (const auto& [key, value] : known_) {
    if (!key.starts_with(keys::kOrders) || stored[key] == value) continue;
    if (!can_be_merged(stored[key]) || !can_be_merged(value)) continue;
    const Orders orders = decode_orders(value);
    if (std::max(orders.decided, orders.forgotten.value_or(Date{})) < since) continue;
    merge_orders(client, SubscriberId{keys::id_in(key)}, orders);
  }
  if (std::exchange(known_name, name) != name) ++stores_found_;
}

std::int64_t StopListFollower::read_all(Client& client) {
  std::vector<Entry> entries;
  const std::int64_t revision =
      client.scan(keys::kStopList, 0, [&](Entry entry) { entries.push_back(std::move(entry)); });
  if (name_of_store(client) != known_[std::string(keys::kStoreName)]) {
    throw Error("the store has been made anew");
  }
  const Entries before = known_;
  std::erase_if(known_, [](const auto& entry) { return entry.first.starts_with(keys::kOrders); });
  for (Entry& entry : entries) {
    const auto remembered = before.find(entry.key);
    if (!is_intact(entry.value) && remembered != before.end()) entry.value = remembered->second;
    note(entry);
  }
  memory_.write(known_);
  replace_list(entries, false);
  return revision;
}

bool StopListFollower::note(const Entry& entry) {
  if (!entry.key.starts_with(keys::kOrders)) return false;
  if (entry.value.empty()) {
    known_.erase(entry.key);
  } else if (is_intact(entry.value)) {
    known_[entry.key] = entry.value;
  }
  return true;
}

void StopListFollower::replace_list(const std::vector<Entry>& entries, bool stale) {
  const auto whole =
      std::make_shared<StopList>(StopList{.stale = stale, .stores_found = stores_found_});
  enter(entries, *whole);
  change([whole](StopList& list) { list = std::move(*whole); });
}

void StopListFollower::change(std::function<void(StopList&)> how) {
  post_([weak = std::weak_ptr(list_), how = std::move(how), changed = changed_](Time now) {
    const auto list = weak.lock();
    if (!list) return;
    const bool was_stale = list->stale;
    how(*list);
    if (list->stale && !was_stale) list->stale_since = now;
    if (changed) changed(*list);
  });
}

}  // namespace kvod::store
