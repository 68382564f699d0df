#include "service/store/household.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "service/store/orders.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Date kEvening{500'000h};

constexpr Date kNow = kEvening + 100s;

SessionReport on_screen(std::uint8_t screen, std::uint8_t screens, std::chrono::seconds began,
                        std::optional<Date> heard_playing = kNow) {
  SessionReport report{.name = {SubscriberId{1}, screen, kEvening + began},
                       .screen = screen,
                       .screens = screens,
                       .presence = {kEvening + began, AccessId{0}, kEvening + began}};
  if (heard_playing) report.presence.play = {kEvening, *heard_playing};
  return report;
}

std::vector<int> playing(const Household& household) {
  std::vector<int> screens;
  for (const Household::Seat& seat : household.seats) {
    if (!seat.is_stopped()) screens.push_back(seat.screen);
  }
  return screens;
}

TEST(Seats, OneThatTheOperatorClosedIsStoppedAtAnyNodeAndMakesRoom) {
  Household household;
  const SessionReport first = on_screen(0, 2, 0s);
  household.hear(first, kNow);
  household.hear(on_screen(1, 2, 1s), kNow);
  EXPECT_FALSE(household.close(7, kNow));
  for (int tries = 0; tries < 2; ++tries) EXPECT_TRUE(household.close(0, kNow));
  household.hear(first, kNow);
  EXPECT_TRUE(household.for_stop_list().has_closed(first.name));
  EXPECT_TRUE(household.stops(first.name, AccessId{1}));
  household.hear(on_screen(2, 2, 2s), kNow);
  EXPECT_THAT(playing(household), ElementsAre(1, 2));
}

TEST(Refunds, AreMergedFilmByFilmAndApartFromABlock) {
  Orders backup;
  backup.decide_refund("a", true, kEvening);
  Orders node = backup;
  node.decide_refund("a", false, kEvening - 1h);  // by a clock that is behind
  node.decide(true, kEvening + 1min);
  Orders restored = backup;
  restored.decide_refund("b", true, kEvening + 2min);
  restored.merge(node);
  node.merge(restored);
  node.merge(backup);
  EXPECT_EQ(node, restored);
  EXPECT_TRUE(node.blocked_since && !node.has_refunded("a") && node.has_refunded("b"));

  node.decide(false, kEvening + 3min);
  node.forgotten = kEvening + 4min;
  node.expire(kEvening + 2 * Orders::kForgottenFor);
  EXPECT_EQ(node, (Orders{.refunds = {{"b", {kEvening + 2min, true}}}}));
}

TEST(Seats, GoToTheNewestInWhateverOrderTheReportsCome) {
  std::vector<int> order{0, 1, 2, 3};
  do {
    Household household;
    for (const int screen : order) household.hear(on_screen(screen, 2, screen * 1s), kNow);
    for (const int screen : order) household.hear(on_screen(screen, 2, screen * 1s), kNow);
    EXPECT_THAT(playing(household), ElementsAre(2, 3));
  } while (std::ranges::next_permutation(order).found);
}

TEST(Seats, AreNotFreedByANodeThatTheBoxHasLeft) {
  SessionReport moved = on_screen(0, 1, 0s);
  SessionReport lost = moved;
  moved.presence.node = AccessId{1};
  moved.presence.arrived += 1s;
  lost.end = SessionEnd::kLost;
  Household household;
  household.hear(moved, kNow);
  household.hear(lost, kNow);
  EXPECT_THAT(playing(household), ElementsAre(0));
}

TEST(Seats, AreNotKeptByASessionFromTheFutureOrOneLongSilent) {
  Household household;
  household.hear(on_screen(0, 1, 3600s), kEvening);
  household.hear(on_screen(1, 1, 1s), kNow);
  EXPECT_THAT(playing(household), ElementsAre(1));
  household.expire(kEvening + 2h);
  EXPECT_THAT(household.seats, IsEmpty());
}

TEST(Seats, AreNotTakenFromARebootedBoxByItsDeadSessionWhateverTheClocks) {
  for (const std::chrono::seconds error : {-3600s, -90s, -30s, -1s, 1s, 3600s}) {
    const SessionReport dead = on_screen(0, 1, error);
    const SessionReport rebooted = on_screen(0, 1, 0s);
    Household household;
    household.hear(dead, kNow);
    household.hear(rebooted, kNow);
    household.hear(rebooted, kNow);
    EXPECT_FALSE(household.stops(rebooted.name, AccessId{0}));
  }
}

TEST(RollCall, TakesNoSignOfPlayThatIsOldOrFromBeforeIt) {
  Household household;
  household.hear(on_screen(0, 1, 0s), kNow);
  household.hear(on_screen(1, 1, 1s, kNow - 3s), kNow);
  household.hear(on_screen(1, 1, 1s, kNow - 1s), kNow);
  EXPECT_THAT(playing(household), ElementsAre(0, 1));
  household.hear(on_screen(1, 1, 1s, kNow + 1s), kNow + 1s);
  EXPECT_THAT(playing(household), ElementsAre(1));
  EXPECT_FALSE(household.roll_call);
}

TEST(RollCall, DoesNotAddUpAnswersThatAreFarApartOrOfScreensThatTookTurns) {
  for (const Play second : {Play{kEvening, kNow + 6s}, Play{kNow + 1s, kNow + 2s}}) {
    Household household;
    for (const int screen : {0, 1, 2}) household.hear(on_screen(screen, 2, screen * 1s), kNow);
    SessionReport late = on_screen(1, 2, 1s);
    late.presence.play = second;
    household.hear(late, second.until);
    EXPECT_THAT(playing(household), ElementsAre(0, 1, 2));
    household.hear(on_screen(2, 2, 2s, second.until), second.until);
    EXPECT_THAT(playing(household), ElementsAre(1, 2));
  }
}

TEST(RollCall, TakesOneSessionForTwoOnlyIfBothNodesGoOnHearingIt) {
  SessionReport home = on_screen(0, 1, 0s);
  SessionReport peer = home;
  peer.presence.node = AccessId{1};
  peer.presence.arrived += 50s;
  Household household;
  for (const Date date : {kNow, kNow + 50ms, kNow + 2s}) {
    EXPECT_FALSE(household.stops(home.name, AccessId{0}));
    home.presence.play = peer.presence.play = Play{kEvening, date};
    household.hear(peer, date);
    household.hear(home, date);
  }
  EXPECT_TRUE(household.stops(home.name, AccessId{0}));
  EXPECT_FALSE(household.stops(home.name, AccessId{1}));
}

TEST(RollCall, CostsNoWriteWhileAPausedScreenKeepsItOpen) {
  Household household;
  for (const int screen : {0, 1, 2, 0}) household.hear(on_screen(screen, 2, screen * 1s), kNow);
  const Household settled = household;
  ASSERT_TRUE(settled.roll_call);
  for (Date date = kNow + 1min; date < kNow + 5min; date += 1min) {
    for (const int screen : {0, 2}) household.hear(on_screen(screen, 2, screen * 1s, date), date);
  }
  EXPECT_EQ(household, settled);
}

TEST(Reports, AddUpWhatEveryNodeHasSentInBoundedRoom) {
  SessionReport record;
  for (int stay = 0; stay < 100; ++stay) {
    for (const auto sent : {2s, 3s, 2s}) {
      record.merge({.sent_by_stay = {{kEvening + stay * 1min, sent}}});
    }
  }
  EXPECT_EQ(record.sent(), 300s);
  EXPECT_LT(record.sent_by_stay.size(), 20);
}

TEST(Reports, MakeOneRecordInAnyOrderAndHoweverOften) {
  const std::vector<SessionReport> reports{
      {.age = 1s, .watched = 1s},
      {.age = 30s, .watched = 20s, .end = SessionEnd::kLost},
      {.moves = 1, .age = 28s, .watched = 21s, .stalls = 1},
      {.moves = 1, .age = 48s, .watched = 39s, .stalls = 1, .end = SessionEnd::kLost},
      {.moves = 1, .age = 50s, .watched = 40s, .stalls = 2, .end = SessionEnd::kQuit}};
  std::vector<int> order{0, 1, 2, 3, 4};
  do {
    SessionReport record;
    for (const int index : order) record.merge(reports[index]);
    record.merge(reports[order[0]]);
    EXPECT_EQ(record, reports.back());
  } while (std::ranges::next_permutation(order).found);
}

TEST(Seats, AreTakenFirstFromAPlayerThatMayBePausedUnlessItIsTheNewest) {
  for (const int doubtful : {1, 2}) {
    std::vector<int> order{0, 1, 2};
    do {
      Household household;
      for (int turn = 0; turn < 6; ++turn) {
        SessionReport report = on_screen(order[turn % 3], 2, order[turn % 3] * 1s);
        report.presence.play->may_be_a_pause = report.screen == doubtful;
        household.hear(report, kNow);
      }
      EXPECT_THAT(playing(household), ElementsAre(doubtful == 1 ? 0 : 1, 2));
    } while (std::ranges::next_permutation(order).found);
  }
}

}  // namespace
}  // namespace kvod::store
