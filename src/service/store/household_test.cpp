#include "service/store/household.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace kvod::store {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Date kEvening{500'000h};

SessionReport on_screen(std::uint8_t screen, std::uint8_t screens, std::chrono::seconds began) {
  return {.name = {SubscriberId{1}, screen, kEvening + began},
          .screen = screen,
          .screens = screens,
          .age = 100s - began};
}

std::vector<int> playing(const Household& household) {
  std::vector<int> screens;
  for (const Household::Seat& seat : household.seats) {
    if (!seat.displaced) screens.push_back(seat.screen);
  }
  return screens;
}

TEST(Seats, GoToTheNewestInWhateverOrderTheReportsCome) {
  std::vector<int> order{0, 1, 2, 3};
  do {
    Household household;
    for (const int screen : order) household.hear(on_screen(screen, 2, screen * 1s));
    for (const int screen : order) household.hear(on_screen(screen, 2, screen * 1s));
    EXPECT_THAT(playing(household), ElementsAre(2, 3));
  } while (std::ranges::next_permutation(order).found);
}

TEST(Seats, AreNotFreedByANodeThatTheBoxHasLeft) {
  SessionReport moved = on_screen(0, 1, 0s);
  SessionReport lost = moved;
  moved.moves = 1;
  lost.end = SessionEnd::kLost;
  Household household;
  household.hear(moved);
  household.hear(lost);
  EXPECT_THAT(playing(household), ElementsAre(0));
}

TEST(Seats, AreNotKeptByASessionFromTheFutureOrOneLongSilent) {
  SessionReport misdated = on_screen(0, 1, 3600s);
  misdated.age = 0s;
  Household household;
  household.hear(misdated);
  household.hear(on_screen(1, 1, 0s));
  EXPECT_THAT(playing(household), ElementsAre(1));
  household.expire(kEvening + 2h);
  EXPECT_THAT(household.seats, IsEmpty());
}

TEST(Seats, AreNotTakenFromARebootedBoxByItsDeadSessionWhateverTheClocks) {
  for (const std::chrono::seconds error : {-3600s, -90s, -30s, -1s, 1s, 3600s}) {
    const SessionReport dead{.name = {SubscriberId{1}, 1, kEvening + error}};
    const SessionReport rebooted{.name = {SubscriberId{1}, 2, kEvening}};
    Household household;
    household.hear(dead);
    household.hear(rebooted);
    household.hear(rebooted);
    for (const Household::Seat& seat : household.displaced().seats) {
      EXPECT_EQ(seat.session, dead.name);
    }
  }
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

}  // namespace
}  // namespace kvod::store
