// A seeded model of moving slices. It runs the real mover, deeds, map and list of stops over groups
// in memory, and knows what each key should hold at every instant.
#include "service/store/moves/mover.h"

#include <gmock/gmock.h>

#include <deque>
#include <semaphore>
#include <thread>

#include "base/core/crowd_subscribers.h"
#include "base/core/random.h"
#include "service/store/etcd/under_deed.h"
#include "service/store/moves/test_group.h"
#include "service/store/slices/slice_map.h"
#include "service/store/slices/stop_merger.h"

namespace kvod::store {
namespace {

constexpr std::uint32_t kMostGroups = 5;
constexpr int kRequestsOfMovers = 900;  // in one history
constexpr std::uint64_t kSeeds = 150;

// The model breaks a rule by changing what is sent or heard, so the product has no switch for it.
enum class Broken : std::uint8_t {
  kNothing,
  kWritesCompareTheDeed,
  kReadsCompareTheDeed,
  kWritesLeaveATrail,
  kErasuresLeaveATrail,
  kTheFenceRefusesWrites,
  kTheLastCopyFollowsTheFence,
  kMoversCompareTheirTurn,
  kMoversCheckWhatTheyRead,
  kHalfMadeCopiesAreSwept,
  kAFenceIsLiftedOnTheHeirsWord,
  kTheLaterEpochWins,
  kStopsComeFromTheOwner,
};

class Dropped : public std::exception {};  // the mover was killed, or gave up on a group

std::vector<std::string> keys_of(SubscriberId subscriber) {
  const std::string viewing = keys::of(Viewing{subscriber, TitleId{1}});
  const std::string record = keys::of(SessionName{.subscriber = subscriber});
  if (crowd_of(subscriber)) return {viewing, record, keys::household(subscriber)};
  return {viewing,
          keys::pack_of(viewing),
          record,
          keys::pack_of(record),
          keys::household(subscriber),
          keys::under(keys::kOrders, subscriber),
          keys::forgotten(subscriber, Date{})};
}

std::string value_of(const Entries& entries, std::string_view key) {
  const auto found = entries.find(std::string(key));
  return found == entries.end() ? "" : found->second;
}

Entries stops_in(const Entries& entries) {
  const std::string prefix(keys::kStopList);
  return {entries.lower_bound(prefix), entries.lower_bound(past(prefix))};
}

template <typename Predicate>
void remove_if(kv::Operations& operations, Predicate goes) {
  operations.erase(std::remove_if(operations.begin(), operations.end(), goes), operations.end());
}

class World {
 public:
  struct Counts {
    std::uint64_t moves = 0;
    std::uint64_t turns_lost = 0;
    std::uint64_t refusals = 0;
    std::uint64_t answers_checked = 0;
    std::uint64_t groups_lost = 0;
  };

  // The store begins as a used one of one group, with no deed.
  World(std::uint64_t seed, Broken broken) : random_(seed), broken_(broken) {
    Entries first;
    for (std::uint64_t i = 0; i < 6; ++i) {
      const std::uint64_t number = i == 0 ? raw(first_of_crowd(1)) + seed : random_.next() >> 1;
      for (const std::string& key : keys_of(SubscriberId{number})) {
        if (truth_.contains(key)) continue;
        keys_.push_back(key);
        truth_[key] = {first[key] = "first"};
      }
    }
    groups_[0].data = TestGroup(first);
    homes_.fill({.group = 0});
    for (std::uint32_t group = 0; group < kMostGroups; ++group) groups_[group].deed.group = group;
    loses_groups_ = random_.chance(0.4);
    kill_chance_ = random_.between(0, 0.02);
    switch_chance_ = random_.chance(0.5) ? 0.003 : 0.1;
  }

  // Returns the first promise that was broken, if any.
  std::string run(Counts& counts) {
    counts_ = &counts;
    {
      const std::jthread one([this] { play_movers(0); });
      const std::jthread other([this] { play_movers(1); });
      batons_[0].release();
    }
    if (fault_.empty()) end_in_peace();
    return fault_;
  }

 private:
  struct Group {
    TestGroup data;
    Deed deed;
    bool is_cut = false;
    int losses = 0;  // of all its disks at once
  };
  struct Node {
    struct Cursor {
      std::size_t state = 0;
      int losses = -1;  // unless this is its group's, it must scan afresh
    };

    SliceMap map{1};
    StopMerger stops;
    Entries naive_stops;
    std::array<Cursor, kMostGroups> cursors;
    std::map<std::string, std::size_t> seen;  // how far along its history each stop has come
  };
  struct Request {
    std::uint32_t group = 0;
    kv::Transaction transaction;
    Node* node = nullptr;  // none for a late copy of a mover's
    Deed deed;
    Entry entry;
    bool writes = false;
  };

  class Link final : public GroupLink {
   public:
    Link(World& world, int thread, std::uint32_t group)
        : world_(world), thread_(thread), group_(group) {}

    kv::TransactionResult commit(kv::Transaction& request) override {
      return world_.commit_for_mover(thread_, group_, request);
    }
    kv::TransactionResult look_up(kv::Transaction& reads) override {
      return world_.look_up_for_mover(thread_, group_, reads);
    }

   private:
    World& world_;
    int thread_;
    std::uint32_t group_;
  };

  bool is_over() const { return requests_ >= kRequestsOfMovers || !fault_.empty(); }
  void fail(const std::string& fault) { fault_ = fault_.empty() ? fault : fault_; }
  std::uint32_t any_group() { return static_cast<std::uint32_t>(random_.below(known_groups_)); }

  // Two threads run one mover after another. Only one runs at a time, so a seed has one history.
  void play_movers(int thread) {
    batons_[thread].acquire();
    while (!is_over()) {
      // Some have an old cluster file, and some are members that reach only part of the store.
      const std::uint32_t groups = known_groups_ - (random_.chance(0.1) ? 1 : 0);
      std::set<std::uint32_t> reached;
      const bool is_a_member = random_.chance(0.3);
      for (std::uint32_t group = 0; group < groups; ++group) {
        if (!is_a_member || random_.chance(0.7)) reached.insert(group);
      }
      try {
        move(thread, reached, groups);
        if (!is_a_member && known_groups_ < kMostGroups) ++known_groups_;
      } catch (const TurnLost&) {
        ++counts_->turns_lost;
      } catch (const Dropped&) {
        continue;
      } catch (const Error& error) {
        if (groups == kMostGroups && broken_ == Broken::kNothing) fail(error.what());
      }
    }
    ended_[thread] = true;
    batons_[1 - thread].release();
  }

  void move(int thread, const std::set<std::uint32_t>& reached, std::size_t groups) {
    std::deque<Link> links;
    std::map<std::uint32_t, GroupLink*> pointers;
    for (const std::uint32_t group : reached) {
      pointers[group] = &links.emplace_back(*this, thread, group);
    }
    Mover mover(pointers, groups, random_.next(),
                {.slices = 30 + random_.below(100), .keys = 1 + random_.below(6)});
    while (reached.size() == groups && mover.move_next()) ++counts_->moves;
    mover.finish();
  }

  void let_time_pass(int thread) {
    if (is_at_peace_) return;
    ++requests_;
    while (random_.chance(0.7)) happen();
    if (!ended_[1 - thread] && random_.chance(switch_chance_)) {
      batons_[1 - thread].release();
      batons_[thread].acquire();
    }
    if (is_over()) throw Dropped();
  }

  bool is_dropped(std::uint32_t group) {
    return !is_at_peace_ && (groups_[group].is_cut || random_.chance(kill_chance_));
  }

  kv::TransactionResult commit_for_mover(int thread, std::uint32_t group,
                                         kv::Transaction& request) {
    let_time_pass(thread);
    tamper_with_write(group, *request.mutable_success(0)->mutable_transaction());
    const bool is_lost = is_dropped(group);
    if (is_lost || random_.chance(0.05)) in_flight_.push_back({group, request});
    if (is_lost) throw Dropped();
    if (random_.chance(0.05)) commit(group, request);  // and its answer is lost
    return commit(group, request);
  }

  // A member that is behind, or has an old disk, answers from the past.
  kv::TransactionResult look_up_for_mover(int thread, std::uint32_t group, kv::Transaction& reads) {
    let_time_pass(thread);
    if (is_dropped(group)) throw Dropped();
    const TestGroup& data = groups_[group].data;
    const std::size_t last = data.states().size() - 1;
    const bool is_behind = !is_at_peace_ && random_.chance(0.01);
    kv::TransactionResult answer = data.look_up(
        reads, is_behind ? last - std::min<std::size_t>(last, random_.below(40)) : last);
    tamper_with_answer(group, reads, answer);
    return answer;
  }

  kv::TransactionResult commit(std::uint32_t index, const kv::Transaction& request) {
    kv::TransactionResult answer = groups_[index].data.commit(request);
    read_deed(index);
    return answer;
  }

  void read_deed(std::uint32_t index) {
    Group& group = groups_[index];
    const std::string stored = value_of(group.data.now(), kDeedKey);
    if (stored == group.deed.stored) return;
    group.deed = decode_deed(stored, index, kMostGroups);
    for (int slice = 0; slice < keys::kSlices; ++slice) {
      const Deed::Owner& claim = group.deed.owners[slice];
      if (group.deed.holds(slice) && claim.epoch > homes_[slice].epoch) homes_[slice] = claim;
    }
  }

  void happen() {
    const double draw = random_.unit();
    Node& node = nodes_[random_.below(nodes_.size())];
    if (draw < 0.35) return send(node);
    if (draw < 0.7) return deliver();
    if (draw < 0.998) return follow(node, any_group());
    if (draw < 0.999) return void(groups_[any_group()].is_cut = true);
    if (loses_groups_) lose_disks(any_group());
  }

  void send(Node& node) {
    const std::string& key = keys_[random_.below(keys_.size())];
    const std::optional<std::uint32_t> routed = node.map.group_of(*slice_of_key(key));
    // One that has no route tries any group, as the deed alone must keep it out.
    Request request{.group = routed ? *routed : any_group(), .node = &node, .entry = {key}};
    request.deed = node.map.deed_of(request.group);
    request.writes = random_.chance(0.6);
    if (request.writes && random_.chance(0.7)) request.entry.value = std::to_string(++saves_);
    kv::Transaction& inner = *request.transaction.add_success()->mutable_transaction();
    kv::add_get(*inner.mutable_success(), key);
    if (request.writes) kv::add_write(*inner.mutable_success(), request.entry);
    try {
      put_under_deed(request.transaction, as_sent(request.deed));
    } catch (const Moved&) {
      return;
    }
    tamper_with_request(request);
    in_flight_.push_back(std::move(request));
  }

  // Mostly the latest, so that a few are very late.
  void deliver() {
    if (random_.chance(0.3)) groups_[any_group()].is_cut = false;
    if (in_flight_.empty()) return;
    const std::size_t at =
        random_.chance(0.8) ? in_flight_.size() - 1 : random_.below(in_flight_.size());
    if (groups_[in_flight_[at].group].is_cut) return;
    if (in_flight_[at].node == nullptr && random_.chance(0.9)) {
      return std::swap(in_flight_[at], in_flight_[random_.below(in_flight_.size())]);
    }
    const Request request = std::move(in_flight_[at]);
    in_flight_.erase(in_flight_.begin() + static_cast<std::ptrdiff_t>(at));
    kv::TransactionResult answer = commit(request.group, request.transaction);
    if (request.node == nullptr) return;
    try {
      settle_under_deed(request.transaction, answer, request.deed);
      judge(request, answer.responses(0).transaction());
    } catch (const Moved& moved) {
      ++counts_->refusals;
      request.node->map.hear(moved.deed);
    }
  }

  // A group that has lost all three disks may claim slices that have left it, until it is settled.
  // Nothing can keep those promises, as nothing could for a lone group.
  void judge(const Request& request, const kv::TransactionResult& result) {
    const std::string& key = request.entry.key;
    const int slice = *slice_of_key(key);
    if (groups_[request.group].losses > 0 && homes_[slice].group != request.group) return;
    if (result.responses_size() != (request.writes ? 2 : 1)) fail("the trail shows in an answer");
    check(key, kv::first_found(result.responses(0)).value_or(Entry{}).value);
    if (request.writes) truth_[key].push_back(request.entry.value);
  }

  void check(const std::string& key, const std::string& value) {
    if (on_lost_disks_[*slice_of_key(key)]) return;
    ++counts_->answers_checked;
    const std::string& truth = truth_.at(key).back();
    if (value == truth) return;
    fail(fmt::format("{}: {} has '{}' for '{}'", truth.empty() ? "revived" : "lost", key, value,
                     truth));
  }

  void follow(Node& node, std::uint32_t index) {
    const Group& group = groups_[index];
    Node::Cursor& cursor = node.cursors[index];
    const auto& states = group.data.states();
    if (group.is_cut) return;
    Entries changed;
    if (cursor.losses != group.losses || random_.chance(0.01)) {
      cursor = {states.size() - 1, group.losses};
      changed = stops_in(group.data.now());
      node.stops.hear_all(index, known_groups_, changed);
    } else {
      const Entries before = stops_in(*states[cursor.state]);
      cursor.state = std::min(states.size() - 1, cursor.state + 1 + random_.below(12));
      changed = stops_in(*states[cursor.state]);
      for (const auto& [key, value] : before) {
        if (changed[key] == value) changed.erase(key);
      }
      node.stops.hear_changes(index, known_groups_, changed);
    }
    for (const auto& [key, value] : changed) node.naive_stops[key] = value;
    if (random_.chance(0.1)) node.map.hear(node.stops.deed_of(index));
    check_stops(node);
  }

  // A node may be behind, but it shows only what was ordered, and never goes back.
  void check_stops(Node& node) {
    const bool is_naive = broken_ == Broken::kStopsComeFromTheOwner;
    for (const std::string& key : keys_) {
      const int slice = *slice_of_key(key);
      if (!key.starts_with(keys::kStopList) || on_lost_disks_[slice]) continue;
      const std::uint32_t source = node.stops.source_of(slice);
      if (source == Deed::kNobody ||
          (groups_[source].losses > 0 && source != homes_[slice].group)) {
        continue;
      }
      const std::string value = value_of(is_naive ? node.naive_stops : node.stops.list(), key);
      const std::vector<std::string>& history = truth_.at(key);
      std::size_t& seen = node.seen[key];
      while (seen < history.size() && history[seen] != value) ++seen;
      if (seen == history.size()) fail(fmt::format("false stop: {} shows '{}'", key, value));
    }
  }

  // All three at once, which loses the slices that live in the group, and must harm no other.
  void lose_disks(std::uint32_t index) {
    Group& group = groups_[index];
    ++group.losses;
    ++counts_->groups_lost;
    for (int slice = 0; slice < keys::kSlices; ++slice) {
      if (homes_[slice].group == index) on_lost_disks_.set(slice);
    }
    if (random_.chance(0.2)) {
      group.data.wipe();
    } else {
      group.data.go_back_to(random_.below(group.data.states().size()));
    }
    read_deed(index);
  }

  // One more mover, undisturbed, leaves each key once, in its even share.
  void end_in_peace() {
    is_at_peace_ = true;
    known_groups_ = kMostGroups;
    for (Group& group : groups_) group.is_cut = false;
    try {
      move(0, {0, 1, 2, 3, 4}, kMostGroups);
    } catch (const Error& error) {
      return fail(error.what());
    }
    while (!in_flight_.empty()) deliver();
    Slices owned;
    for (const Group& group : groups_) {
      owned |= group.deed.held();
      if (group.deed.held().count() != (group.deed.group == 0 ? 0 : 64)) fail("uneven shares");
      for (const std::string& key : keys_) {
        if (group.deed.holds_key(key)) check(key, value_of(group.data.now(), key));
      }
      for (const auto& [key, value] : group.data.now()) {
        if (!group.deed.serves_key(key) || key.starts_with(kTrail)) fail("left behind: " + key);
      }
    }
    if (!owned.all()) fail("a slice has no owner");
    for (Node& node : nodes_) expect_to_catch_up(node);
  }

  void expect_to_catch_up(Node& node) {
    Entries stops;
    for (std::uint32_t index = 0; index < kMostGroups; ++index) {
      const Group& group = groups_[index];
      const Node::Cursor& cursor = node.cursors[index];
      while (cursor.losses != group.losses || cursor.state + 1 < group.data.states().size()) {
        follow(node, index);
      }
      node.map.hear(group.deed);
      stops.merge(stops_in(group.data.now()));
    }
    stops.erase(std::string(kDeedKey));
    if (node.stops.list() != stops) fail("false stop: a node's list stays behind");
    for (int slice = 0; slice < keys::kSlices; ++slice) {
      if (!node.map.group_of(slice)) fail("a node finds no owner");
    }
  }

  Deed as_sent(Deed deed) const {
    if (broken_ == Broken::kTheFenceRefusesWrites && deed.departure) {
      deed.departure->stage = Deed::Departure::Stage::kCopying;
    }
    return deed;
  }

  void tamper_with_request(Request& request) const {
    if (broken_ ==
        (request.writes ? Broken::kWritesCompareTheDeed : Broken::kReadsCompareTheDeed)) {
      request.transaction.clear_compare();
    }
    if (broken_ ==
        (request.entry.value.empty() ? Broken::kErasuresLeaveATrail : Broken::kWritesLeaveATrail)) {
      remove_if(*request.transaction.mutable_success(0)->mutable_transaction()->mutable_success(),
                [](const kv::Operation& one) { return one.put().key().starts_with(kTrail); });
    }
  }

  void tamper_with_write(std::uint32_t group, kv::Transaction& swap) const {
    if (broken_ == Broken::kMoversCompareTheirTurn) swap.clear_compare();
    const Deed& before = groups_[group].deed;
    const kv::Operation& first = swap.success(0);
    if (broken_ == Broken::kAFenceIsLiftedOnTheHeirsWord && before.departure &&
        swap.success_size() == 1 && swap.compare(0).value().ends_with(" 0") && first.has_put()) {
      Deed lifted = before;
      lifted.departure.reset();
      kv::add_write(*swap.mutable_success(), {std::string(kDeedKey), encode(lifted)});
    }
  }

  void tamper_with_answer(std::uint32_t index, const kv::Transaction& reads,
                          kv::TransactionResult& answer) const {
    const Group& group = groups_[index];
    const std::string& first = reads.success(0).range().key();
    const bool is_a_first_look = first == kDeedKey;
    kv::RangeResult& found = *answer.mutable_responses(0)->mutable_range();
    const std::optional<Deed::Departure>& departure = group.deed.departure;
    if (broken_ == Broken::kMoversCheckWhatTheyRead && !is_a_first_look) {
      *answer.mutable_responses()->rbegin() =
          *group.data.look_up(reads, group.data.states().size() - 1).responses().rbegin();
    }
    const bool hides_the_trail = broken_ == Broken::kTheLastCopyFollowsTheFence && departure &&
                                 departure->stage == Deed::Departure::Stage::kFenced;
    const bool hides_litter = broken_ == Broken::kHalfMadeCopiesAreSwept && !departure &&
                              reads.success(0).range().keys_only() && !is_at_peace_;
    if ((hides_the_trail && first.starts_with(kTrail)) || hides_litter) found.Clear();
    if (broken_ == Broken::kTheLaterEpochWins && is_a_first_look && !found.kvs().empty()) {
      Deed deed = group.deed;
      for (Deed::Owner& owner : deed.owners) owner.epoch = 1;
      found.mutable_kvs(0)->set_value(toggle_key_mark(kDeedKey, encode(deed)));
    }
  }

  Random random_;
  Broken broken_;
  Counts* counts_ = nullptr;
  bool loses_groups_ = false;
  double kill_chance_ = 0;
  double switch_chance_ = 0;

  std::array<Group, kMostGroups> groups_;
  std::uint32_t known_groups_ = 2;  // the operator adds one after each rebalance
  std::array<Node, 3> nodes_;
  std::vector<Request> in_flight_;
  std::array<std::binary_semaphore, 2> batons_{std::binary_semaphore(0), std::binary_semaphore(0)};
  std::array<bool, 2> ended_{};
  int requests_ = 0;
  bool is_at_peace_ = false;

  std::vector<std::string> keys_;
  std::map<std::string, std::vector<std::string>> truth_;  // each key's values, in order
  std::array<Deed::Owner, keys::kSlices> homes_;           // the latest claim that was ever stored
  Slices on_lost_disks_;
  std::uint64_t saves_ = 0;
  std::string fault_;
};

TEST(MovingSlices, LosesNothingRevivesNobodyAndLiftsNoBlock) {
  World::Counts counts;
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    ASSERT_EQ(World(seed, Broken::kNothing).run(counts), "") << "seed " << seed;
  }
  fmt::print("{} moves, {} turns lost, {} refusals, {} groups lost, {} answers checked\n",
             counts.moves, counts.turns_lost, counts.refusals, counts.groups_lost,
             counts.answers_checked);
  EXPECT_GT(counts.moves, 4 * kSeeds);
  EXPECT_GT(counts.turns_lost, kSeeds);
  EXPECT_GT(counts.refusals, kSeeds);
  EXPECT_GT(counts.groups_lost, kSeeds / 4);
  EXPECT_GT(counts.answers_checked, 100 * kSeeds);
}

using Breach =
    std::pair<Broken, std::string_view>;  // and the promise that must then be seen to fail

class MovingSlicesWithARuleBroken : public testing::TestWithParam<Breach> {};

TEST_P(MovingSlicesWithARuleBroken, Fails) {
  const auto [broken, promise] = GetParam();
  World::Counts counts;
  std::uint64_t seed = 0;
  while (seed < 4 * kSeeds && !World(seed, broken).run(counts).starts_with(promise)) ++seed;
  fmt::print("rule {}: '{}' at seed {}\n", static_cast<int>(broken), promise, seed);
  EXPECT_LT(seed, 4 * kSeeds);
}

INSTANTIATE_TEST_SUITE_P(EachRule, MovingSlicesWithARuleBroken,
                         testing::Values(Breach{Broken::kWritesCompareTheDeed, "lost"},
                                         Breach{Broken::kReadsCompareTheDeed, "lost"},
                                         Breach{Broken::kWritesLeaveATrail, "lost"},
                                         Breach{Broken::kErasuresLeaveATrail, "revived"},
                                         Breach{Broken::kTheFenceRefusesWrites, "lost"},
                                         Breach{Broken::kTheLastCopyFollowsTheFence, "lost"},
                                         Breach{Broken::kMoversCompareTheirTurn, "lost"},
                                         Breach{Broken::kMoversCheckWhatTheyRead, "lost"},
                                         Breach{Broken::kHalfMadeCopiesAreSwept, "revived"},
                                         Breach{Broken::kAFenceIsLiftedOnTheHeirsWord, "lost"},
                                         Breach{Broken::kTheLaterEpochWins, "lost"},
                                         Breach{Broken::kStopsComeFromTheOwner, "false stop"}),
                         [](const auto& each) { return std::to_string(each.index); });

}  // namespace
}  // namespace kvod::store
