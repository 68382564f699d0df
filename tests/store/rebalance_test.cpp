#include "service/store/moves/rebalance.h"

#include "savers.h"
#include "service/store/etcd/client.h"
#include "service/store/known_groups.h"

namespace kvod::store {
namespace {

constexpr std::size_t kGroups = 5;

// As a process has it whose cluster file is from before the other groups were added.
StoreConfig with_one_group(StoreConfig config) {
  const KnownGroups::Group first = config.known->at(0);
  config.known = std::make_shared<KnownGroups>();
  config.known->hear({first});
  return config;
}

Deed deed_of(const RealStore& store, std::uint32_t group) {
  Client client(store.config().of_group(group), kPatience);
  return read_deed(client, group, kGroups);
}

TEST(Rebalance, SplitsAUsedStoreUnderSavesThoughItIsKilledInAMove) {
  RealStore store(1, kGroups);
  store.start(0);
  Savers savers(with_one_group(store.config()),
                {.boxes = 300, .save_every = 300ms, .reports = true});
  savers.await_reboots();
  store.start_all();
  await([&] { return deed_of(store, 0).held().all(); });

  const std::vector<std::string> command{KVOD_PROGRAM, "store", "rebalance", "--cluster",
                                         store.cluster().file};
  Client first(store.config(), kPatience);
  {
    cluster::Process mover(command, store.scratch("first.log"));
    while (!read_deed(first, 0, kGroups).departure && !mover.wait(0s)) {
    }
    mover.kill();
  }
  await([&] { return !deed_of(store, 0).departure; });  // the members see to that
  savers.await_reboots();

  EXPECT_EQ(cluster::Process(command, store.scratch("second.log")).wait(kPatience), 0);
  savers.await_reboots();
  EXPECT_EQ(savers.take_tally().lost, 0);
  std::size_t viewings = 0;
  for (const StoreConfig& group : store.config().groups()) {
    const Deed deed = deed_of(store, group.group);
    EXPECT_EQ(deed.held().count(), group.group == 0 ? 0 : 64);
    for (const Entry& entry : Client(group, kPatience).read_all(keys_between("a", "z"))) {
      EXPECT_TRUE(deed.serves_key(entry.key) && !entry.key.starts_with(kTrail)) << entry.key;
      viewings += entry.key.starts_with(keys::kViewings) ? 1 : 0;
    }
  }
  EXPECT_EQ(viewings, 300);
}

TEST(Rebalance, ANewStoreIsDealtByItsMembersAndALostGroupGetsItsSlicesBack) {
  RealStore store(1, kGroups);
  store.start_all();
  await([&] { return deed_of(store, kGroups - 1).held().count() == 64; });
  const Slices before = rebalance(store.config()).at(2).held();
  const std::uint32_t member = store.config().of_group(2).ids.front();
  store.kill(member);
  store.wipe(member);
  store.start_all();
  await([&] { return deed_of(store, 2).held() == before; });
}

}  // namespace
}  // namespace kvod::store
