// A store of several groups, as nodes and commands use it.

#include "real_store.h"
#include "savers.h"
#include "service/store/backup/backup.h"
#include "service/store/catalog/catalog.h"
#include "service/store/catalog/crowd_visit.h"
#include "service/store/catalog/store_dates.h"
#include "service/store/format/keys.h"
#include "service/store/known_groups.h"
#include "service/store/member/member_folder.h"
#include "service/store/moves/rebalance.h"
#include "service/store/sessions/stored_orders.h"
#include "service/store/subscribers/expiry.h"
#include "service/store/subscribers/subscribers.h"
#include "service/store/test_viewing.h"

namespace kvod::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr TitleId kFilm{1};
constexpr std::uint64_t kSubscribers = 40;

// Groups of one member each, which start fastest.
class Split {
 public:
  explicit Split(std::size_t groups) : real(1, groups) { rebalance(real.start_all().config()); }

  static std::size_t member_of(std::uint32_t group) { return 3 * std::size_t{group}; }
  std::uint32_t group_of(SubscriberId subscriber) {
    return router.for_subscriber(subscriber, [](Client& client) { return client.deed()->group; });
  }
  SubscriberId one_of(std::uint32_t group) {
    std::uint64_t number = 1;
    while (group_of(SubscriberId{number}) != group) ++number;
    return SubscriberId{number};
  }
  void write(SubscriberId subscriber, const std::string& key, const std::string& value) {
    router.for_subscriber(subscriber, [&](Client& client) { client.commit({put(key, value)}); });
  }
  std::vector<Entry> keys_in(std::uint32_t group, std::string_view prefix) const {
    return Client(real.config().of_group(group), kPatience).read_all(keys_under(prefix));
  }
  std::vector<std::uint64_t> records() {
    std::vector<std::uint64_t> numbers;
    subscribers.visit_records({}, [&](const auto& one) { numbers.push_back(one.name.number); });
    return numbers;
  }
  std::optional<FrameIndex> place_of(SubscriberId subscriber) {
    const auto viewings = subscribers.read(subscriber).viewings;
    return viewings.empty() ? std::nullopt : viewings.at(kFilm).places.frame();
  }
  // Subscriber N has frame N, and a record with the number N, which began after that of N - 1.
  void fill() {
    Catalog(real.config()).publish(make_title(raw(kFilm), "film"));
    for (std::uint64_t n = 1; n <= kSubscribers; ++n) {
      const SubscriberId subscriber{n};
      const Date began = long_ago + n * 7min;
      const SessionReport record{.name = {subscriber, n, began}, .end = SessionEnd::kQuit};
      write(subscriber, keys::of(record.name), encode(record));
      write(subscriber, keys::of(Viewing{subscriber, kFilm}),
            encode(viewing_at(FrameIndex(n), began)));
    }
    for (std::uint32_t group = 1; group < real.config().count_groups(); ++group) {
      await([&] { return !keys_in(group, keys::kWhole).empty(); });
    }
  }

  RealStore real;
  Router router{real.config(), kPatience};
  Subscribers subscribers{real.config()};
  Date long_ago = std::chrono::floor<std::chrono::seconds>(date_now()) - 48h;
};

StoreConfig by_the_file_from_before_the_split(const RealStore& store) {
  StoreConfig config = store.config();
  config.known = std::make_shared<KnownGroups>();
  config.known->hear({store.config().known->at(0)});
  return config;
}

void make_anew(RealStore& store, std::uint32_t group) {
  const std::size_t member = Split::member_of(group);
  store.kill(member);
  store.wipe(member);
  store.start(member);
}

// An access node's side of the store.
class Node {
 public:
  explicit Node(const StoreConfig& config)
      : store(config, loop.poster(), [](Viewing viewing) { return keys::film(viewing.title); }) {}

  void ask(SubscriberId subscriber) {
    store.recall({subscriber, kFilm}, 0, [this, subscriber](Time, const Recalled& recalled) {
      answers[subscriber] = recalled.places.frame();
    });
  }
  std::optional<FrameIndex> resume(SubscriberId subscriber) {
    answers.erase(subscriber);
    run_until(loop, [&] { return answers.contains(subscriber) || (ask(subscriber), false); });
    return answers[subscriber];
  }

  io::Loop loop;
  EtcdSessionStore store;
  std::map<SubscriberId, std::optional<FrameIndex>> answers;
};

TEST(Groups, EachKeyLiesInTheGroupThatServesItAndNoneInTheFirst) {
  Split store(3);
  Savers savers(store.real.config(), {});
  savers.await_reboots();
  EXPECT_EQ(savers.take_tally().lost, 0);
  EXPECT_THAT(store.keys_in(0, keys::kViewings), IsEmpty());
  for (const std::uint32_t group : {1, 2}) {
    const std::vector<Entry> viewings = store.keys_in(group, keys::kViewings);
    EXPECT_GT(viewings.size(), 15);
    for (const Entry& one : viewings) {
      EXPECT_EQ(store.group_of(keys::subscriber_in(one.key)), group);
    }
  }
}

TEST(Groups, OneThatHangsHoldsUpOnlyItsOwnSubscribersAndTheirBlocksStay) {
  Split store(3);
  store.fill();
  const SubscriberId stuck = store.one_of(1);
  const SubscriberId other = store.one_of(2);
  store.subscribers.block(stuck);
  Node node(store.real.config());
  const StopList& list = node.store.stop_list();
  run_until(node.loop, [&] { return list.blocks(stuck) && !list.is_stale_for(other); });

  store.real.pause(Split::member_of(1));
  run_until(node.loop, [&] { return list.is_stale_for(stuck) && !node.store.troubles().empty(); });
  node.ask(stuck);
  EXPECT_EQ(node.resume(other), raw(other));
  Subscribers(store.real.config()).block(other);  // a command that has yet to find the groups
  run_until(node.loop, [&] { return list.blocks(other) && !list.is_stale_for(other); });
  EXPECT_TRUE(list.blocks(stuck));
  EXPECT_FALSE(node.answers.contains(stuck));

  store.real.wake(Split::member_of(1));
  EXPECT_EQ(node.resume(stuck), raw(stuck));
  run_until(node.loop, [&] { return !list.is_stale_for(stuck) && node.store.troubles().empty(); });
}

TEST(Groups, ABackupRestoresIntoAnyNumberOfThemAndRevivesNobody) {
  constexpr SubscriberId kForgotten{3};
  constexpr SubscriberId kBlocked{4};
  auto from = std::make_unique<Split>(4);
  from->fill();
  from->subscribers.block(kBlocked);
  from->router.in_every_slice([&](Client& client, const Slices&) {
    pack_records(client, {}, from->long_ago + kColdAfter + 3h);  // about half of them
  });
  const std::filesystem::path file = from->real.scratch("backup");
  EXPECT_EQ(back_up(from->real.config(), file).positions, kSubscribers);
  from->subscribers.forget(kForgotten);
  from->router.for_subscriber(kForgotten, [&](Client& client) {
    Router others(from->real.config(), kPatience);
    expire_orders(client, others, date_now() + std::chrono::days(8));
  });
  const auto tombstone = *read_tombstones(from->router).begin();
  const std::vector<std::uint64_t> records = from->records();
  EXPECT_EQ(records.size(), kSubscribers - 1);
  EXPECT_TRUE(std::ranges::is_sorted(records));

  for (const std::size_t groups : {1, 3}) {
    Split into(groups);
    into.router.for_subscriber(tombstone.first, [&](Client& client) {
      merge_orders(client, tombstone.first, {.tombstone = tombstone.second});
    });
    EXPECT_THAT(restore(into.real.config(), file).kept, IsEmpty());
    EXPECT_EQ(into.records(), records);
    for (std::uint64_t n = 1; n <= kSubscribers; ++n) {
      const SubscriberId subscriber{n};
      EXPECT_EQ(into.place_of(subscriber),
                subscriber == kForgotten ? std::nullopt : std::optional<FrameIndex>(n));
    }
    EXPECT_TRUE(into.subscribers.read(kBlocked).blocked_since);
    EXPECT_THAT([&] { restore(into.real.config(), file); },
                ThrowsMessage<Error>(HasSubstr("not empty")));
  }
}

class LostGroup : public testing::Test {
 protected:
  LostGroup() {
    store_.fill();
    back_up(store_.real.config(), file_);
    store_.write(other_, keys::of(Viewing{other_, kFilm}), encode(viewing_at(999, date_now())));
    store_.subscribers.block(lost_);
    run_until(node_.loop, [&] { return node_.store.stop_list().blocks(lost_); });
    make_anew(store_.real, 1);
    await([&] { return !store_.keys_in(1, keys::kOrders).empty(); });  // from the node
  }

  Split store_{3};
  std::filesystem::path file_ = store_.real.scratch("backup");
  SubscriberId lost_ = store_.one_of(1);
  SubscriberId other_ = store_.one_of(2);
  Node node_{store_.real.config()};
};

TEST_F(LostGroup, AnswersNoResumeUntilARestoreWhichLeavesTheOthersAlone) {
  const std::uint64_t batches = node_.store.counters().batches;
  run_until(node_.loop,
            [&] { return node_.ask(lost_), node_.store.counters().batches > batches + 20; });
  EXPECT_THAT(node_.answers, IsEmpty());
  EXPECT_TRUE(node_.store.stop_list().blocks(lost_));
  EXPECT_THAT([&] { back_up(store_.real.config(), file_); },
              ThrowsMessage<Error>(HasSubstr("group 1 of the store has lost its data")));
  EXPECT_THAT([&] { store_.records(); }, ThrowsMessage<Error>(HasSubstr("has lost its data")));
  EXPECT_THAT([&] { store_.place_of(lost_); },
              ThrowsMessage<Error>(HasSubstr("has lost its data")));
  EXPECT_EQ(store_.place_of(other_), 999);

  EXPECT_THAT(restore(store_.real.config(), file_).kept, ElementsAre("group 0", "group 2"));
  EXPECT_EQ(node_.resume(lost_), raw(lost_));
  EXPECT_EQ(node_.resume(other_), 999);
  EXPECT_TRUE(store_.subscribers.read(lost_).blocked_since);
  EXPECT_EQ(back_up(store_.real.config(), file_).positions, kSubscribers);
}

TEST_F(LostGroup, MayGoOnWithoutItsPlacesButTheirBackupIsNotReplaced) {
  restore_from_nodes(store_.real.config(), {});
  EXPECT_EQ(node_.resume(lost_), std::nullopt);
  EXPECT_THAT([&] { back_up(store_.real.config(), file_); },
              ThrowsMessage<Error>(HasSubstr("has lost since")));
  EXPECT_LT(back_up(store_.real.config(), store_.real.scratch("new")).positions, kSubscribers);
}

// A purge goes by these dates to tell which grants the store may lack.
TEST_F(LostGroup, GivesAPurgeNoDatesUntilARestoreAndThenThatOfTheRestore) {
  const auto remade = [&] {
    return read_store_dates(by_the_file_from_before_the_split(store_.real)).remade;
  };
  EXPECT_THAT(remade, ThrowsMessage<Error>(HasSubstr("group 1 of the store has lost its data")));
  const Date before = date_now();
  restore(store_.real.config(), file_);
  EXPECT_GE(remade(), before);
}

TEST(Groups, OneThatIsMadeAnewBeforeItHasASliceHasLostNothing) {
  for (const bool is_used : {true, false}) {  // a store with no places deals itself out
    RealStore store(1, 3);
    store.start(0);
    Catalog(store.config()).publish(make_title(raw(kFilm), "film"));
    Client first(store.config(), kPatience);
    const std::string place = keys::of(Viewing{SubscriberId{7}, kFilm});
    if (is_used) first.commit({put(place, encode(viewing_at(5)))});
    store.start(Split::member_of(1));
    await([&] { return !first.read_all(keys_under(keys::kGroupNames)).empty(); });
    make_anew(store, 1);
    store.start(Split::member_of(2));
    if (!is_used) await([&] { return first.read(keys::kGroups).has_value(); });

    rebalance(store.config());
    ASSERT_EQ(back_up(store.config(), store.scratch("backup")).positions, is_used ? 1 : 0);
    EXPECT_EQ(read_store_dates(store.config()).remade, std::nullopt);
    Node node(store.config());
    for (std::uint64_t n = 10; n < 20; ++n) EXPECT_EQ(node.resume(SubscriberId{n}), std::nullopt);
  }
}

TEST(Groups, AUsedStoreServesOnWhileGroupsThatAreListedHaveYetToStart) {
  RealStore store(1, 3);
  store.start(0);
  constexpr SubscriberId kAnn{7};
  Client(store.config(), kPatience)
      .commit({put(keys::of(Viewing{kAnn, kFilm}), encode(viewing_at(5)))});
  Node node(store.config());
  EXPECT_EQ(node.resume(kAnn), 5);
  Subscribers(store.config()).block(kAnn);
  run_until(node.loop, [&] { return node.store.stop_list().blocks(kAnn); });

  EXPECT_EQ(back_up(store.config(), store.scratch("backup")).positions, 1);

  rebalance(store.start_all().config());
  EXPECT_EQ(node.resume(kAnn), 5);
  EXPECT_TRUE(node.store.stop_list().blocks(kAnn));
}

TEST(Groups, ARestoreOfTheFirstByAnOldClusterFileLeavesTheOthersTheirNewerPlaces) {
  Split store(3);
  store.fill();
  const std::filesystem::path file = store.real.scratch("backup");
  back_up(store.real.config(), file);
  const SubscriberId ann = store.one_of(1);
  store.write(ann, keys::of(Viewing{ann, kFilm}), encode(viewing_at(999, date_now())));
  make_anew(store.real, 0);
  await([&] { return !store.keys_in(0, keys::kGroups).empty(); });

  const auto by_the_old_file = [&] { return by_the_file_from_before_the_split(store.real); };
  EXPECT_THAT(restore(by_the_old_file(), file).kept, ElementsAre("group 1", "group 2"));
  EXPECT_EQ(Node(by_the_old_file()).resume(ann), 999);
}

TEST(Groups, ACrowdIsPresentInEachAndLeavesNothingInAny) {
  Split store(3);
  {
    const CrowdVisit visit(store.real.config());
    for (const std::uint32_t group : {0, 1, 2}) EXPECT_EQ(store.keys_in(group, "crowd/").size(), 1);
  }
  for (const std::uint32_t group : {0, 1, 2}) {
    EXPECT_THAT(store.keys_in(group, "crowd/"), IsEmpty());
  }
}

TEST(Groups, NoMemberOrFolderIsTakenForAnotherGroups) {
  Split store(3);
  StoreConfig misled = store.real.config().of_group(1);
  misled.members = store.real.config().of_group(2).members;
  const MemberHealth answer = probe_members(misled, 5s).at(0);
  EXPECT_FALSE(answer.answers || answer.guard);

  for (const auto& [holder, taker] : {std::pair{1U, 2U}, {0U, 1U}, {2U, 0U}}) {
    const auto take = [&, holder = holder, taker = taker] {
      MemberFolder(store.real.folder(Split::member_of(holder)), store.real.config().of_group(taker),
                   0);
    };
    EXPECT_THAT(
        take, ThrowsMessage<Error>(HasSubstr(fmt::format("data of the store's group {}", holder))));
  }
}

TEST(Groups, LeadersSpreadOverTheMachinesAndNoSaveIsLostWithOne) {
  RealStore store(3, 3);
  store.start_all();
  Savers savers(store.config(), {.boxes = 20, .save_every = 300ms});
  await([&] {
    return std::ranges::all_of(store.config().groups(), [](const StoreConfig& group) {
      return find_leader(group) == group.group;
    });
  });
  for (const std::size_t member : {1, 4, 7}) store.kill(member);
  savers.await_reboots();
  EXPECT_EQ(savers.take_tally().lost, 0);
}

}  // namespace
}  // namespace kvod::store
