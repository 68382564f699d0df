#include "service/store/viewing_record.h"

#include <gmock/gmock.h>

#include <set>

#include "base/core/random.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using Kind = Save::Kind;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Date kEvening{1'800'000'000s};

// Numbers its saves as a box does.
struct Session {
  std::uint64_t number = 0;
  Date began = kEvening;
  std::uint8_t screen = 0;
  std::uint64_t saves = 0;

  Save does(Kind kind, FrameIndex frame, Date date) {
    return {.session = number,
            .began = began,
            .sequence = ++saves,
            .kind = kind,
            .frame = frame,
            .date = date,
            .screen = screen,
            .touched = began,
            .grant = StoredGrant{number, began, began + 12h, began}};
  }
};

TEST(ViewingRecord, ALateSaveNeitherAddsNorRemovesABookmark) {
  ViewingRecord record;
  Session box;
  const Save first = box.does(Kind::kBookmark, 7, kEvening);
  const Save removal = box.does(Kind::kBookmarkRemoval, 7, kEvening);
  record.save(removal, kEvening);
  record.save(first, kEvening);
  EXPECT_THAT(record.bookmarks, IsEmpty());
  record.save(box.does(Kind::kBookmark, 7, kEvening), kEvening);
  for (FrameIndex frame = 100; frame < 500; ++frame) {
    record.save(box.does(Kind::kBookmarkRemoval, frame, kEvening + 1s), kEvening + 1s);
  }
  record.save(removal, kEvening + 2s);
  EXPECT_THAT(record.bookmarks, ElementsAre(7));
  EXPECT_LT(record.edits.size(), 100);
}

TEST(ViewingRecord, ABookmarkWhoseRemovalMayBeForgottenIsRefused) {
  ViewingRecord record;
  Session box;
  const Save late = box.does(Kind::kBookmark, 0, kEvening);
  for (FrameIndex frame = 0; frame < 100; ++frame) {
    record.save(box.does(Kind::kBookmarkRemoval, frame, kEvening + 1s), kEvening + 1s);
  }
  EXPECT_EQ(record.save(late, kEvening + 2s), SaveOutcome::kTooLate);
  EXPECT_EQ(record.save(box.does(Kind::kBookmark, 1, kEvening + 2s), kEvening + 2s),
            SaveOutcome::kCommitted);
  EXPECT_THAT(record.bookmarks, ElementsAre(1));
}

// It keeps the date of its freeze for a minute, and never says that it is unattended.
TEST(ViewingRecord, WhatABoxOfTheThirdReleasePlaysByItselfUndoesNothing) {
  ViewingRecord record;
  Session frozen;
  Session other{2, kEvening + 10s, 1};
  record.save(frozen.does(Kind::kPosition, 100, kEvening), kEvening);
  record.save(other.does(Kind::kPosition, 5000, kEvening + 20s), kEvening + 20s);
  record.save(frozen.does(Kind::kPosition, 350, kEvening), kEvening + 40s);
  EXPECT_EQ(record.places.frame(), 5000);
  record.save(frozen.does(Kind::kPosition, 1850, kEvening + 100s), kEvening + 100s);
  EXPECT_EQ(record.places.frame(), 5000);
  EXPECT_EQ(record.places.own(0)->place.frame, 1850);
  Save pressed = frozen.does(Kind::kPosition, 1900, kEvening + 102s);
  pressed.touched = pressed.date;
  record.save(pressed, pressed.date);
  EXPECT_EQ(record.places.frame(), 1900);
}

TEST(ViewingRecord, ClocksThatWerePutBackHoldUpNoSave) {
  ViewingRecord record;
  Session before{1, kEvening + 24h};
  record.save(before.does(Kind::kPosition, 10, before.began), before.began);
  record.save(before.does(Kind::kBookmarkRemoval, 7, before.began), before.began);
  Session after{2};
  record.save(after.does(Kind::kNoPlace, 0, kEvening), kEvening);
  EXPECT_EQ(record.places.frame(), 10);
  record.save(after.does(Kind::kPosition, 20, kEvening), kEvening);
  record.save(after.does(Kind::kBookmark, 7, kEvening), kEvening);
  EXPECT_EQ(record.places.frame(), 20);
  EXPECT_THAT(record.bookmarks, ElementsAre(7));
}

TEST(ViewingRecord, OneScreensCloseLeavesAnotherOpen) {
  ViewingRecord record;
  Session bedroom{2, kEvening, 1};
  const Save opening = bedroom.does(Kind::kNoPlace, 0, kEvening);
  record.save(Session{1}.does(Kind::kNoPlace, 0, kEvening), kEvening);
  Save last = bedroom.does(Kind::kNoPlace, 0, kEvening);
  last.grant.value().end = SessionEnd::kQuit;
  record.save(last, kEvening);
  record.save(opening, kEvening);
  EXPECT_TRUE(record.recall(0).grant.value().is_open());
  EXPECT_FALSE(record.recall(1).grant.value().is_open());
  EXPECT_EQ(record.places.frame(), std::nullopt);
}

TEST(ViewingRecord, TheCloseOfADisplacedSessionDoesNotHideTheRebootOfItsSuccessor) {
  const auto after_a_reboot = [](Date closed) {
    ViewingRecord record;
    Save last = Session{1}.does(Kind::kPosition, 100, closed);
    last.parting = Parting::kClosed;
    last.touched = closed;
    last.grant.value().end = SessionEnd::kDisplaced;
    const Date now = kEvening + 1min;
    record.save(Session{2, kEvening + 20s}.does(Kind::kNoPlace, 0, kEvening + 20s), now);
    record.save(last, closed);
    record.save(Session{3, kEvening, 1}.does(Kind::kPosition, 900, now), now);
    return record.recall(0).places.for_opening(0, now)->place.frame;
  };
  EXPECT_EQ(after_a_reboot(kEvening + 22s), 100);
  EXPECT_EQ(after_a_reboot(kEvening + 18s), 900) << "the successor was a new opening";
}

// Sessions come and go on three screens. Each save reaches the store any number of times, at any
// later moment, while the store is backed up, restored and erased. The model keeps every act that
// the store was told of, and has neither numbers nor limits.
class Model : public testing::TestWithParam<int> {
 protected:
  struct State {
    ViewingRecord record;
    std::map<Date, Save> acts;  // that were acknowledged
  };

  void act() {
    Session& session = sessions_[random_.next() % sessions_.size()];
    if (random_.chance(0.1)) {
      // A careless box draws the same number again.
      session = {random_.next() % 3, now_, session.screen};
    }
    constexpr std::array kKinds{Kind::kPosition, Kind::kPosition, Kind::kNoPlace, Kind::kBookmark,
                                Kind::kBookmarkRemoval};
    const Kind kind = kKinds[random_.next() % kKinds.size()];
    const auto frame =
        static_cast<FrameIndex>(random_.next() % (kind == Kind::kPosition ? 1'000'000 : 6));
    sent_.push_back(session.does(kind, frame, now_));
  }

  void deliver() {
    const std::size_t back = random_.next() % (random_.chance(0.7) ? 4 : sent_.size());
    const Save& save = sent_[sent_.size() - 1 - std::min(back, sent_.size() - 1)];
    EXPECT_THAT(
        state_.record.save(save, now_),
        testing::AnyOf(SaveOutcome::kCommitted, SaveOutcome::kOvertaken, SaveOutcome::kSuperseded));
    state_.acts[save.date] = save;
  }

  void check() const {
    std::optional<FrameIndex> frame;
    std::set<FrameIndex> bookmarks;
    for (const auto& [date, save] : state_.acts) {
      if (save.kind == Kind::kPosition) frame = save.frame;
      if (save.kind == Kind::kBookmark) bookmarks.insert(save.frame);
      if (save.kind == Kind::kBookmarkRemoval) bookmarks.erase(save.frame);
    }
    const Recalled recalled = state_.record.recall(0);
    EXPECT_EQ(recalled.places.frame(), frame);
    EXPECT_THAT(recalled.bookmarks, testing::ElementsAreArray(bookmarks));
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
  Date now_ = kEvening;
  std::vector<Session> sessions_{{1, kEvening, 0}, {2, kEvening, 1}, {3, kEvening, 2}};
  std::vector<Save> sent_;
  State state_;
};

TEST_P(Model, TheStoreHoldsTheLatestOfAllThatItHasAcknowledged) {
  State backup;
  act();
  for (int step = 0; step < 2'000 && !HasFailure(); ++step) {
    now_ += random_.chance(0.01) ? 10h : Date::duration(1 + random_.next() % 5'000);
    if (random_.chance(0.5)) act();
    if (random_.chance(0.7)) deliver();
    if (random_.chance(0.01)) backup = state_;
    if (random_.chance(0.005)) state_ = backup;
    if (random_.chance(0.005)) state_ = {};
    check();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Model, testing::Range(1, 21));

}  // namespace
}  // namespace kvod::store
