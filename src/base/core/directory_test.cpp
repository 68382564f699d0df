#include "base/core/directory.h"

#include <gmock/gmock.h>

#include <set>

#include "base/core/inventory.h"

namespace kvod {
namespace {

using ::testing::ElementsAre;
using ::testing::SizeIs;
using ::testing::UnorderedElementsAreArray;

constexpr TitleId kFilm{42};

class Placement : public ::testing::Test {
 protected:
  Placement() {
    for (std::uint32_t id = 0; id < 12; ++id) directory.servers[ServerId{id}] = {};
    directory.put({.id = kFilm, .name = "film"});
    ranked = directory.rank_servers(kFilm);
  }

  void report(std::size_t rank, Inventory inventory = {.films = {kFilm}}) {
    directory.inventories[ranked[rank]] = std::make_shared<Inventory>(std::move(inventory));
  }

  Directory directory;
  std::vector<ServerId> ranked;
};

// A box that has rebooted in a retired title asks for it by name, and gets the first of these.
TEST(Directory, NamesTheTitleThatWasRetiredLastBeforeOlderOnes) {
  Directory directory;
  for (const std::uint64_t id : {2, 3, 1}) {
    directory.put({.id = TitleId{id},
                   .name = "film",
                   .retired = true,
                   .retired_at = std::chrono::milliseconds(id)});
  }
  EXPECT_EQ(directory.all_named("film").front()->id, TitleId{3});
}

TEST_F(Placement, AServerServesATitleOnlyOnceItHasIt) {
  for (const int rank : {5, 7, 11}) report(rank);
  report(0, {});
  EXPECT_THAT(directory.holders(kFilm), ElementsAre(ranked[5], ranked[7], ranked[11]));
  report(1);
  EXPECT_THAT(directory.holders(kFilm), ElementsAre(ranked[1], ranked[5], ranked[7]));
  EXPECT_THAT(directory.keepers(kFilm), ElementsAre(ranked[0], ranked[1], ranked[2]));
  directory.servers.erase(ranked[5]);
  EXPECT_THAT(directory.holders(kFilm), ElementsAre(ranked[1], ranked[7], ranked[11]));
}

TEST_F(Placement, ARecordingIsServedByItsNewVotersWhileTheOldOnesAreStillListed) {
  Title live{.id = kFilm, .name = "film"};
  live.timeline.extent.live_since = Date();
  directory.put(live);
  for (const int rank : {0, 1, 2, 3, 4}) report(rank);
  EXPECT_THAT(directory.holders(kFilm),
              ElementsAre(ranked[0], ranked[1], ranked[2], ranked[3], ranked[4]));
}

TEST_F(Placement, DemandRaisesTheCopiesAndTheOperatorSetsTheLeast) {
  report(0, {.films = {kFilm}, .copies_asked = {{kFilm, 6}}});
  EXPECT_THAT(directory.keepers(kFilm), SizeIs(6));
  EXPECT_THAT(directory.holders(kFilm), SizeIs(1));
  directory.put({.id = kFilm, .name = "film", .copies = 8});
  EXPECT_THAT(directory.keepers(kFilm), SizeIs(8));
}

TEST_F(Placement, CopiesGoToDifferentSitesAndSpreadEvenly) {
  for (const auto& [server, address] : directory.servers) {
    directory.sites[server] = std::to_string(raw(server) / 3);
  }
  std::map<ServerId, int> films;
  for (std::uint64_t id = 1; id <= 4000; ++id) {
    std::set<std::string> sites;
    for (const ServerId server : directory.holders(TitleId{id})) {
      sites.insert(directory.sites.at(server));
      ++films[server];
    }
    ASSERT_THAT(sites, SizeIs(3)) << id;
  }
  for (const auto& [server, count] : films) EXPECT_NEAR(count, 1000, 100);
}

TEST_F(Placement, OnceTheKeepersHaveATitleNoOtherCopyServesIt) {
  for (const ServerId server : ranked) directory.sites[server] = raw(server) < 9 ? "big" : "small";
  for (const std::size_t rank : {3, 4, 8, 10}) report(rank);
  const std::vector<ServerId> keepers = directory.keepers(kFilm);
  for (const ServerId keeper : keepers) report(std::ranges::find(ranked, keeper) - ranked.begin());
  EXPECT_THAT(directory.holders(kFilm), UnorderedElementsAreArray(keepers));
}

TEST(Directory, FindsANameInEitherNormalForm) {
  const std::string typed = "Am\u00e9lie";
  const std::string decomposed = "Ame\u0301lie";
  Directory directory;
  directory.put({.id = TitleId{1}, .name = decomposed});
  EXPECT_EQ(directory.find(typed), directory.find(TitleId{1}));
  directory.put({.id = TitleId{2}, .name = typed});
  EXPECT_EQ(directory.find(decomposed), directory.find(TitleId{1}));
  directory.put({.id = TitleId{1}, .name = decomposed, .retired = true});
  EXPECT_THAT(directory.all_named(decomposed),
              ElementsAre(directory.find(TitleId{2}), directory.find(TitleId{1})));
  directory.erase(TitleId{2});
  EXPECT_EQ(directory.find(typed), nullptr);
  EXPECT_THAT(directory.all_named(typed), SizeIs(1));
}

}  // namespace
}  // namespace kvod
