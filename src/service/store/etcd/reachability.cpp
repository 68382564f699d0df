#include "service/store/etcd/reachability.h"

#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 3s;  // longer than an election
constexpr Duration kTryEvery = 2s;
constexpr Duration kRetryEvery = 100ms;

}  // namespace

Reachability::Reachability(const StoreConfig& config)
    : thread_([this, config](const std::stop_token& stop) { keep_trying(stop, config); }) {}

Troubles Reachability::troubles() const {
  const std::lock_guard lock(mutex_);
  return troubles_;
}

void Reachability::keep_trying(const std::stop_token& stop, const StoreConfig& config) {
  Client client(config, kPatience, stop);
  for (Duration pause{}; rest(stop, pause);) {
    Troubles found;
    try {
      // Every node asks, so this must not be a write to the log.
      if (store::found(client.look_up({get(one_key(keys::kRestoring))}).at(0))) {
        found.push_back({"restore_unfinished",
                         "a restore has not finished, so backups and changes to the catalog are "
                         "refused. If it has stopped, repeat it"});
      }
    } catch (const std::exception& error) {
      found.push_back({"store_unreachable",
                       fmt::format("cannot reach the store, so saves and changes to the catalog "
                                   "wait: {}",
                                   error.what())});
    }
    pause = found.empty() ? kTryEvery : kRetryEvery;
    const std::lock_guard lock(mutex_);
    troubles_ = std::move(found);
  }
}

}  // namespace kvod::store
