#include "film/media/disk_shelf.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "film/media/test_support.h"

namespace kvod::media::testing {
namespace {

constexpr TitleId kFilm{42};

class DiskShelfTest : public ::testing::Test {
 protected:
  DiskShelfTest() {
    write_asset(folder / "upload", kFilm, 4, 2000);
    AssetFolder(folder / "").install(kFilm, folder / "upload");
    restart();
  }

  void restart() {
    shelf.reset();
    assets.emplace(folder / "");
    shelf.emplace(ServerId{0}, directory, *assets, generated,
                  [this](std::function<void(Time)> task) { posted.set_value(std::move(task)); });
  }

  wire::BlockRef read(TitleId title, BlockIndex index) {
    posted = {};
    auto task = posted.get_future();
    wire::BlockRef answer;
    shelf->read({title, wire::Track::kPlay, index},
                [&](Time, wire::BlockRef block) { answer = std::move(block); });
    task.get()({});
    return answer;
  }

  TemporaryFolder folder;
  Directory directory;
  GeneratedCatalog generated{{.titles = 40, .bitrate_kbps = 60}};
  std::promise<std::function<void(Time)>> posted;
  std::optional<AssetFolder> assets;
  std::optional<DiskShelf> shelf;
};

TEST_F(DiskShelfTest, AskingPastTheEndDoesNotWithdrawAFilm) {
  EXPECT_EQ(read(kFilm, 3)->name().index, 3);
  EXPECT_EQ(read(kFilm, 4), nullptr);
  EXPECT_EQ(read(kFilm, -1), nullptr);
  EXPECT_EQ(read(TitleId{44}, 0), nullptr);
  EXPECT_TRUE(shelf->holds(kFilm));
}

TEST_F(DiskShelfTest, ADamagedFilmIsWithdrawnAtOnceAndStaysSoAfterARestart) {
  flip_byte(assets->whole_path(kFilm), 100);
  EXPECT_EQ(read(kFilm, 0), nullptr);
  EXPECT_FALSE(shelf->holds(kFilm));
  EXPECT_EQ(read(kFilm, 1), nullptr);
  EXPECT_EQ(assets->condition().withdrawn, 1);
  restart();
  EXPECT_FALSE(shelf->holds(kFilm));
  EXPECT_THROW(assets->install(kFilm, assets->partial_path(kFilm)), Error);
}

TEST_F(DiskShelfTest, ATruncatedOrMisnamedFilmIsNeverOffered) {
  std::filesystem::copy(assets->whole_path(kFilm), assets->whole_path(TitleId{44}));
  std::filesystem::resize_file(assets->whole_path(kFilm), 9000);
  restart();
  EXPECT_FALSE(shelf->holds(kFilm));
  EXPECT_FALSE(shelf->holds(TitleId{44}));
}

TEST(AssetFolder, FollowsADiskThatComesLateAndGoesForAMoment) {
  const TemporaryFolder root;
  std::filesystem::create_directory(root / "disk");
  write_asset(root / "disk" / "000000000000002a.asset", kFilm, 4, 2000);
  write_asset(root / "disk" / "1.scratch", kFilm, 1, 10);
  AssetFolder assets(root / "films");
  EXPECT_FALSE(assets.holds(kFilm));
  for (const bool read_meanwhile : {true, false, true}) {
    std::filesystem::rename(root / "disk", root / "films");
    assets.scan();
    EXPECT_NE(assets.read({kFilm}), nullptr);
    EXPECT_EQ(assets.condition().trouble, "");
    std::filesystem::rename(root / "films", root / "disk");
    if (read_meanwhile) {
      EXPECT_EQ(assets.read({kFilm}), nullptr);
    }
    assets.scan();
    EXPECT_FALSE(assets.holds(kFilm));
    EXPECT_NE(assets.condition().trouble, "");
  }
  EXPECT_FALSE(std::filesystem::exists(root / "disk" / "1.scratch"));
}

TEST_F(DiskShelfTest, AnUploadInProgressSurvivesAScan) {
  const std::filesystem::path upload = assets->scratch_path();
  write_asset(upload, TitleId{44}, 1, 10);
  assets->scan();
  assets->install(TitleId{44}, upload);
  EXPECT_TRUE(shelf->holds(TitleId{44}));
}

TEST_F(DiskShelfTest, KnowsTheRateThatItsFilmsNeed) {
  EXPECT_DOUBLE_EQ(assets->peak_kbps(kFilm), 2 * (2 + 2 * (4 + 2000)) * 8 / 1000.0);
}

TEST_F(DiskShelfTest, GeneratedFilmsAreHeldWhereTheDirectorySays) {
  for (std::uint32_t id = 0; id < 6; ++id) directory.servers[ServerId{id}] = {};
  int held = 0;
  for (const Title& title : generated.titles()) {
    const bool holder = std::ranges::count(directory.holders(title.id), ServerId{0}) > 0;
    ASSERT_EQ(shelf->holds(title.id), holder);
    held += holder && read(title.id, 7)->name().title == title.id ? 1 : 0;
  }
  EXPECT_GT(held, 10);
  EXPECT_LT(held, 30);
}

TEST_F(DiskShelfTest, GivesNoAnswerOnceDestroyed) {
  auto task = posted.get_future();
  bool answered = false;
  shelf->read({kFilm}, [&](Time, const wire::BlockRef&) { answered = true; });
  task.wait();
  shelf.reset();
  task.get()({});
  EXPECT_FALSE(answered);
}

TEST(ReadPool, AStuckFilmHoldsUpNoOtherAndItsQueueIsBounded) {
  constexpr std::size_t kRoom = ReadPool::kThreadsForOneFilm + ReadPool::kMaxWaitingForOneFilm;
  std::latch disk_answers(1);
  std::latch all_read(kRoom);
  ReadPool pool;
  const auto stuck = [&] {
    disk_answers.wait();
    all_read.count_down();
  };
  for (std::size_t i = 0; i < kRoom; ++i) EXPECT_TRUE(pool.submit(TitleId{1}, stuck));
  EXPECT_FALSE(pool.submit(TitleId{1}, [] {}));
  EXPECT_TRUE(pool.submit(TitleId{2}, [&] { disk_answers.count_down(); }));
  all_read.wait();
}

TEST(ReadPool, AFilmIsReadBesideThreeStuckBlocksAndARepeatOfOne) {
  std::latch disk_answers(1);
  std::promise<void> read;
  const std::future<void> done = read.get_future();
  ReadPool pool;
  for (int i = 0; i < 4; ++i) EXPECT_TRUE(pool.submit(TitleId{1}, [&] { disk_answers.wait(); }));
  EXPECT_TRUE(pool.submit(TitleId{1}, [&] { read.set_value(); }));
  EXPECT_EQ(done.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  disk_answers.count_down();
}

}  // namespace
}  // namespace kvod::media::testing
