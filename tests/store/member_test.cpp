// Members that crash, pause, and come back with the wrong disk.
#include <gtest/gtest-spi.h>

#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <fstream>

#include "base/core/random.h"
#include "savers.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/health.h"
#include "service/store/member/etcd_process.h"
#include "service/store/member/raft_log.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

enum class Disk : std::uint8_t { kEmpty, kOld };

// A write that only members 0 and 1 took. Then both died, and member 1 lost it with its disk.
class ForgottenWrite : public testing::TestWithParam<Disk> {
 protected:
  ForgottenWrite() {
    store_.start_all().copy_disk(1);
    store_.kill(2);
    client_.commit({put("precious", "acknowledged")});
    store_.kill(0);
    store_.kill(1);
    GetParam() == Disk::kEmpty ? store_.wipe(1) : store_.roll_back(1);
  }

  void run_the_last_two_unguarded() {
    const StoreConfig& config = store_.config();
    await([&] {
      for (const std::size_t member : {2, 1}) {
        std::optional<EtcdProcess>& etcd = bare_[member - 1];
        if (etcd && etcd->running()) continue;
        etcd.emplace(config, member, MemberFolder(store_.folder(member), config, member));
      }
      return find_leader(config).has_value();
    });
  }

  RealStore store_;
  Client client_{store_.config(), kPatience};
  std::optional<EtcdProcess> bare_[2];
};

TEST_P(ForgottenWrite, SurvivesBecauseTheOthersWaitForItsHolder) {
  store_.start(1);
  store_.start(2);
  EXPECT_THROW(Client(store_.config(), 4s).read("precious"), Unanswered);

  store_.start_all();
  store_.kill(0);  // the others must have it too by now
  EXPECT_EQ(client_.read("precious").value().value, "acknowledged");
}

TEST_P(ForgottenWrite, IsLostWithoutTheGuard) {
  run_the_last_two_unguarded();
  EXPECT_FALSE(Client::of_member(store_.config(), 2, kPatience).read("precious").has_value());
}

INSTANTIATE_TEST_SUITE_P(Disks, ForgottenWrite, testing::Values(Disk::kEmpty, Disk::kOld),
                         [](const auto& test) { return test.index == 0 ? "Empty" : "Old"; });

// A machine that resumes a snapshot of its memory, like one that was only cut off, has a running
// etcd that no guard holds back. See journal/what-two-members-cannot-know.md.
class ResumedSnapshot : public ForgottenWrite {};

TEST_P(ResumedSnapshot, ExpectedToFailLosesNoWriteThatTheOtherMemberMissed) {
  const std::int64_t acknowledged = store_.config().latest_revision->get().revision;
  run_the_last_two_unguarded();
  Client client = Client::of_member(store_.config(), 2, kPatience);
  // Others' writes soon hide the loss even from a client that remembers its last revision.
  await([&] {
    client.commit({put("another's", "save")});
    return client.read("another's").value().revision >= acknowledged;
  });
  const bool is_kept = client.read("precious").has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

INSTANTIATE_TEST_SUITE_P(OldDisk, ResumedSnapshot, testing::Values(Disk::kOld),
                         [](const auto&) { return "Old"; });

class UnderLoad : public testing::Test {
 protected:
  void expect_nothing_lost() {
    store_.start_all();
    savers_.await_reboots();
    EXPECT_EQ(savers_.take_tally().lost, 0);
  }

  void cut_power() {
    for (const std::size_t member : {0, 1, 2}) store_.pause(member);
    for (const std::size_t member : {0, 1, 2}) store_.kill(member);
  }

  RealStore store_;
  Savers savers_{store_.start_all().config(), {}};
};

TEST_F(UnderLoad, SavesGoOnWhileTheLeaderIsPaused) {
  const std::size_t leader = store_.leader();
  store_.pause(leader);
  savers_.await_reboots();
  store_.wake(leader);
  expect_nothing_lost();
}

TEST_F(UnderLoad, LeadersComeBackWithTheirOwnAnOldAndAnEmptyDisk) {
  for (const std::size_t member : {0, 1, 2}) store_.copy_disk(member);
  const std::function<void(std::size_t)> fates[] = {
      [](std::size_t) {}, [&](std::size_t member) { store_.roll_back(member); },
      [&](std::size_t member) { store_.wipe(member); }};
  for (const auto& fate : fates) {
    const std::size_t leader = store_.leader();
    store_.kill(leader);
    fate(leader);
    savers_.await_reboots();
    expect_nothing_lost();
    EXPECT_FALSE(fs::exists(store_.folder(leader) / "etcd.damaged"));
  }
}

// The leader still believes that this follower has its whole log.
TEST_F(UnderLoad, AFollowerComesStraightBackWithAnOldDisk) {
  const std::size_t follower = (store_.leader() + 1) % 3;
  store_.copy_disk(follower);
  savers_.await_reboots();
  store_.kill(follower);
  store_.roll_back(follower);
  expect_nothing_lost();
  EXPECT_FALSE(fs::exists(store_.folder(follower) / "etcd.damaged"));
}

TEST_F(UnderLoad, AllStopAtOnceAndOneLosesItsDisk) {
  savers_.await_reboots();
  cut_power();
  expect_nothing_lost();

  const std::size_t leader = store_.leader();
  cut_power();
  store_.wipe(leader);
  expect_nothing_lost();
}

TEST_F(UnderLoad, TheLastOneRunningRestoresTwoEmptyDisks) {
  store_.kill(2);
  savers_.await_reboots();  // so that members 0 and 1 both hold everything
  store_.kill(0);
  store_.wipe(0);
  store_.wipe(2);
  expect_nothing_lost();
}

TEST_F(UnderLoad, ADamagedDatabaseIsCopiedAfresh) {
  savers_.await_reboots();
  store_.kill(1);
  std::ofstream(store_.folder(1) / "etcd/member/snap/db") << std::string(100'000, 'x');
  expect_nothing_lost();
  EXPECT_TRUE(fs::exists(store_.folder(1) / "etcd.damaged"));
}

TEST_F(UnderLoad, TheOthersStartIfTheLongestLogHasADamagedDatabase) {
  store_.kill(2);
  savers_.await_reboots();
  for (const std::size_t member : {1, 0}) store_.kill(member);
  const auto end = [&](std::size_t member) {
    return read_raft_log(store_.folder(member) / "etcd").end;
  };
  const std::size_t longest = end(1) > end(0) ? 1 : 0;
  std::ofstream(store_.folder(longest) / "etcd/member/snap/db") << std::string(100'000, 'x');
  expect_nothing_lost();
  EXPECT_TRUE(fs::exists(store_.folder(longest) / "etcd.damaged"));
}

// Member 1 has a good disk, and one of only two copies. Member 0 loses the other at the worst time.
TEST(Member, GivesUpItsDataOverABusyPortOnlyOnceBothOthersHaveIt) {
  RealStore store;
  Client client(store.start_all().config(), kPatience);
  store.kill(2);
  for (int i = 0; i < 48; ++i) client.commit({put("large", std::string(1'000'000, 'x'))});
  client.commit({put("precious", "acknowledged")});
  for (const std::size_t member : {1, 0}) store.kill(member);
  {
    namespace ip = boost::asio::ip;
    const Address port = peer_address(store.config().members[1]);
    boost::asio::io_context context;
    const ip::tcp::acceptor squatter(context, {ip::make_address(port.host()), port.port});
    for (const std::size_t member : {0, 1, 2}) store.start(member);
    await([&] { return fs::exists(store.folder(1) / "etcd.damaged"); });
    for (const std::size_t member : {0, 1, 2}) store.kill(member);
  }
  store.wipe(0);
  store.start_all();
  EXPECT_TRUE(client.read("precious").has_value());
}

// Faults land in the middle of founding, comparing logs and catching up. In each round one member's
// disk is untrustworthy, and loses its contents at every crash.
TEST(Member, KeepsEverythingThroughRandomCrashesAndPauses) {
  const int seed = testing::UnitTest::GetInstance()->random_seed();
  SCOPED_TRACE(fmt::format("--gtest_random_seed={}", seed));
  Random random(seed);
  RealStore store;
  Savers savers(store.config(), {});
  for (int round = 0; round < 3; ++round) {
    const std::size_t forgetful = random.below(3);
    const bool has_old_disk = round > 0 && random.chance(0.5);
    if (has_old_disk) store.copy_disk(forgetful);
    for (int step = 0; step < 16; ++step) {
      const std::size_t member = random.below(3);
      if (const double draw = random.unit(); draw < 0.3) {
        store.kill(member);
        if (member == forgetful) has_old_disk ? store.roll_back(member) : store.wipe(member);
        if (random.chance(0.7)) store.start(member);
      } else if (draw < 0.4) {
        store.pause(member);
      } else {
        store.start(member);
        store.wake(member);
      }
      std::this_thread::sleep_for(to_duration(random.exponential(0.25)));
    }
    for (const std::size_t member : {0, 1, 2}) store.wake(member);
    store.start_all();
    savers.await_reboots();
  }
  EXPECT_EQ(savers.take_tally().lost, 0);
}

TEST(Member, NoneStartsANewStoreUntilAllAreThere) {
  RealStore store;
  store.start(2);
  store.start(1);
  store.await_log(1, "cannot be reached");
  EXPECT_THROW(Client(store.config(), 2s).commit({put("key", "value")}), Unanswered);
  store.start_all();
}

TEST(Member, StaysOutWhileARunningMemberLags) {
  RealStore store;
  store.start_all().pause(2);
  pid_t guard = 0;
  ASSERT_TRUE(std::ifstream(store.cluster().pid_file({cluster::Role::kStore, 2})) >> guard);
  kill(guard, SIGCONT);  // it says that its etcd runs, and that takes no writes
  Client(store.config(), kPatience).commit({put("key", "value")});

  store.kill(1);
  store.wipe(1);
  store.start(1);
  std::this_thread::sleep_for(4s);
  EXPECT_FALSE(fs::exists(store.folder(1) / "etcd"));
  store.wake(2);
  store.start_all();
}

TEST(Member, RefusesTheDiskOfAnEarlierStore) {
  RealStore store;
  store.start_all().copy_disk(2);
  for (const std::size_t member : {0, 1, 2}) store.kill(member);
  for (const std::size_t member : {0, 1, 2}) store.wipe(member);
  store.start_all().kill(2);
  store.roll_back(2);
  store.start(2);
  store.await_log(2, "is of another store");
}

TEST(Member, RefusesAnotherMembersFolder) {
  const RealStore store;
  fs::create_directories(MemberFolder(store.folder(0), store.config(), 0).data());
  EXPECT_THAT([&] { MemberFolder(store.folder(0), store.config(), 1); },
              ThrowsMessage<Error>(HasSubstr("holds the data of member 0")));
}

TEST(Member, HasNoQuotaThatWouldKeepOthersFromRejoining) {
  RealStore store(1);
  Connection etcd(store.start_all().config(), store.config().members[0]);
  EXPECT_THAT(etcd.get("/metrics", kPatience),
              testing::HasSubstr("etcd_server_quota_backend_bytes -1"));
}

TEST(Member, ForgetsOldValuesAfterTwoMinutes) {
  RealStore store(1);
  Client client(store.start_all().config(), kPatience);
  const std::int64_t old = client.commit({put("key", "old")}).revision;
  client.commit({put("key", "new")});
  const auto is_kept = [&] {
    try {
      return client.scan("key", old, [](const Entry&) {}) == old;
    } catch (const Compacted&) {
      return false;
    }
  };
  store.kill(0);  // so that the first revision that its guard sees is past the old one
  store.start_all();
  std::this_thread::sleep_for(110s);
  EXPECT_TRUE(is_kept());
  await([&] { return !is_kept(); });
}

TEST(Member, AnswersOnlyThoseWhoHaveTheSecret) {
  RealStore store(1);
  const Address member = store.start_all().config().members[0];
  const fs::path certificate = store.folder(0) / "certificate.pem";
  const auto ask = [&](Address address, std::vector<std::string> credentials) {
    std::vector<std::string> curl{"/usr/bin/curl",
                                  "--http1.1",
                                  "--noproxy",
                                  "*",
                                  "--cacert",
                                  certificate,
                                  "https://" + address.to_string() + "/version"};
    curl.insert(curl.end(), credentials.begin(), credentials.end());
    return cluster::Process(curl, store.scratch("curl.log")).wait(kPatience).value();
  };
  StoreConfig stranger = store.config();
  stranger.secret.current[0] ^= 1;
  const MemberFolder theirs(store.scratch("stranger"), stranger, 0);

  for (const Address address : {member, peer_address(member), guard_address(member)}) {
    EXPECT_EQ(ask(address, {"--cert", certificate, "--key", store.folder(0) / "key.pem"}), 0);
    EXPECT_NE(ask(address, {"--cert", theirs.certificate(), "--key", theirs.key()}), 0);
    EXPECT_NE(ask(address, {}), 0);
  }
  EXPECT_THAT([&] { Client(stranger, 0s).read("key"); },
              ThrowsMessage<Unanswered>(testing::Not(HasSubstr("refused"))));
}

TEST(RaftLog, EndsWhereEtcdSaysAndBeforeADamagedRecord) {
  RealStore store(1);
  Client client(store.start_all().config(), kPatience);
  // Past the 64 MB at which etcd starts a second file.
  for (int i = 0; i < 70; ++i) client.commit({put("large", std::string(1'000'000, 'x'))});
  client.commit({put("last", "a value to find")});
  const Json status = client.call("/v3/maintenance/status", Json::object());
  store.kill(0);

  const fs::path data = store.folder(0) / "etcd";
  const RaftLog log = read_raft_log(data);
  EXPECT_EQ(log.cluster, number_in(status["header"], "cluster_id"));
  EXPECT_EQ(log.end, (LogEnd{number_in(status, "raftTerm"), number_in(status, "raftIndex")}));

  for (const fs::path& path : fs::directory_iterator(data / "member/wal")) {
    std::fstream file(path);
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    if (const auto at = bytes.find("a value to find"); at != std::string::npos) {
      file.seekp(static_cast<std::streamoff>(at)) << 'A';
    }
  }
  EXPECT_EQ(read_raft_log(data).end.index, log.end.index - 1);
}

}  // namespace
}  // namespace kvod::store
