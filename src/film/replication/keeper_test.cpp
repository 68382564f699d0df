#include "film/replication/keeper.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <thread>

#include "base/core/inventory.h"
#include "film/media/test_support.h"
#include "film/replication/film_service.h"
#include "film/replication/place.h"
#include "operate/cluster/local.h"

namespace kvod::replication {
namespace {

using namespace media::testing;
using namespace std::chrono_literals;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr TitleId kFilm{42};
constexpr TitleId kOtherFilm{43};
constexpr std::array kFilms{kFilm, kOtherFilm};

struct Server {
  Server(const Config& config, const std::filesystem::path& folder)
      : assets(folder, config.self),
        keeper(config, assets),
        service(std::in_place, config.address, config.keys, assets) {}

  media::AssetFolder assets;
  Keeper keeper;
  std::optional<FilmService> service;
};

// Five servers with real sockets and folders, whose keepers run on the test's clock.
class Replication : public ::testing::Test {
 protected:
  Replication() {
    for (std::uint32_t number = 0; number < 5; ++number) {
      const Config config{ServerId{number}, {slice.box_ip(number + 1), 9000}, keys};
      directory.servers[config.self] = config.address;
      servers.try_emplace(config.self, config, folder / std::to_string(number));
    }
    write_asset(original, kFilm, 30, 50'000);
    ranked = directory.rank_servers(kFilm);
  }

  void publish() {
    place(kFilm, original, directory, keys);
    directory.put({.id = kFilm, .name = "film"});
  }

  void pass(Duration time) {
    now += time;
    Throttle unlimited;
    take_stock();
    for (auto& [id, server] : servers) {
      server.keeper.follow(directory, kFilms);
      if (server.service) server.keeper.tend(directory, now, unlimited);
    }
    take_stock();
  }

  void take_stock() {
    for (auto& [id, server] : servers) {
      if (!server.service) continue;
      server.assets.scan();
      const std::vector<TitleId> films = server.assets.whole_films();
      directory.inventories[id] = std::make_shared<Inventory>(
          Inventory{.films = {films.begin(), films.end()},
                    .load = load,
                    .takes_films = server.assets.condition().trouble.empty()});
    }
  }

  Server& server(std::size_t rank) { return servers.at(ranked[rank]); }

  std::filesystem::path disk(std::size_t rank) {
    return server(rank).assets.whole_path(kFilm).parent_path();
  }

  void damage(std::size_t rank, BlockIndex block) {
    media::AssetFolder& assets = server(rank).assets;
    const wire::BlockName name{kFilm, wire::Track::kPlay, block};
    flip_byte(assets.whole_path(kFilm),
              (*assets.index_of(kFilm))[media::AssetIndex::entry_of(name)].offset + 99);
    ASSERT_EQ(assets.read(name), nullptr);
  }

  // Whoever holds the film must hold it byte for byte.
  std::vector<std::size_t> ranks_holding() {
    std::vector<std::size_t> ranks;
    for (std::size_t rank = 0; rank < ranked.size(); ++rank) {
      if (!server(rank).assets.holds(kFilm)) continue;
      EXPECT_TRUE(contents_of(server(rank).assets.whole_path(kFilm)) == contents_of(original));
      ranks.push_back(rank);
    }
    return ranks;
  }
  using Ranks = std::vector<std::size_t>;

  cluster::LoopbackSlice slice;
  TemporaryFolder folder;
  std::filesystem::path original = folder / "original";
  auth::Keys keys = auth::Keys::from_seed(1);
  Directory directory;
  std::map<ServerId, Server> servers;
  std::vector<ServerId> ranked;
  Inventory::Numbers load;
  Time now;
};

TEST_F(Replication, ExtraCopiesAreMadeBeforeTheyAreUsedAndDroppedAfter) {
  publish();
  directory.put({.id = kFilm, .name = "film", .copies = 4});
  take_stock();
  EXPECT_EQ(directory.holders(kFilm).size(), 3);
  pass(Keeper::kSurplusGrace);
  pass(Keeper::kSurplusGrace);
  EXPECT_EQ(ranks_holding(), (std::vector<std::size_t>{0, 1, 2, 3}));
  EXPECT_EQ(directory.holders(kFilm).size(), 4);

  directory.put({.id = kFilm, .name = "film"});
  pass(Keeper::kSurplusGrace);
  pass(Keeper::kSurplusGrace);
  EXPECT_EQ(ranks_holding(), (std::vector<std::size_t>{0, 1, 2}));
}

TEST_F(Replication, AFilmDeletedUnderARunningServerIsRefilled) {
  publish();
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2}));
  std::filesystem::remove(server(1).assets.whole_path(kFilm));
  pass(1s);
  EXPECT_EQ(directory.holders(kFilm), directory.rank_servers(kFilm, 3));
  EXPECT_THAT(ranks_holding(), ::testing::AnyOf(Ranks{0, 1, 2}, Ranks{0, 1, 2, 3}));
  EXPECT_EQ(server(1).keeper.counters().refilled, 1);

  pass(Keeper::kSurplusGrace);
  pass(Keeper::kSurplusGrace);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2})) << "a stand-in's copy must go again";
}

TEST_F(Replication, ThreeDamagedCopiesMendOneAnother) {
  publish();
  for (int rank = 0; rank < 3; ++rank) damage(rank, 10 * rank);
  EXPECT_EQ(ranks_holding(), Ranks{});
  pass(1s);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2}));
}

TEST_F(Replication, AFilmThatCannotBeMendedIsKeptButNotServed) {
  publish();
  for (int rank = 0; rank < 3; ++rank) damage(rank, 5);
  pass(1s);
  EXPECT_EQ(ranks_holding(), Ranks{});
  EXPECT_EQ(server(0).keeper.counters().missing, 1);
  EXPECT_TRUE(is_lost_to(ranked[0], directory, kFilm));
  EXPECT_TRUE(std::filesystem::exists(server(0).assets.partial_path(kFilm)));
}

TEST_F(Replication, AServerGoneForGoodIsReplaced) {
  publish();
  server(0).service.reset();
  pass(1h);
  EXPECT_FALSE(server(3).assets.holds(kFilm));
  directory.servers.erase(ranked[0]);
  pass(1s);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2, 3}));
}

TEST_F(Replication, AStandInKeepsItsCopyUntilTheRightfulHolderHasOne) {
  server(1).service.reset();
  publish();
  pass(1s);
  pass(24h);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 2, 3}));
  server(1).service.emplace(directory.servers[ranked[1]], keys, server(1).assets);
  pass(1s);
  pass(1s);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2, 3})) << "its streams need time to move";
  pass(Keeper::kSurplusGrace);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2}));
}

TEST_F(Replication, AnotherServerStandsInForOneWhoseDiskIsDead) {
  publish();
  const std::filesystem::path disk = this->disk(0);
  std::filesystem::remove_all(disk);
  write_asset(disk, kFilm, 1, 10);  // a file in its place takes no films
  pass(1s);
  EXPECT_EQ(ranks_holding(), (Ranks{1, 2, 3}));
  std::filesystem::remove(disk);
  std::filesystem::create_directory(disk);
  for (int round = 0; round < 3; ++round) pass(Keeper::kSurplusGrace);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2}));
}

TEST_F(Replication, AnOldCopyStaysWhileANewOneIsOnlyHearsay) {
  server(1).service.reset();
  publish();
  pass(1s);
  directory.inventories[ranked[1]] = directory.inventories[ranked[0]];
  pass(1s);
  pass(24h);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 2, 3}));
}

TEST_F(Replication, AFolderThatHasVanishedIsNotMadeAgain) {
  publish();
  std::filesystem::remove_all(disk(1));
  for (int round = 0; round < 3; ++round) pass(1min);
  EXPECT_FALSE(std::filesystem::exists(disk(1)));
  EXPECT_THAT(server(1).assets.condition().trouble, HasSubstr("cannot write"));
  EXPECT_EQ(ranks_holding(), (Ranks{0, 2, 3}));
}

TEST_F(Replication, AFilmIsLostAsSoonAsTheDirectorySaysSo) {
  publish();
  take_stock();
  EXPECT_FALSE(is_lost_to(ranked[0], directory, kFilm));
  for (int rank = 0; rank < 3; ++rank) {
    std::filesystem::remove(server(rank).assets.whole_path(kFilm));
  }
  take_stock();  // and no keeper has a round
  EXPECT_TRUE(is_lost_to(ranked[0], directory, kFilm));
}

TEST_F(Replication, AServerLeavesAnothersFolderAlone) {
  publish();
  std::filesystem::remove_all(disk(3));
  std::filesystem::create_directory_symlink(disk(0), disk(3));
  for (int round = 0; round < 3; ++round) pass(Keeper::kSurplusGrace);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2}));
  EXPECT_THAT(server(3).assets.condition().trouble, HasSubstr("is the folder of server:"));
  EXPECT_THROW(Peer(directory.servers[ranked[3]], keys).upload(kFilm, original), Error);
}

TEST_F(Replication, ASurplusCopyOutlastsDamageThatNobodyHasFound) {
  write_asset(original, kFilm, 100, 50'000);  // more than is verified at once
  publish();
  Peer(directory.servers[ranked[3]], keys).upload(kFilm, original);
  pass(1s);
  for (int rank = 0; rank < 3; ++rank) {
    flip_byte(server(rank).assets.whole_path(kFilm), file_size(original) - 10'000);
  }
  for (int round = 0; round < 10; ++round) pass(Keeper::kSurplusGrace);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2}));
}

TEST_F(Replication, ASurplusCopyGoesBesideAServerThatTakesNoFilms) {
  std::filesystem::remove_all(disk(0));
  publish();
  Peer(directory.servers[ranked[4]], keys).upload(kFilm, original);
  for (int round = 0; round < 2; ++round) pass(Keeper::kSurplusGrace);
  EXPECT_EQ(ranks_holding(), (Ranks{1, 2, 3}));
}

TEST_F(Replication, ANewServerAtADeadOnesAddressCountsOnce) {
  server(0).service.reset();
  directory.servers[ranked[0]] = directory.servers[ranked[1]];
  publish();
  EXPECT_EQ(ranks_holding(), (Ranks{1, 2, 3}));
}

TEST_F(Replication, AServerThatTakesNoFilmsLeavesItsSitesTurnToTheNext) {
  directory.sites = {
      {ranked[0], "a"}, {ranked[1], "b"}, {ranked[2], "c"}, {ranked[3], "b"}, {ranked[4], "a"}};
  std::filesystem::remove_all(disk(0));
  publish();
  EXPECT_EQ(ranks_holding(), (Ranks{1, 2, 4}));
  pass(1s);
  EXPECT_EQ(ranks_holding(), (Ranks{1, 2, 4}));
}

TEST_F(Replication, AHeaderAndAnIndexMayComeFromDifferentCopies) {
  publish();
  const std::uint64_t size = file_size(original);
  flip_byte(server(0).assets.whole_path(kFilm), 20);
  flip_byte(server(1).assets.whole_path(kFilm), size - 20);
  std::filesystem::resize_file(server(2).assets.whole_path(kFilm), size - 5000);
  for (int rank = 0; rank < 3; ++rank) server(rank).assets.check_index(kFilm);
  ASSERT_EQ(ranks_holding(), Ranks{});
  pass(1s);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2}));
}

TEST_F(Replication, ADamagedCopyThatCouldNotBeRenamedIsLentAllTheSame) {
  publish();
  damage(0, 5);
  std::filesystem::rename(server(0).assets.partial_path(kFilm), server(0).assets.whole_path(kFilm));
  EXPECT_THAT(Peer(directory.servers[ranked[0]], keys).read(kFilm, 0, 64), ::testing::SizeIs(64));
}

TEST_F(Replication, ALastCopyIsCopiedFirstAndThenTheMostWatched) {
  std::erase_if(directory.servers, [](const auto& each) { return raw(each.first) >= 3; });
  for (std::uint64_t id = 1; id <= 5; ++id) {
    write_asset(original, TitleId{id}, 3, 1000);
    for (std::uint32_t holder = id == 2 ? 2 : 1; holder < 3; ++holder) {
      Peer(directory.servers[ServerId{holder}], keys).upload(TitleId{id}, original);
    }
    directory.put({.id = TitleId{id}, .name = std::to_string(id)});
  }
  load = {{TitleId{1}, 10}, {TitleId{3}, 900}, {TitleId{5}, 200}};
  take_stock();
  Server& empty = servers.at(ServerId{0});
  for (const std::uint64_t next : {2, 3, 5, 1, 4}) {
    Throttle unlimited;
    empty.keeper.follow(directory, kFilms);
    empty.keeper.tend(directory, now, unlimited);
    EXPECT_TRUE(empty.assets.holds(TitleId{next})) << next;
  }
}

TEST_F(Replication, AllThatAServerLendsKeepsToItsSpareRate) {
  publish();
  server(0).service->lend_at(4e6);
  const auto borrow = [&] { Peer(directory.servers[ranked[0]], keys).read(kFilm, 0, 1'000'000); };
  const Time start = std::chrono::steady_clock::now();
  std::jthread other(borrow);
  borrow();
  other.join();
  EXPECT_GE(std::chrono::steady_clock::now() - start, 480ms);
}

TEST_F(Replication, AFullDiskIsNamedToTheSenderAndToTheOperator) {
  const TitleId huge{7};
  write_asset(original, huge, 1, 10);
  std::filesystem::resize_file(original, std::filesystem::space(original).capacity + 1);
  // Were it taken, this ends the test before the disk is really full.
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &usual), 0);
  const absl::Cleanup restore = [&] { setrlimit(RLIMIT_FSIZE, &usual); };
  const rlimit small{std::min<rlim_t>(100 << 20, usual.rlim_cur), usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &small), 0);

  EXPECT_THAT([&] { Peer(directory.servers[ranked[0]], keys).upload(huge, original); },
              ThrowsMessage<Error>(HasSubstr("the disk is full")));
  server(0).assets.scan();
  EXPECT_THAT(server(0).assets.condition().trouble, HasSubstr("the disk is full"));
}

TEST_F(Replication, PlacingFailsWithoutThreeCopies) {
  for (const int rank : {0, 2, 4}) server(rank).service.reset();
  EXPECT_THAT([&] { publish(); }, ThrowsMessage<Error>(HasSubstr("only 2 of 3 copies")));
}

TEST_F(Replication, APurgedFilmGoesAtOnceButAnUnknownOneOnlyAfterWeeks) {
  directory.put({.id = kOtherFilm, .name = "other"});
  publish();
  pass(1s);
  directory.erase(kFilm);
  pass(1s);
  pass(Keeper::kUnknownGrace - 1s);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2}));
  pass(1s);
  EXPECT_EQ(ranks_holding(), Ranks{});

  publish();
  directory.erase(kFilm);  // no server saw it retired
  directory.erase(kOtherFilm);
  directory.purged = {kFilm, kOtherFilm};
  pass(1s);
  EXPECT_EQ(ranks_holding(), Ranks{});
}

TEST_F(Replication, AnEmptyDirectoryDeletesNothing) {
  publish();
  directory = {};
  pass(1s);
  pass(2 * Keeper::kUnknownGrace);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2}));
}

TEST_F(Replication, ALostCatalogIsNoPurgeHoweverLongItsRestoreTakes) {
  publish();
  directory.put({.id = kFilm, .name = "film", .retired = true});
  directory.put({.id = kOtherFilm, .name = "other"});
  pass(1s);
  directory.erase(kFilm);
  directory.erase(kOtherFilm);
  pass(1s);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2}));
  pass(2 * Keeper::kUnknownGrace);
  directory.put({.id = kOtherFilm, .name = "other"});  // the restore's first batch
  pass(1s);
  EXPECT_EQ(ranks_holding(), (Ranks{0, 1, 2}));
}

TEST_F(Replication, ARoundFetchesOneFilmSoThatABriefDirectoryFillsNoDisk) {
  Directory brief;  // as when only two servers are back from a long power cut
  for (const int rank : {0, 4}) brief.servers[ranked[rank]] = directory.servers[ranked[rank]];
  for (const TitleId title : {kFilm, kOtherFilm}) {
    write_asset(original, title, 3, 1000);
    Peer(directory.servers[ranked[0]], keys).upload(title, original);
    brief.put({.id = title, .name = media::to_hex(title)});
  }
  Throttle unlimited;
  server(4).keeper.follow(brief, kFilms);
  server(4).keeper.tend(brief, now, unlimited);
  EXPECT_EQ(server(4).assets.list().size(), 1);
  server(4).keeper.tend(brief, now, unlimited);
  EXPECT_EQ(server(4).assets.list().size(), 2);
}

TEST_F(Replication, AnotherClustersKeysAreRefused) {
  publish();
  Peer stranger(directory.servers[ranked[0]], auth::Keys::from_seed(2));
  const auto refused = ThrowsMessage<Error>(HasSubstr("another cluster key"));
  EXPECT_THAT([&] { stranger.read(kFilm, 0, 64); }, refused);
  EXPECT_THAT([&] { stranger.upload(TitleId{7}, original); }, refused);
}

TEST_F(Replication, ADamagedOrMisnamedUploadLeavesNothing) {
  Peer peer(directory.servers[ranked[0]], keys);
  EXPECT_THAT([&] { peer.upload(TitleId{7}, original); },
              ThrowsMessage<Error>(HasSubstr("holds film")));
  flip_byte(original, 1000);
  EXPECT_THAT([&] { peer.upload(kFilm, original); }, ThrowsMessage<Error>(HasSubstr("damaged")));
  std::filesystem::remove(media::label_path(disk(0)));
  EXPECT_TRUE(std::filesystem::is_empty(disk(0)));
}

TEST(Throttle, NeverRunsAheadOfItsRateAndCanBeStopped) {
  std::stop_source stop;
  Throttle throttle(100'000, stop.get_token());
  const Time start = std::chrono::steady_clock::now();
  for (int i = 0; i < 6; ++i) throttle.wait_to_spend(1000);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 50ms);
  throttle.wait_to_spend(1'000'000'000);
  stop.request_stop();
  EXPECT_THROW(throttle.wait_to_spend(1), Stopped);
}

}  // namespace
}  // namespace kvod::replication
