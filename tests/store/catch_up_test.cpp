// A member that returns with the wrong disk casts no vote until its log has caught up.
#include <thread>

#include "real_store.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/health.h"
#include "service/store/member/raft_log.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kReturning = 1;
constexpr int kMissedMegabytes = 48;  // far more than can be waiting in a socket

enum class Disk : std::uint8_t { kEmpty, kOld };

class WrongDisk : public testing::TestWithParam<Disk> {
 protected:
  WrongDisk() { store_.start_all().copy_disk(kReturning); }

  void lose_disk() {
    store_.kill(kReturning);
    GetParam() == Disk::kEmpty ? store_.wipe(kReturning) : store_.roll_back(kReturning);
  }

  void write_megabytes(int count) {
    for (int i = 0; i < count; ++i) client_.commit({put("large", std::string(1'000'000, 'x'))});
  }

  // Until every log has been replaced by a snapshot, and its first file is gone.
  void outrun_the_logs() {
    {
      std::vector<std::jthread> writers(50);
      for (std::jthread& writer : writers) {
        writer = std::jthread([&] {
          Client client(store_.config(), kPatience);
          for (int i = 0; i < 201; ++i) client.commit({put("small", "")});
        });
      }
    }
    // etcd would do the same once it had five newer files.
    for (const std::size_t member : {0, 2}) {
      const fs::path data = store_.folder(member) / "etcd/member";
      await([&] { return holds(data / "snap", ".snap"); });
      ASSERT_TRUE(fs::remove(data / "wal/0000000000000000-0000000000000000.wal"));
    }
  }

  static bool holds(const fs::path& folder, std::string_view extension) {
    return std::any_of(fs::directory_iterator(folder), {},
                       [&](const fs::path& file) { return file.extension() == extension; });
  }

  RaftLog log_of(std::size_t member) const { return read_raft_log(store_.folder(member) / "etcd"); }

  // Wherever in its folder they go.
  std::uint64_t entries_received() const {
    std::uint64_t index = 0;
    if (!fs::exists(store_.folder(kReturning))) return 0;
    for (const fs::path& folder : fs::directory_iterator(store_.folder(kReturning))) {
      if (fs::is_directory(folder)) index = std::max(index, read_raft_log(folder).end.index);
    }
    return index;
  }

  // Starts the member, and leaves it paused with some of the missed entries but under half. If
  // it was too quick for that, all is set up again.
  void catch_it_part_way(std::uint64_t before, const std::function<void()>& set_up = [] {}) {
    await([&] {
      lose_disk();
      set_up();
      store_.start(kReturning);
      std::uint64_t received = 0;
      await([&] {
        store_.wake(kReturning);
        std::this_thread::sleep_for(5ms);
        store_.pause(kReturning);
        return (received = entries_received()) > before + 2;
      });
      return received < before + kMissedMegabytes / 2;
    });
  }

  RealStore store_;
  Client client_{store_.config(), kPatience};
};

// With the leader gone, the third member can be elected only by the vote of the returning one.
TEST_P(WrongDisk, ElectsNobodyIfTheLeaderDiesWhileItCatchesUp) {
  lose_disk();
  const std::uint64_t before = log_of(store_.leader()).end.index;
  write_megabytes(kMissedMegabytes);
  client_.commit({put("precious", "acknowledged")});
  catch_it_part_way(before);

  const std::size_t leader = store_.leader();
  const std::size_t third = 2 - leader;
  const std::uint64_t term = log_of(leader).end.term;
  store_.kill(leader);
  store_.wake(kReturning);
  EXPECT_THROW(Client(store_.config(), 8s).commit({put("key", "value")}), Unanswered);
  EXPECT_LE(log_of(third).end.term, term) << "the third member was elected";

  store_.start_all().kill(third);
  EXPECT_EQ(client_.read("precious").value().value, "acknowledged");
}

TEST_P(WrongDisk, DoesNotElectTheLongestLogBeforeItHasIt) {
  lose_disk();
  const std::uint64_t before = log_of(store_.leader()).end.index;
  write_megabytes(kMissedMegabytes);
  LogEnd longest;
  catch_it_part_way(before, [&] {
    for (const std::size_t member : {0, 2}) store_.kill(member);
    store_.wipe(2);  // so that the returning member is the one to make a quorum
    longest = log_of(0).end;
    for (const std::size_t member : {0, 2}) store_.start(member);
  });
  EXPECT_EQ(log_of(0).end.term, longest.term) << "it was elected";

  store_.kill(0);  // in the middle of being copied
  store_.wake(kReturning);
  store_.start_all().kill(0);
  EXPECT_EQ(client_.read("large").value().value.size(), 1'000'000);
}

TEST_P(WrongDisk, CatchesUpAfterItsGuardIsKilledPartWay) {
  lose_disk();
  const std::uint64_t before = log_of(store_.leader()).end.index;
  write_megabytes(kMissedMegabytes);
  catch_it_part_way(before);
  store_.kill(kReturning);
  store_.start_all();
  EXPECT_FALSE(fs::exists(store_.folder(kReturning) / "etcd.damaged"));
}

// Then the other two lose their disks, so that all that is read has come through the copy.
TEST_P(WrongDisk, TakesASnapshotFromMembersThatRunAndHandsItOnToOnesThatWait) {
  for (int i = 0; i < 10; ++i) client_.commit({put("early", "before the snapshot")});
  for (const std::size_t member : {0, 2}) {
    store_.kill(member);
    store_.start_all();  // its log goes on in a second file
  }
  lose_disk();
  outrun_the_logs();
  client_.commit({put("late", "after it")});
  store_.start_all();
  store_.await_log(kReturning, "copying its database");

  for (const std::size_t member : {0, 1, 2}) store_.kill(member);
  for (const std::size_t member : {0, 2}) store_.wipe(member);
  store_.start_all().kill(kReturning);
  EXPECT_EQ(client_.read("early").value().value, "before the snapshot");
  EXPECT_EQ(client_.read("late").value().value, "after it");
  for (const std::size_t member : {0, 1, 2}) {
    EXPECT_FALSE(fs::exists(store_.folder(member) / "etcd.damaged"));
  }
}

INSTANTIATE_TEST_SUITE_P(Disks, WrongDisk, testing::Values(Disk::kEmpty, Disk::kOld),
                         [](const auto& test) { return test.index == 0 ? "Empty" : "Old"; });

}  // namespace
}  // namespace kvod::store
