#include "service/store/catalog/crowd_visit.h"

#include <spdlog/spdlog.h>

#include "base/core/crowd_subscribers.h"
#include "base/os/entropy.h"
#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCrowdsPatience = 10s;
constexpr Duration kGoneAfter = 20s;

// Returns the numbers that no crowd has.
std::vector<int> erase_the_departed(Client& client) {
  std::vector<Json> operations(kCrowds);
  for (int number = 0; number < kCrowds; ++number) {
    operations[number] =
        when({exists(keys::crowd_present(number))}, {}, {erase(keys_under(keys::crowd(number)))});
  }
  const Json results = client.commit(std::move(operations)).results;
  std::vector<int> free;
  for (int number = 0; number < kCrowds; ++number) {
    if (!held(results.at(number))) free.push_back(number);
  }
  return free;
}

}  // namespace

// The number is drawn at random because nodes remember the last crowd's viewers as admitted.
CrowdVisit::CrowdVisit(const StoreConfig& config) : config_(config) {
  Client client(config, kCrowdsPatience);
  const std::vector<int> free = erase_the_departed(client);
  if (free.empty()) throw Error("{} crowds are playing already", kCrowds);
  number_ = free[os::fresh_seed() % free.size()];
  presence_.emplace(config, keys::crowd_present(number_), kGoneAfter);
  while (!client.read(keys::crowd_present(number_))) rest({}, 10ms);
}

CrowdVisit::~CrowdVisit() {
  presence_.reset();
  try {
    Client(config_, kCrowdsPatience).commit({erase(keys_under(keys::crowd(number_)))});
  } catch (const std::exception& error) {
    spdlog::warn("the crowd's positions stay in the store until the next crowd: {}", error.what());
  }
}

SubscriberId CrowdVisit::first_subscriber() const { return first_of_crowd(number_); }

}  // namespace kvod::store
