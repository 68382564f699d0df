#include "film/replication/placement_watch.h"

#include <gmock/gmock.h>

#include "base/core/inventory.h"
#include "base/core/random.h"

namespace kvod::replication {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Placement : public testing::Test {
 protected:
  void make_cluster(std::uint32_t servers, std::uint64_t titles) {
    for (std::uint32_t server = 0; server < servers; ++server) {
      directory.servers[ServerId{server}] = {};
    }
    for (std::uint64_t id = 1; id <= titles; ++id) {
      directory.put({.id = TitleId{id}, .name = std::to_string(id)});
    }
    ASSERT_EQ(watch.affected(directory, {}).size(), titles);
  }
  Inventory& amend(ServerId server) {
    std::shared_ptr<const Inventory>& told = directory.inventories[server];
    const auto next = std::make_shared<Inventory>(told ? *told : Inventory{});
    told = next;
    return *next;
  }

  Directory directory;
  PlacementWatch watch;
};

TEST_F(Placement, OfAnIngestOrALoadConcernsNoOtherTitle) {
  make_cluster(24, 5000);
  const std::vector added{TitleId{9999}};
  amend(ServerId{3}).films.insert(added[0]);
  EXPECT_EQ(watch.affected(directory, {}), added);
  directory.put({.id = added[0], .name = "new"});
  EXPECT_EQ(watch.affected(directory, added), added);
  amend(ServerId{3}).load[added[0]] = 500;
  directory.access_nodes[AccessId{1}] = {};
  EXPECT_THAT(watch.affected(directory, {}), IsEmpty());
  amend(ServerId{3}).copies_asked[TitleId{7}] = 5;
  EXPECT_THAT(watch.affected(directory, {}), ElementsAre(TitleId{7}));
}

TEST_F(Placement, ThatChangesIsNeverMissed) {
  constexpr std::uint64_t kTitles = 40;
  make_cluster(6, kTitles);
  const auto placement_of = [this](TitleId id) {
    return std::pair(directory.keepers(id), directory.copies_of(id));
  };
  std::map<TitleId, decltype(placement_of({}))> known;
  for (const auto& [id, title] : directory.titles()) known[id] = placement_of(id);
  Random random(1);
  for (int step = 0; step < 3000; ++step) {
    const auto server = static_cast<ServerId>(random.below(8));
    const TitleId film{1 + random.below(kTitles)};
    std::vector<TitleId> changed;
    const std::vector<std::function<void()>> changes{
        [&] { amend(server).films.insert(film); },
        [&] { amend(server).films.erase(film); },
        [&] { amend(server).copies_asked = {{film, 3 + random.below(3)}}; },
        [&] { amend(server).leaving = random.below(4) == 0; },
        [&] { amend(server).takes_films = random.below(4) != 0; },
        [&] { directory.sites[server] = std::to_string(random.below(3)); },
        [&] { directory.servers[server] = {}; },
        [&] { directory.servers.erase(server); },
        [&] { directory.inventories.erase(server); },
        [&] {
          directory.put({.id = film, .copies = 3 + random.below(3)});
          changed.push_back(film);
        }};
    changes[random.below(changes.size())]();
    // As in a node's directory, only a server that is listed has an inventory.
    if (!directory.servers.contains(server)) directory.inventories.erase(server);
    for (const TitleId id : watch.affected(directory, changed)) known[id] = placement_of(id);
    for (const auto& [id, placement] : known) ASSERT_EQ(placement, placement_of(id)) << step;
  }
}

}  // namespace
}  // namespace kvod::replication
