#include "service/store/catalog/crowd_visit.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/core/crowd_subscribers.h"
#include "base/os/entropy.h"
#include "service/store/etcd/announced_groups.h"
#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCrowdsPatience = 10s;
constexpr Duration kGoneAfter = 20s;
constexpr Duration kLookForGroupsEvery = 1s;

// Takes the numbers that crowds have out of `free`.
void erase_the_departed(Client client, std::vector<int>& free) {
  std::vector<Json> operations(kCrowds);
  for (int number = 0; number < kCrowds; ++number) {
    operations[number] =
        when({exists(keys::crowd_present(number))}, {}, {erase(keys_under(keys::crowd(number)))});
  }
  const Json results = client.commit(std::move(operations)).results;
  std::erase_if(free, [&](int number) { return held(results.at(number)); });
}

}  // namespace

// The number is drawn at random because nodes remember the last crowd's viewers as admitted.
CrowdVisit::CrowdVisit(const StoreConfig& config) : config_(config) {
  Client first(config, kCrowdsPatience);
  learn_groups(config, first);
  std::vector<int> free(kCrowds);
  std::iota(free.begin(), free.end(), 0);
  for (const StoreConfig& group : config.groups()) {
    erase_the_departed({group, kCrowdsPatience}, free);
  }
  if (free.empty()) throw Error("{} crowds are playing already", kCrowds);
  number_ = free[os::fresh_seed() % free.size()];
  enter_new_groups();
  for (const StoreConfig& group : config.groups()) {
    Client client(group, kCrowdsPatience);
    while (!client.read(keys::crowd_present(number_))) rest({}, 10ms);
  }
  lookout_ = std::jthread([this](const std::stop_token& stop) {
    Client client(config_, kCrowdsPatience, stop);
    while (rest(stop, kLookForGroupsEvery)) {
      try {
        learn_groups(config_, client);
        enter_new_groups();
      } catch (const std::exception& error) {
        spdlog::debug("cannot ask the store for its groups: {}", error.what());
      }
    }
  });
}

CrowdVisit::~CrowdVisit() {
  lookout_ = {};
  presence_.clear();
  for (const StoreConfig& group : config_.groups()) {
    try {
      Client(group, kCrowdsPatience).commit({erase(keys_under(keys::crowd(number_)))});
    } catch (const std::exception& error) {
      spdlog::warn("the crowd's positions stay in the store until the next crowd: {}",
                   error.what());
    }
  }
}

void CrowdVisit::enter_new_groups() {
  while (presence_.size() < config_.count_groups()) {
    presence_.emplace_back(config_.of_group(presence_.size()), keys::crowd_present(number_),
                           kGoneAfter);
  }
}

SubscriberId CrowdVisit::first_subscriber() const { return first_of_crowd(number_); }

}  // namespace kvod::store
