#include "service/store/sessions/stop_list_follower.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/announced_groups.h"
#include "service/store/etcd/router.h"
#include "service/store/etcd/store_name.h"
#include "service/store/format/keys.h"
#include "service/store/sessions/stored_orders.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongerThanAnElection = 3s;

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

void enter(const Entries& changes, StopList& list) {
  for (const auto& [key, value] : changes) {
    if (key.starts_with(keys::kOrders)) enter({key, value}, decode_orders, list.orders);
    if (key.starts_with(keys::kDisplaced)) enter({key, value}, decode_household, list.households);
  }
}

// In a node's memory. A slice with no such entry came from group 0.
std::string source_key(int slice) { return fmt::format("{}/{:02x}", keys::kStoreName, slice); }

// Not if it is damaged, or of a later version.
bool can_be_merged(const std::string& orders) try {
  if (!orders.empty()) decode_orders(orders);
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

StopListFollower::StopListFollower(const StoreConfig& config, Post post, Memory memory,
                                   std::function<void(const StopList&)> changed,
                                   std::function<void(const Deed&)> heard)
    : config_(config),
      post_(std::move(post)),
      memory_(std::move(memory)),
      changed_(std::move(changed)),
      heard_(std::move(heard)),
      list_(std::make_shared<StopList>(StopList{.stale = true})),
      first_([this](const std::stop_token& stop) { run(0, stop); }) {}

Troubles StopListFollower::troubles() const {
  const std::scoped_lock lock(mutex_);
  for (const auto& [group, contact] : contacts_) {
    if (group == 0 || contact.is_fresh || contact.failure.empty() ||
        std::chrono::steady_clock::now() < contact.lost_at + kLongerThanAnElection) {
      continue;
    }
    return {{"store_group_unreachable",
             fmt::format("cannot reach group {} of the store, so its subscribers' saves wait: {}",
                         group, contact.failure)}};
  }
  return {};
}

void StopListFollower::run(std::uint32_t group, const std::stop_token& stop) {
  Client client(config_.of_group(group), 2s, stop);
  for (Duration pause{}; rest(stop, pause);) {
    recall();
    if (group == 0) follow_new_groups();
    try {
      follow(client, group);
    } catch (const Moved&) {
      pause = {};
    } catch (const std::exception& error) {
      spdlog::debug("store: keeping the last stop list of group {}: {}", group, error.what());
      pause = 100ms;
      const std::scoped_lock lock(mutex_);
      Contact& contact = contacts_[group];
      contact.failure = error.what();
      if (std::exchange(contact.is_fresh, false)) {
        contact.lost_at = std::chrono::steady_clock::now();
      }
      publish({});
    }
  }
}

// Throws Moved when the group gains slices, since it may lack their orders.
void StopListFollower::follow(Client& client, std::uint32_t group) {
  hold_own_deed(client, config_.of_group(group));
  heard_(*client.deed());
  const std::string name = name_of_store(client);
  give_back_lost_orders(client, name);
  WatchCursor cursor(read_all(client, name));
  client.watch(keys::kStopList, cursor,
               [&](const std::vector<Entry>& changes) { hear(group, changes); });
}

void StopListFollower::follow_new_groups() {
  while (1 + others_.size() < config_.count_groups()) {
    const auto group = static_cast<std::uint32_t>(1 + others_.size());
    others_.emplace_back([this, group](const std::stop_token& stop) { run(group, stop); });
  }
}

// Again at each try, as a disk may be mounted late. The file is read without the mutex, for which
// the daemon's thread may be waiting.
void StopListFollower::recall() {
  const auto knows_nothing = [this] { return known_.empty() && !has_read_; };
  if (const std::scoped_lock lock(mutex_); !knows_nothing()) return;
  Entries remembered = memory_.read().value_or(Entries{});
  const std::scoped_lock lock(mutex_);
  if (!knows_nothing()) return;
  known_ = std::move(remembered);
  merger_ = StopMerger(known_);
  publish(merger_.list());
}

std::string StopListFollower::last_source_of(int slice) const {
  for (const std::string& key : {source_key(slice), std::string(keys::kStoreName)}) {
    if (const auto name = known_.find(key); name != known_.end()) return name->second;
  }
  return "";
}

// An order that the same store lacks may have been undone, and then expired with its subscriber.
// One that is too new for that was lost with the disks that held it.
void StopListFollower::give_back_lost_orders(Client& client, const std::string& name) {
  Entries known;
  Slices from_here;
  {
    const std::scoped_lock lock(mutex_);
    known = known_;
    for (int slice = 0; slice < kSlices; ++slice) from_here[slice] = last_source_of(slice) == name;
  }
  const Date lately = date_now() - Orders::kForgottenFor / 2;
  Entries stored;
  client.scan(keys::kOrders, 0, [&](const Entry& entry) { stored[entry.key] = entry.value; });
  for (const auto& [key, value] : known) {
    if (!key.starts_with(keys::kOrders) || stored[key] == value || !serves(client, key)) continue;
    if (!can_be_merged(stored[key]) || !can_be_merged(value)) continue;
    const SubscriberId subscriber{keys::id_in(key)};
    const Orders orders = decode_orders(value);
    const Date given = std::max(orders.last_decided(), orders.forgotten.value_or(Date{}));
    if (!from_here[slice_of(subscriber)] || given >= lately) {
      merge_orders(client, subscriber, orders);
    }
  }
}

std::int64_t StopListFollower::read_all(Client& client, const std::string& name) {
  Entries stored;
  const std::int64_t revision = client.scan(keys::kStopList, 0, [&](Entry entry) {
    stored.emplace(std::move(entry.key), std::move(entry.value));
  });
  if (name_of_store(client) != name) throw Error("the store has been made anew");
  const Deed& deed = *client.deed();
  // With the count that the deed was read by, or else a lone group would seem to own nothing.
  const std::size_t groups = deed.held().all() ? 1 : config_.count_groups();
  if (const auto list = stored.find(std::string(keys::kGroups));
      list != stored.end() && deed.group == 0) {
    learn_groups(config_, list->second);
    follow_new_groups();
  }

  const std::scoped_lock lock(mutex_);
  Entries changes = merger_.hear_all(deed.group, groups, std::move(stored));
  has_read_ = true;
  Contact& contact = contacts_[deed.group];
  if (contact.name.empty() && deed.group == 0) contact.name = known_[std::string(keys::kStoreName)];
  const bool was_known = !contact.name.empty() || deed.group == 0;
  if (std::exchange(contact.name, name) != name && was_known) ++stores_found_;
  contact.is_fresh = true;
  if (is_intact(name)) store_made_ = std::max(store_made_, decode_date(name));
  if (deed.group == 0) known_[std::string(keys::kStoreName)] = name;
  for (int slice = 0; slice < kSlices; ++slice) {
    if (!deed.holds(slice) || merger_.source_of(slice) != deed.group) continue;
    known_.erase(source_key(slice));
    if (deed.group != 0) known_[source_key(slice)] = name;
  }
  note(changes);
  memory_.write(known_);
  publish(std::move(changes));
  return revision;
}

void StopListFollower::hear(std::uint32_t group, const std::vector<Entry>& changes) {
  Entries changed;
  std::optional<Deed> deed;
  for (const Entry& entry : changes) {
    changed[entry.key] = entry.value;
    if (entry.key == kDeedKey) deed = decode_deed(entry.value, group, config_.count_groups());
    if (entry.key == keys::kGroups && group == 0 && !entry.value.empty()) {
      learn_groups(config_, entry.value);
      follow_new_groups();
    }
  }
  if (deed) heard_(*deed);
  const std::scoped_lock lock(mutex_);
  if (deed && (deed->held() & ~merger_.deed_of(group).held()).any()) throw Moved(*deed);
  Entries merged = merger_.hear_changes(group, config_.count_groups(), changed);
  if (note(merged)) memory_.write(known_);
  publish(std::move(merged));
}

bool StopListFollower::note(const Entries& changes) {
  bool any = false;
  for (const auto& [key, value] : changes) {
    if (!key.starts_with(keys::kOrders)) continue;
    any = true;
    if (value.empty()) {
      known_.erase(key);
    } else if (is_intact(value)) {
      known_[key] = value;
    }
  }
  return any;
}

// A slice that has just left a group stays fresh while its heir is in touch, as that is being read.
Slices StopListFollower::stale_slices() const {
  const auto is_fresh = [this](std::uint32_t group) {
    const auto contact = contacts_.find(group);
    return contact != contacts_.end() && contact->second.is_fresh;
  };
  Slices stale;
  for (int slice = 0; slice < kSlices; ++slice) {
    const std::uint32_t source = merger_.source_of(slice);
    stale[slice] = !is_fresh(source) || !is_fresh(merger_.deed_of(source).owners[slice].group);
  }
  return stale;
}

void StopListFollower::publish(Entries changes) {
  post_([weak = std::weak_ptr(list_), changes = std::move(changes), stale = stale_slices(),
         stores_found = stores_found_, made = store_made_, changed = changed_](Time now) {
    const auto list = weak.lock();
    if (!list) return;
    const bool was_fresh = !list->stale && list->stale_slices.none();
    enter(changes, *list);
    list->stale = stale.all();
    list->stale_slices = stale;
    list->stores_found = stores_found;
    list->store_made = made;
    if (stale.none()) list->stale_since.reset();
    if (stale.any() && was_fresh) list->stale_since = now;
    if (changed) changed(*list);
  });
}

}  // namespace kvod::store
