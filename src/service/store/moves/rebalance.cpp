#include "service/store/moves/rebalance.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "base/os/entropy.h"
#include "service/store/etcd/announced_groups.h"
#include "service/store/etcd/client.h"
#include "service/store/moves/mover.h"
#include "service/store/subscribers/whole_groups.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using States = std::map<std::uint32_t, GroupState>;

constexpr Duration kPatience = 30s;
constexpr Duration kPatienceToLook = 2s;
// Longer than an election. Taking over from a mover that is only slow costs it one move.
constexpr Duration kAbandonedAfter = 5s;
constexpr Duration kBetweenMembers = 200ms;  // so that they do not take over from each other
constexpr Duration kLookAgain = 200ms;
constexpr Duration kBetweenLooks = 1s;
constexpr Duration kBetweenSurveys = 30s;
constexpr int kMostTurnsLost = 5;

bool has_places(Client& client) {
  Json range = keys_under(keys::kViewings);
  range.update({{"limit", 1}, {"keys_only", true}});
  return found(client.look_up({get(range)}).at(0)).has_value();
}

class EtcdLink final : public GroupLink {
 public:
  EtcdLink(const StoreConfig& group, Duration patience, const std::stop_token& stop)
      : client(group, patience, stop) {}

  kv::TransactionResult commit(kv::Transaction& request) override {
    return client.commit_message(request);
  }
  kv::TransactionResult look_up(kv::Transaction& reads) override {
    return client.look_up_message(reads);
  }

  Client client;
};

// Group 0 has no deed, though another group has slices.
bool is_claimed_past_group_0(const States& states) {
  const auto claims = [](const auto& each) { return each.second.deed.held().any(); };
  return states.contains(0) && states.at(0).deed.stored.empty() &&
         std::ranges::any_of(states, claims);
}

class Links {
 public:
  Links(const StoreConfig& config, Duration patience, const std::stop_token& stop = {}) {
    for (const StoreConfig& group : config.groups()) links_.emplace_back(group, patience, stop);
  }

  std::size_t size() const { return links_.size(); }
  Client& client(std::uint32_t group) { return links_.at(group).client; }

  GroupState read(std::uint32_t group) try {
    return GroupState::read(links_.at(group), group, size());
  } catch (const Unanswered& silence) {
    throw Unanswered("group {}: {}", group, silence.what());
  }

  Mover take_turn(const States& in, Mover::Sizes sizes) {
    // Settling would sweep group 0's places away, as an old copy of theirs.
    if (is_claimed_past_group_0(in) && has_places(client(0))) throw Error("{}", kTwoOwners);
    std::map<std::uint32_t, GroupLink*> links;
    for (const auto& [group, state] : in) links[group] = &links_.at(group);
    return {links, size(), os::fresh_seed(), sizes};
  }

  // Call after a turn in every group is taken, and before the first move.
  void accept_unused_groups() {
    for (std::uint32_t group = 1; group < size(); ++group) {
      accept_if_unused(client(0), client(group), group);
    }
  }

 private:
  std::deque<EtcdLink> links_;
};

// Tells a mover that is at work from one that is gone.
class Stillness {
 public:
  // How long these states have stood with no mover at work, which is negative while one may be.
  Duration observe(const States& states, Time now) {
    if (std::exchange(last_, states) != states) since_ = now;
    const bool is_taken =
        std::ranges::any_of(states, [](const auto& each) { return each.second.is_taken(); });
    return now - since_ - (is_taken ? kAbandonedAfter : 0s);
  }

 private:
  States last_;
  Time since_;
};

Deeds deeds_in(const States& states) {
  Deeds deeds;
  for (const auto& [group, state] : states) deeds[group] = state.deed;
  return deeds;
}

bool is_new(Links& links, const States& states) {
  const auto has_no_deed = [](const auto& each) { return each.second.deed.stored.empty(); };
  return states.size() == links.size() && std::ranges::all_of(states, has_no_deed) &&
         !has_places(links.client(0));
}

constexpr Mover::Sizes kForANewStore{.slices = keys::kSlices};

States await_turn(Links& links) {
  for (Stillness stillness;; rest({}, kLookAgain)) {
    States states;
    for (std::uint32_t group = 0; group < links.size(); ++group) states[group] = links.read(group);
    if (stillness.observe(states, Clock::now()) >= 0s) return states;
  }
}

class Settler {
 public:
  Settler(const StoreConfig& config, std::size_t member, const std::stop_token& stop)
      : config_(config),
        stop_(stop),
        links_(config, kPatienceToLook, stop),
        delay_(static_cast<int>(config.group * config.members.size() + member) * kBetweenMembers) {}

  std::size_t groups() const { return links_.size(); }

  // Returns when to look again.
  Duration look() {
    // Only the others' deeds show that this group's disks have gone back.
    // The members of a group 0 that was made anew may know of no other.
    if (Clock::now() < next_survey_ && is_calm(links_.read(config_.group)) &&
        is_calm(links_.read(0))) {
      return kBetweenLooks;
    }
    const States states = survey();
    if (has_lost_the_others(states)) announce_groups(links_.client(0), config_);
    const Duration still = stillness_.observe(states, Clock::now());
    if (!needs_settling(states)) {
      next_survey_ = Clock::now() + kBetweenSurveys;
      return kBetweenLooks;
    }
    next_survey_ = {};
    if (still < delay_) return std::min(delay_ - still, kBetweenLooks);
    settle(states);
    return kBetweenLooks;
  }

 private:
  static bool is_calm(const GroupState& state) {
    return !state.is_taken() && !state.deed.stored.empty() && !state.deed.departure;
  }

  bool has_lost_the_others(const States& states) {
    return is_claimed_past_group_0(states) && !has_places(links_.client(0));
  }

  bool needs_settling(const States& states) const {
    const Deeds deeds = deeds_in(states);
    return std::ranges::any_of(states, [](const auto& each) { return each.second.is_taken(); }) ||
           settled(deeds, groups()) != deeds;
  }

  States survey() {
    States states;
    for (std::uint32_t group = 0; group < groups(); ++group) {
      try {
        states[group] = links_.read(group);
      } catch (const Unanswered& silence) {
        spdlog::debug("store: settling without {}", silence.what());
      }
    }
    return states;
  }

  void settle(const States& states) {
    spdlog::info("store: settling which group has which subscribers");
    Links links(config_, kPatience, stop_);
    const bool deals = is_new(links, states);
    if (deals) announce_groups(links.client(0), config_);
    Mover mover = links.take_turn(states, kForANewStore);
    if (deals) links.accept_unused_groups();
    while (deals && mover.move_next()) {
    }
    mover.finish();
  }

  const StoreConfig& config_;
  std::stop_token stop_;
  Links links_;
  Duration delay_;
  Stillness stillness_;
  Time next_survey_;
};

}  // namespace

Deeds rebalance(const StoreConfig& config, const std::function<void(const Transfer&)>& moved) {
  Client first(config.of_group(0), kPatience);
  learn_groups(config, first);
  Links links(config, kPatience);
  // A lone group that has never had a deed is given none.
  if (links.size() == 1) {
    if (Deed deed = links.read(0).deed; deed.stored.empty()) return {{0, std::move(deed)}};
  }
  for (int turns_lost = 0;;) {
    try {
      const States states = await_turn(links);
      announce_groups(first, config);
      Mover mover = links.take_turn(states, is_new(links, states) ? kForANewStore : Mover::Sizes{});
      links.accept_unused_groups();
      while (const std::optional<Transfer> transfer = mover.move_next()) {
        turns_lost = 0;
        if (moved) moved(*transfer);
      }
      mover.finish();
      return mover.deeds();
    } catch (const TurnLost&) {
      if (++turns_lost == kMostTurnsLost) throw;
    }
  }
}

void run_settling(const StoreConfig& config, std::size_t member, const std::stop_token& stop) {
  std::optional<Settler> settler;
  for (Duration pause{}; rest(stop, pause);) {
    pause = kBetweenLooks;
    const std::size_t groups = config.count_groups();  // more may have been announced
    if (groups == 1) continue;
    if (!settler || settler->groups() != groups) settler.emplace(config, member, stop);
    try {
      pause = settler->look();
    } catch (const std::exception& error) {
      spdlog::debug("store: nothing is settled this time: {}", error.what());
    }
  }
}

}  // namespace kvod::store
