// One member that is damaged or hangs, and whose guard has not found that out by itself.
#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "disk_faults.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/health.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/member/etcd_process.h"
#include "service/store/member/member_folder.h"
#include "service/store/migrations/migrations.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;
using Data = GuardReport::Data;
using testing::HasSubstr;

class OneBadMember : public testing::Test {
 protected:
  std::int64_t store(const std::string& key, const std::string& value) {
    return store_at_rest(store_, key, value);
  }

  // The members then check their data only every minute or two.
  void make_audits_rare() {
    for (int i = 0; i < 20; ++i) {
      client_.commit({put(fmt::format("ballast/{}", i), std::string(1'000'000, 'x'))});
    }
    std::this_thread::sleep_for(6s);
  }

  // Enough that a member which is away meanwhile gets the leader's database.
  void write_much() {
    std::vector<std::jthread> writers(50);
    for (std::jthread& writer : writers) {
      writer = std::jthread([&, leader = store_.leader()] {
        Client client = Client::of_member(store_.config(), leader, kPatience);
        for (int i = 0; i < 210; ++i) client.commit({put("small", "")});
      });
    }
  }

  // A client that has used `member`, and will again.
  Client client_of(std::size_t member, const std::stop_token& stop = {}) {
    Client client(store_.config(), kPatience, stop);
    const auto id_of = [](Client& asked) {
      return asked.call("/v3/maintenance/status", Json::object()).at("header").at("member_id");
    };
    Client pinned = Client::of_member(store_.config(), member, kPatience);
    const Json id = id_of(pinned);
    // Or else a slow answer would turn it to one that it has never tried.
    for (std::size_t tried = 0; tried < store_.config().members.size(); ++tried) client.move_on();
    await([&] {
      client.move_on();
      return id_of(client) == id;
    });
    return client;
  }

  std::string held_by(std::size_t member, const std::string& key) {
    const auto entry = Client::of_member(store_.config(), member, kPatience).read(key);
    return entry && entry->key == key ? entry->value : "";
  }

  GuardReport report_of(std::size_t member) {
    return store_.probe()[member].guard.value_or(GuardReport{});
  }

  const std::string key_ = keys::of(Viewing{SubscriberId{0x4711}, TitleId{0xABC}});
  const std::string value_ = encode_attachment("a place and its bookmarks");
  const std::string stored_value_ = toggle_key_mark(key_, value_);
  RealStore store_;
  Client client_{store_.start_all().config(), kPatience};
};

enum class Away : std::uint8_t { kStopped, kPaused };
enum class Flip : std::uint8_t { kInAValue, kInAKey };

class Copy : public OneBadMember, public testing::WithParamInterface<std::tuple<Away, Flip>> {};

// The guard copies the database for a member that was stopped, and etcd for one that was paused.
TEST_P(Copy, OfADamagedLeaderDoesNotOutvoteTheSoundMember) {
  const auto [away, flip] = GetParam();
  store(key_, value_);
  make_audits_rare();
  const std::size_t leader = store_.leader();
  const std::size_t absent = (leader + 1) % 3;
  const std::size_t sound = (leader + 2) % 3;
  away == Away::kStopped ? store_.stop(absent) : store_.pause(absent);
  write_much();
  flip_last_byte_of(store_.database(leader), flip == Flip::kInAKey ? key_ : stored_value_);
  away == Away::kStopped ? store_.start(absent) : store_.wake(absent);

  await([&] { return store_.is_rebuilt(leader) || store_.is_rebuilt(sound); });
  ASSERT_FALSE(store_.is_rebuilt(sound));
  await([&] { return held_by(absent, key_) == value_; });
  store_.start_all();
  for (const std::size_t member : {0, 1, 2}) EXPECT_EQ(held_by(member, key_), value_) << member;
}

INSTANTIATE_TEST_SUITE_P(Spread, Copy,
                         testing::Values(std::tuple(Away::kStopped, Flip::kInAKey),
                                         std::tuple(Away::kPaused, Flip::kInAValue)),
                         [](const auto& test) { return test.index == 0 ? "Stopped" : "Paused"; });

class FlippedKey : public OneBadMember {
 protected:
  // Member 0 restarts before any check, which leaves its index no trace, and member 2 has a copy.
  void flip_and_copy(const std::string& value) {
    store(key_, value);
    flip_and_copy();
  }

  void flip_and_copy() {
    store_.kill(2);
    store_.stop(0);
    flip_last_byte_of(store_.database(0), key_);
    const fs::path copy = store_.scratch("db");
    fs::copy_file(store_.database(0), copy);
    fs::rename(copy, store_.database(2));  // as etcd puts in place the one that a leader sends
  }

  void expect_mended(const std::string& value) {
    for (const std::size_t member : {0, 1, 2}) store_.start(member);
    await([&] { return store_.is_rebuilt(0); });
    await([&] { return held_by(2, key_) == value; });
    store_.start_all();
    EXPECT_FALSE(store_.is_rebuilt(1));
    for (const std::size_t member : {0, 1, 2}) EXPECT_EQ(held_by(member, key_), value) << member;
  }
};

TEST_F(FlippedKey, AndItsCopyAreMendedByTheMemberThatRanThroughout) {
  const std::string unmarked = "a value with no mark of its key, like those of 3.0.0";
  flip_and_copy(unmarked);
  expect_mended(unmarked);
}

TEST_F(FlippedKey, AndItsCopyAreMendedAfterAColdStartToo) {
  flip_and_copy(value_);
  store_.kill(1);
  expect_mended(value_);
}

TEST_F(FlippedKey, OfAnEarlierReleaseIsMendedAfterAColdStartToo) {
  // Version 1 has neither the seven bytes of version and mark, nor the four of the checksum.
  client_.commit({put(key_, '\1' + value_.substr(7, value_.size() - 7 - 4))});
  migrate(store_.config(), Level::kFirst);
  store("later", "so that each member has committed the mark too");
  flip_and_copy();
  store_.kill(1);
  expect_mended(value_);
}

TEST_F(OneBadMember, IsNotConfirmedByItsCopyBeforeThatHasBeenChecked) {
  store(key_, value_);
  make_audits_rare();
  store_.stop(1);
  const fs::path copy = store_.scratch("db");
  fs::copy_file(store_.database(1), copy);
  flip_last_byte_of(copy, stored_value_);
  fs::rename(copy, store_.database(1));
  Client client = client_of(0);
  const cluster::Process slow = start_with_a_slow_guard(store_, 1, 300ms);
  ASSERT_NE(held_by(1, key_), value_);
  flip_last_byte_of(store_.database(0), stored_value_);
  EXPECT_EQ(client.read(key_).value().value, value_);
}

// Member 1 becomes a copy of member 0.
void stop_as_a_copy_without_the_third(auto& store) {
  store.kill(2);
  store.leader();
  store.stop(1);
  const fs::path copy = store.scratch("db");
  fs::copy_file(store.database(1), copy);
  fs::rename(copy, store.database(1));
}

// Both have a flipped bit.
void damage_a_member_and_its_copy(auto& store, const std::string& stored) {
  stop_as_a_copy_without_the_third(store);
  for (const std::size_t member : {0, 1}) flip_last_byte_of(store.database(member), stored);
  store.start(1);
}

TEST_F(OneBadMember, IsNotConfirmedByItsCopyWhereNoChecksumShowsTheDamage) {
  const std::string note = "a plain note, with no checksum";
  client_.commit({put(key_, note)});
  store("later", "so that each member has committed the note too");
  damage_a_member_and_its_copy(store_, note);
  await([&] { return report_of(1).data == Data::kSound; });  // as far as two members can tell
  EXPECT_THROW(Client(store_.config(), 2s).read(key_), Unanswered);
  EXPECT_THAT(troubles_of(store_.probe(), 1).at(0).sentence, HasSubstr("is a copy"));

  store_.start(2);
  await([&] { return report_of(1).data != Data::kSound; });
  try {
    EXPECT_EQ(Client(store_.config(), 5s).read(key_).value().value, note);
  } catch (const Unanswered&) {
    SUCCEED() << "nothing shows which of two databases is right";
  }

  // The manual's way out: the suspect starts with an empty folder.
  store_.stop(0);
  store_.wipe(0);
  store_.start(0);
  EXPECT_EQ(Client(store_.config(), kPatience).read(key_).value().value, note);
}

TEST_F(OneBadMember, WhoseDiskIsLostWhileAnotherIsACopyMayComeBackEmpty) {
  store(key_, value_);
  stop_as_a_copy_without_the_third(store_);
  store_.start(1);
  await([&] { return report_of(1).data == Data::kSound; });
  store_.wipe(2);
  store_.start_all();
  EXPECT_EQ(client_.read(key_).value().value, value_);
}

TEST_F(OneBadMember, IsNotConfirmedByItsCopyWhileTheThirdIsAway) {
  store(key_, value_);
  damage_a_member_and_its_copy(store_, stored_value_);
  ASSERT_NE(held_by(1, key_), value_);
  try {
    EXPECT_EQ(Client(store_.config(), 5s).read(key_).value().value, value_);
  } catch (const Unanswered&) {
    SUCCEED() << "no answer is no wrong answer";
  }

  store_.start(2);
  EXPECT_EQ(Client(store_.config(), kPatience).read(key_).value().value, value_);
}

// To the others, a machine that resumes a snapshot of its memory is an etcd that has forgotten what
// it acknowledged, and that no guard has brought up to date.
TEST_F(OneBadMember, ThatGoesBackInTimeBehindItsGuardAnswersNothingOldAndLosesNothing) {
  const std::size_t member = (store_.leader() + 1) % 3;
  store_.copy_disk(member);
  store(key_, value_);
  store_.kill(member);
  store_.roll_back(member);
  {
    const MemberFolder folder(store_.folder(member), store_.config(), member);
    EtcdProcess resumed(store_.config(), member, folder, std::nullopt);
    await([&] {
      try {
        EXPECT_TRUE(Client::of_member(store_.config(), member, 1s).read(key_));
        return true;
      } catch (const Unanswered&) {
        return !resumed.running();
      }
    });
  }
  store_.start_all();
  for (const std::size_t each : {0, 1, 2}) EXPECT_EQ(held_by(each, key_), value_) << each;
}

TEST_F(OneBadMember, WhoseRaftIsDeadAtAColdStartLeavesItToTheOtherTwo) {
  store_.kill(2);  // so that the first two have the longest logs
  client_.commit({put(key_, value_)});
  for (const std::size_t member : {0, 1}) store_.kill(member);
  const cluster::Process hung = start_with_a_hung_log(store_, 0);
  for (const std::size_t member : {1, 2}) store_.start(member);
  EXPECT_EQ(client_.read(key_).value().value, value_);
}

// No checksum covers etcd's note of when a key last changed.
TEST_F(OneBadMember, AcknowledgesNoWriteThatOnlyItHasMade) {
  make_audits_rare();
  const std::int64_t revision = store(key_, value_);
  Client client = client_of(0);
  std::string number;  // as Protocol Buffers spell it
  for (auto rest = revision; rest > 0; rest >>= 7) {
    number += static_cast<char>((rest & 0x7F) | (rest > 0x7F ? 0x80 : 0));
  }
  flip_last_byte_of(store_.database(0), key_ + '\x10' + number + '\x18' + number[0]);
  Client damaged = Client::of_member(store_.config(), 0, kPatience);
  ASSERT_EQ(entries_in(damaged.call("/v3/kv/range", one_key(key_))).at(0).revision, revision ^ 1);

  const Json write = when({last_changed(one_key(key_), revision ^ 1)}, {put("new", "saved")});
  EXPECT_FALSE(held(client.commit({write}).results.at(0)));
  EXPECT_EQ(client_of(0).read(key_).value().revision, revision);

  await([&] { return store_.is_rebuilt(0); });
  store_.start_all();
  for (const std::size_t member : {0, 1, 2}) EXPECT_EQ(held_by(member, "new"), "") << member;
}

TEST_F(OneBadMember, ThatIsKnownToBeDamagedLosesItsClientsWhileTheOtherServes) {
  store(key_, value_);
  Client client = client_of(0);
  store_.kill(2);
  flip_last_byte_of(store_.database(0), stored_value_);
  await([&] { return report_of(0).data == Data::kDamaged; });
  EXPECT_TRUE(
      held(client.commit({when({has_value(key_, value_)}, {put("new", "saved")})}).results.at(0)));
  EXPECT_EQ(client.read(key_).value().value, value_);
  EXPECT_EQ(held_by(1, "new"), "saved");
}

TEST_F(OneBadMember, WithADamagedRecordIsToldFromTheOtherWithNoThirdToAsk) {
  const std::string key = keys::of(SessionName{SubscriberId{7}, 1, date_now()});
  store(key, value_);
  store_.kill(2);
  flip_last_byte_of(store_.database(0), toggle_key_mark(key, value_));
  await([&] { return report_of(0).data == Data::kDamaged; });
  EXPECT_EQ(client_.read(key).value().value, value_);
}

TEST_F(OneBadMember, WithADamagedBranchPageIsCopiedAfreshBeforeAnyReadFindsIt) {
  for (int i = 0; i < 40; ++i) {
    client_.commit({put(fmt::format("cold/{}", i), std::string(2000, 'x'))});
  }
  store(key_, value_);
  store_.pause(0);
  misdirect_searches(store_.database(0));
  store_.wake(0);
  await([&] { return store_.is_rebuilt(0); });
  store_.start_all();
  EXPECT_EQ(Client::of_member(store_.config(), 0, kPatience).read_all(keys_under("cold/")).size(),
            40);
  EXPECT_FALSE(store_.is_rebuilt(1) || store_.is_rebuilt(2));
}

TEST_F(OneBadMember, ThatSkipsEveryEntryIsCopiedAfresh) {
  store(key_, value_);
  for (const std::size_t member : {2, 1, 0}) store_.kill(member);
  flip_last_byte_of(store_.database(0), "consistent_index" + std::string(4, '\0'));
  store_.start_all();
  EXPECT_TRUE(store_.is_rebuilt(0));
  EXPECT_EQ(held_by(0, key_), value_);
}

TEST_F(OneBadMember, WithADamagedPlacementMovesNobody) {
  store_.kill(0);
  flip_last_byte_of(store_.folder(0) / "placement", std::to_string(store_.config().members[2].ip));
  store_.start_all();
  for (const std::size_t member : {0, 1, 2}) {
    EXPECT_EQ(report_of(member).placement.members, store_.config().members) << member;
  }
}

TEST_F(OneBadMember, WithADamagedCertificateWritesItAgain) {
  const fs::path file = store_.folder(0) / "certificate.pem";
  flip_last_byte_of(file, "BEGIN");
  await([&] { return probe_members(store_.config())[0].serves(); });
}

TEST_F(OneBadMember, ThatHangsLetsAnotherRestart) {
  ::kill(store_.etcd_pid(2), SIGSTOP);  // its guard still says that it runs
  store_.stop(1);
  store_.start(1);
  Client(store_.config(), 60s).commit({put("key", "value")});
}

TEST_F(OneBadMember, ThatHangsWhileTheThirdWaitsToRejoinIsRestarted) {
  store(key_, value_);
  std::this_thread::sleep_for(3s);  // each guard has had a write applied
  store_.kill(2);
  ::kill(store_.etcd_pid(0), SIGSTOP);
  store_.start(2);
  Client patient(store_.config(), 1min + kPatience);  // the guards wait for the first of these
  EXPECT_EQ(patient.read(key_).value().value, value_);
}

TEST_F(OneBadMember, ThatIsShortOfProcessorsRejoinsAllTheSame) {
  store_.kill(2);
  client_.commit({put(key_, value_)});
  const cluster::Process slow = start_with_a_slow_guard(store_, 2, 600ms);
  EXPECT_EQ(held_by(2, key_), value_);
}

TEST_F(OneBadMember, ThatIsSlowToResumeStopsNoOther) {
  store(key_, value_);
  const pid_t etcd = store_.etcd_pid(1);
  store_.kill(2);
  store_.stop(0);
  store_.start(2);
  const cluster::Process slow = start_with_a_slow_guard(store_, 0, 600ms);
  EXPECT_EQ(held_by(0, key_), value_);
  EXPECT_EQ(store_.etcd_pid(1), etcd);
}

TEST_F(OneBadMember, WhoseLogHangsLosesItsWatchersAndIsReported) {
  make_audits_rare();  // and its guard more patient
  const std::size_t member = (store_.leader() + 1) % 3;
  const std::stop_source stop;
  Client watcher = client_of(member, stop.get_token());
  const std::int64_t revision = watcher.commit({}).revision;
  const HungDisk hung(store_, member, HungDisk::Files::kLog);
  client_.commit({put("stop/key", "value")});
  {
    const std::jthread limit([&](const std::stop_token& done) {
      if (rest(done, 60s)) stop.request_stop();
    });
    WatchCursor cursor(revision);
    EXPECT_THAT([&] { watcher.watch("stop/", cursor, [](const std::vector<Entry>&) {}); },
                testing::ThrowsMessage<Unanswered>(HasSubstr("lags")));
  }
  await([&] { return report_of(member).stalled; });
  EXPECT_THAT(troubles_of(store_.probe(), member), testing::SizeIs(1));
}

TEST_F(OneBadMember, ThatWasSentADatabaseWaitsForNoCompactionOfItsOwn) {
  const std::size_t member = (store_.leader() + 1) % 3;
  std::this_thread::sleep_for(6s);  // its guard has seen that there has been none
  store_.pause(member);
  write_much();
  client_.call("/v3/kv/compaction",
               {{"revision", client_.commit({}).revision}, {"physical", true}});
  store_.wake(member);
  EXPECT_EQ(held_by(member, "none"), "");
  std::this_thread::sleep_for(16s);
  EXPECT_LT(report_of(member).compaction_s, 5);
}

TEST(MemberFolder, ReadsTheFilesOfAnEarlierReleaseButNoneThatIsDamaged) {
  const RealStore store;
  const MemberFolder folder(store.folder(0), store.config(), 0);
  fs::create_directories(folder.data());
  const Placement placement{7, 1, store.config().members};
  folder.keep(placement);
  const fs::path file = store.folder(0) / "placement";
  const std::string whole = content_of(file);
  for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string damaged = whole;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    overwrite(file, 0, damaged);
    EXPECT_EQ(folder.placement(), std::nullopt) << bit;
  }
  overwrite(file, 0, whole);
  fs::resize_file(file, whole.find('\n') + 1);
  EXPECT_EQ(folder.placement(), placement);
}

}  // namespace
}  // namespace kvod::store
