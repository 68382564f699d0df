// Members that are restarted while another is down, and members that are moved.
#include <fstream>
#include <future>

#include "base/core/random.h"
#include "savers.h"
#include "service/store/catalog/follower.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/health.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;

std::string text_of(const fs::path& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

class Upkeep : public testing::Test {
 protected:
  void write(std::string_view key) { client_.commit({put(key, "acknowledged")}); }

  void expect_to_wait(std::size_t member) {
    const fs::path log =
        store_.cluster().log_file({cluster::Role::kStore, static_cast<std::uint32_t>(member)});
    const std::size_t logged = text_of(log).size();
    store_.start(member);
    await([&] { return text_of(log).find("store: ", logged) != std::string::npos; });
    EXPECT_THROW(Client(store_.config(), 2s).commit({put("key", "")}), Unanswered);
    EXPECT_THAT(text_of(log).substr(logged), Not(HasSubstr("starting etcd")));
  }

  void expect_everywhere(std::string_view key) {
    store_.start_all();
    for (const std::size_t member : {0, 1, 2}) {
      EXPECT_TRUE(Client::of_member(store_.config(), member, kPatience).read(key)) << member;
    }
    const Json list = client_.call("/v3/cluster/member/list", Json::object());
    EXPECT_EQ(list.at("members").size(), 3);
  }

  RealStore store_;
  Client client_{store_.start_all().config(), kPatience};
};

TEST_F(Upkeep, AClientThatKnowsOneMemberFindsTheOthersThoughNoneHasMoved) {
  StoreConfig mistaken{.members = store_.config().members, .secret = store_.config().secret};
  for (const std::size_t member : {1, 2}) mistaken.members[member].port += 3;
  Client(mistaken, 30s).commit({put("key", "acknowledged")});
  expect_everywhere("key");
}

TEST_F(Upkeep, AnEmptyMemberWhoseFileNamesOnlyItselfIsToldWhereTheOthersAre) {
  write("precious");
  const fs::path old_file = store_.cluster().file.string() + ".old";
  fs::copy_file(store_.cluster().file, old_file);
  for (const std::uint32_t member : {0, 1}) {
    store_.kill(member);
    store_.move(member, 10 + member);
    store_.start_all();
  }
  store_.kill(2);
  store_.wipe(2);
  const cluster::Process empty({KVOD_PROGRAM, "store", "--id", "2", "--cluster", old_file},
                               store_.scratch("empty.log"));
  EXPECT_TRUE(Client::of_member(store_.config(), 2, 60s).read("precious"));
}

TEST_F(Upkeep, EitherOfTwoMembersRestartsWhileTheThirdIsDown) {
  store_.kill(2);
  for (const std::size_t member : {1, 0, 1}) {
    write(std::to_string(member));
    store_.stop(member);
    store_.start(member);
  }
  write("last");
  expect_everywhere("0");
}

// To the very disk that it once stopped with, and had vouched for.
TEST_F(Upkeep, AMemberThatIsRolledBackStillWaitsForTheThird) {
  store_.stop(1);  // it leaves its seal with the next member
  store_.copy_disk(1);
  store_.start_all().kill(0);
  write("after a rejoin");
  store_.kill(1);
  store_.roll_back(1);
  expect_to_wait(1);

  store_.start_all().kill(2);
  store_.stop(1);
  store_.copy_disk(1);
  store_.start(1);
  write("after a restart");
  store_.kill(1);
  store_.roll_back(1);
  expect_to_wait(1);
  expect_everywhere("after a restart");
}

TEST_F(Upkeep, ACleanStopDoesNotVouchForAnOlderDisk) {
  store_.copy_disk(1);
  store_.kill(2);
  write("precious");
  store_.stop(1);
  store_.roll_back(1);
  expect_to_wait(1);
}

TEST_F(Upkeep, ANodeFollowsAllThreeMembersToNewAddresses) {
  Directory directory;
  const Follower follower(store_.config(), directory, [](const auto&) {}, [](auto&&...) {});
  write("precious");

  store_.kill(0);  // a machine that is lost
  store_.wipe(0);
  store_.move(0, 10);
  EXPECT_THAT(
      [&] { store_.move(1, 11); },
      testing::ThrowsMessage<Error>(testing::ContainsRegex("exited with 1: .*store:0 is down")));
  store_.start_all();
  store_.move(1, 11);  // one that runs, and keeps its disk
  store_.await_log(1, "has been moved");
  store_.kill(1);
  store_.start_all().kill(2);
  store_.move(2, 12);
  store_.move(2, 12);
  expect_everywhere("precious");  // by a client that was idle throughout
}

TEST_F(Upkeep, ALostLeaderCanBeMovedAtAnyMomentOfTheElection) {
  const std::size_t lost = store_.leader();
  store_.kill(lost);
  await([&] {
    store_.move(lost, 10);
    return find_leader(store_.config()).has_value();
  });
}

TEST_F(Upkeep, AMoveWaitsForAMemberThatIsRestarting) {
  store_.kill(2);
  store_.stop(1);
  auto moved = std::async(std::launch::async, [&] { store_.move(2, 12); });
  EXPECT_EQ(moved.wait_for(1s), std::future_status::timeout);
  store_.start(1);
  moved.get();
}

TEST_F(Upkeep, WhatIsLeftAtTheOldAddressNeverRunsAgain) {
  const fs::path old_file = store_.cluster().file.string() + ".old";
  std::string text = text_of(store_.cluster().file);
  std::ofstream(old_file) << text.replace(text.find("store-2"), 7, "store-2.old");
  const StoreConfig before = store_.config();
  store_.kill(2);
  store_.copy_disk(2);
  store_.move(2, 12);
  store_.start_all();

  const cluster::Process old({KVOD_PROGRAM, "store", "--id", "2", "--cluster", old_file},
                             store_.scratch("old.log"));
  await([&] {
    return text_of(store_.scratch("old.log")).find("has been moved") != std::string::npos;
  });
  EXPECT_FALSE(probe_members(before)[2].answers);
}

TEST_F(Upkeep, AMemberMovesWhileTheStoreWaitsForItAndThenLosesItsDisk) {
  write("precious");
  for (const std::size_t member : {0, 1, 2}) store_.kill(member);
  store_.wipe(0);
  store_.start(2);
  expect_to_wait(1);
  store_.move(0, 10);
  expect_everywhere("precious");

  for (const std::size_t member : {2, 1, 0}) store_.kill(member);
  for (const std::size_t member : {0, 2}) store_.wipe(member);
  expect_everywhere("precious");
}

TEST_F(Upkeep, NoSaveIsLostWhenMembersAreKilledDuringAMove) {
  const int seed = testing::UnitTest::GetInstance()->random_seed();
  SCOPED_TRACE(fmt::format("--gtest_random_seed={}", seed));
  Random random(seed);
  Savers savers(store_.config(), {});
  savers.await_reboots();
  const std::size_t moved = random.below(3);
  store_.move(moved, 10);
  store_.kill(moved);
  if (random.chance(0.5)) store_.wipe(moved);
  for (int step = 0; step < 6; ++step) {
    for (const std::size_t member : {0, 1, 2}) store_.start(member);
    std::this_thread::sleep_for(to_duration(random.exponential(1.5)));
    const std::size_t member = random.chance(0.5) ? moved : random.below(3);
    random.chance(0.7) ? store_.kill(member) : store_.stop(member);
  }
  store_.start_all();
  savers.await_reboots();
  EXPECT_EQ(savers.take_tally().lost, 0);
  write("last");
  expect_everywhere("last");
}

}  // namespace
}  // namespace kvod::store
