#include "service/store/etcd/router.h"

#include <algorithm>
#include <mutex>
#include <thread>

#include "service/store/etcd/announced_groups.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kBetweenQuestions = 50ms;  // a fence lasts for a few of these
constexpr Duration kPatienceForADeed = 2s;

}  // namespace

Router::Router(const StoreConfig& config, Duration patience, std::stop_token stop, Vet vet)
    : config_(config),
      patience_(patience),
      stop_(std::move(stop)),
      vet_(std::move(vet)),
      map_(config.count_groups()),
      may_lack_groups_(config.count_groups() == 1) {}

Client& Router::client_of(std::uint32_t group) {
  return clients_.try_emplace(group, config_.of_group(group), patience_, stop_).first->second;
}

Client& Router::client_for(int slice) {
  const Time give_up = Clock::now() + patience_;
  // A group 0 that was made anew has no deed for a moment, and would pass for the only one.
  if (may_lack_groups_) {
    learn_groups(config_, client_of(0));
    if (config_.count_groups() > 1) map_.hear({.group = 0});
    may_lack_groups_ = false;
  }
  std::optional<std::uint32_t> group;
  while (!(group = map_.group_of(slice))) seek_owner(slice, give_up);
  Client& client = client_of(*group);
  client.hold(map_.deed_of(*group));
  if (vet_) vet_(client);
  return client;
}

// Asks all groups at once, until one serves the slice or group 0 tells of more.
void Router::seek_owner(int slice, Time give_up) {
  const std::vector<StoreConfig> groups = config_.groups();
  std::stop_source found;
  std::vector<std::string> failures(groups.size());
  const auto keep_asking = [&](const StoreConfig& group) {
    Client client(group, kPatienceForADeed, found.get_token());
    do {
      try {
        map_.hear(read_deed(client, group.group, groups.size()));
        if (group.group == 0 && !map_.group_of(slice)) learn_groups(config_, client);
        failures[group.group].clear();
      } catch (const std::exception& error) {
        failures[group.group] = error.what();
      }
      if (map_.group_of(slice) || config_.count_groups() > groups.size()) found.request_stop();
    } while (Clock::now() < give_up && rest(found.get_token(), kBetweenQuestions));
  };
  {
    const std::stop_callback interrupt(stop_, [&] { found.request_stop(); });
    std::vector<std::jthread> askers;
    askers.reserve(groups.size());
    for (const StoreConfig& group : groups) askers.emplace_back(keep_asking, std::cref(group));
  }
  if (found.stop_requested() && !stop_.stop_requested()) return;
  for (std::size_t group = 0; group < groups.size(); ++group) {
    if (!failures[group].empty()) throw Unanswered("group {}: {}", group, failures[group]);
  }
  throw Error(
      "no group of the store serves slice {} of the subscribers: `kvod store rebalance` deals them",
      slice);
}

void Router::in_every_slice(const std::function<void(Client&, const Slices&)>& work) {
  Slices left = ~Slices();
  for (int first = 0; first < kSlices; ++first) {
    if (!left[first]) continue;
    left &= ~in_slice(first, [&](Client& client) {
      const std::uint32_t group = client.deed()->group;
      Slices slices;
      for (int slice = first; slice < kSlices; ++slice) {
        slices[slice] = left[slice] && map_.group_of(slice) == group;
      }
      work(client, slices);
      return slices;
    });
  }
}

std::vector<Entry> Router::gather(const Read& read) {
  std::vector<Entry> all;
  in_every_slice([&](Client& client, const Slices& slices) {
    const auto sorted = std::ssize(all);
    for (Entry& entry : read(client)) {
      // A key that names no subscriber is damaged, and is left for the caller to find so.
      const std::optional<int> slice = slices.all() ? std::nullopt : slice_of_key(entry.key);
      if (!slice || slices[*slice]) all.push_back(std::move(entry));
    }
    std::ranges::inplace_merge(all, all.begin() + sorted, {}, &Entry::key);
  });
  return all;
}

std::vector<Entry> Router::read_all(const Json& range) {
  return gather([&](Client& client) { return client.read_all(range); });
}

bool serves(const Client& client, std::string_view key) {
  return !client.deed() || client.deed()->serves_key(key);
}

void hold_own_deed(Client& client, const StoreConfig& config) {
  client.hold(read_deed(client, config.group, config.count_groups()));
}

}  // namespace kvod::store
