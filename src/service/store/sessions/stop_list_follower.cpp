#include "service/store/sessions/stop_list_follower.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

void enter(const Entry& entry, StopList& list) {
  const SubscriberId subscriber{keys::id_in(entry.key)};
  if (!entry.key.starts_with(keys::kDisplaced)) {
    auto& listed = entry.key.starts_with(keys::kBlocked) ? list.blocked : list.being_forgotten;
    listed.erase(subscriber);
    if (!entry.value.empty()) listed.insert(subscriber);
    return;
  }
  list.displaced.erase(subscriber);
  try {
    if (!entry.value.empty()) list.displaced.emplace(subscriber, decode_household(entry.value));
  } catch (const Error& error) {
    spdlog::error("store: {}: {}", entry.key, error.what());
  }
}

}  // namespace

StopListFollower::StopListFollower(const StoreConfig& config, Post post)
    : post_(std::move(post)),
      thread_([this, config](const std::stop_token& stop) { run(config, stop); }) {}

void StopListFollower::run(const StoreConfig& config, const std::stop_token& stop) {
  Client client(config, 2s, stop);
  do {
    try {
      const auto whole = std::make_shared<StopList>();
      const std::int64_t revision =
          client.scan(keys::kStopList, 0, [&](const Entry& entry) { enter(entry, *whole); });
      change([whole](StopList& list) { list = std::move(*whole); });
      client.watch(keys::kStopList, revision, [this](std::vector<Entry> entries) {
        change([entries = std::move(entries)](StopList& list) {
          for (const Entry& entry : entries) enter(entry, list);
        });
      });
    } catch (const std::exception& error) {
      spdlog::debug("store: keeping the last stop list: {}", error.what());
    }
  } while (rest(stop, 100ms));
}

void StopListFollower::change(std::function<void(StopList&)> how) {
  post_([weak = std::weak_ptr(list_), how = std::move(how)](Time) {
    if (const auto list = weak.lock()) how(*list);
  });
}

}  // namespace kvod::store
