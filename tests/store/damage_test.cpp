// Members whose databases are damaged in ways that etcd does not notice.
#include "disk_faults.h"
#include "real_store.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/health.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/sessions/etcd_session_store.h"
#include "service/store/test_viewing.h"

namespace kvod::store {
namespace {

using testing::ElementsAre;

constexpr Viewing kViewing{SubscriberId{0x4711}, TitleId{0xABC}};
const ViewingRecord kRecord = viewing_at(0x1122334455667788, {}, {7});

std::string half_of_the_stored_record() {
  const std::string stored = toggle_key_mark(keys::of(kViewing), encode(kRecord));
  return stored.substr(0, stored.size() / 2);
}

class Damage : public testing::Test {
 protected:
  void store(const std::string& value) {
    store_at_rest(store_.start_all(), keys::of(kViewing), value);
  }

  void flip(std::size_t member, const std::string& bytes) {
    flip_last_byte_of(store_.database(member), bytes);
  }

  // Through many nodes, as each begins with a member at random, and from the moment that the
  // damaged member answers. Then every member must hold every bookmark.
  void expect_bookmarks_to_reach_all(std::size_t damaged) {
    await([&] {
      return probe_members(store_.config())[damaged].answers || store_.is_rebuilt(damaged);
    });
    std::vector<FrameIndex> bookmarks = kRecord.bookmarks;
    for (FrameIndex frame = 100; frame < 112; ++frame) {
      add_bookmark(frame);
      bookmarks.push_back(frame);
    }
    await([&] { return store_.is_rebuilt(damaged); });
    store_.start_all();
    for (const std::size_t member : {0, 1, 2}) {
      const auto stored =
          Client::of_member(store_.config(), member, kPatience).read(keys::of(kViewing));
      EXPECT_EQ(decode_viewing(stored.value().value).bookmarks, bookmarks) << member;
      EXPECT_EQ(decode_viewing(stored.value().value).places, kRecord.places) << member;
      EXPECT_EQ(store_.is_rebuilt(member), member == damaged) << member;
    }
  }

  void restart_with_a_flip_in(const std::string& bytes) {
    store_.kill(1);
    flip(1, bytes);
    store_.start(1);
  }

  RealStore store_;

 private:
  // As a box does: it recalls, saves, and asks again until it is answered.
  void add_bookmark(FrameIndex frame) {
    io::Loop loop;
    EtcdSessionStore node(store_.config(), loop.poster());
    bool saved = false;
    io::Timer ask(loop, [&](Time now) {
      node.recall(kViewing, 0, [&](Time, const Recalled&) {
        node.save({.viewing = kViewing, .kind = Save::Kind::kBookmark, .frame = frame},
                  [&](Time, SaveOutcome outcome) { saved |= outcome == SaveOutcome::kCommitted; });
      });
      ask.set(now + 500ms);
    });
    ask.set(io::Loop::now());
    run_until(loop, [&] { return saved; });
  }
};

TEST_F(Damage, InAValueOfAStoppedMember) {
  store(encode(kRecord));
  restart_with_a_flip_in(half_of_the_stored_record());
  expect_bookmarks_to_reach_all(1);
}

TEST_F(Damage, InAValueOfVersionOneWhichHasNoChecksum) {
  const std::string now = encode(kRecord);
  const std::string old = '\1' + now.substr(1, now.size() - 5);
  store(old);
  restart_with_a_flip_in(old);
  expect_bookmarks_to_reach_all(1);
}

TEST_F(Damage, InAKey) {
  store(encode(kRecord));
  restart_with_a_flip_in(keys::of(kViewing));
  expect_bookmarks_to_reach_all(1);
}

TEST_F(Damage, InARunningLeader) {
  store(encode(kRecord));
  const std::size_t leader = store_.leader();
  flip(leader, half_of_the_stored_record());
  expect_bookmarks_to_reach_all(leader);
}

TEST_F(Damage, InTheMemberThatStartsFirstAfterAPowerCut) {
  store(encode(kRecord));
  for (const std::size_t member : {2, 1, 0}) store_.kill(member);
  flip(0, keys::of(kViewing));
  for (const std::size_t member : {0, 1, 2}) store_.start(member);
  expect_bookmarks_to_reach_all(0);
}

TEST_F(Damage, WithNoThirdMemberToAskIsPlacedByTheChecksum) {
  store(encode(kRecord));
  store_.kill(2);
  flip(0, half_of_the_stored_record());
  std::vector<MemberHealth> members;
  await([&] {
    members = store_.probe();
    return members[0].guard && !members[0].is_sound();
  });
  EXPECT_THAT(troubles_of(members, 0),
              ElementsAre(testing::Field(&Trouble::sentence, testing::HasSubstr("damaged"))));
  EXPECT_TRUE(members[1].serves());
  store_.start(2);
  expect_bookmarks_to_reach_all(0);
}

}  // namespace
}  // namespace kvod::store
