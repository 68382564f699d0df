#include "service/store/bill.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Date kOpened{500'000h};
constexpr SessionName kFirstSession{SubscriberId{1}, 100, kOpened};

// Each session begins a minute after the one before.
SessionReport of_session(int number, std::chrono::seconds played, SessionEnd end) {
  SessionReport report{.name = {SubscriberId{1}, 100U + number, kOpened + number * 1min},
                       .title = "film",
                       .age = played,
                       .watched = played,
                       .stalls = 1,
                       .end = end,
                       .presence = {.opened = kOpened}};
  report.sent_by_stay[report.name.began] = played + 1s;
  if (number > 0) report.presence.goes_on_from = kFirstSession.number;
  return report;
}

TEST(Bill, AddsUpItsSessionsInAnyOrderAndHoweverOften) {
  const std::vector reports{
      of_session(0, 10s, SessionEnd::kNotYet), of_session(0, 30s, SessionEnd::kDisplaced),
      of_session(1, 20s, SessionEnd::kSuspended), of_session(2, 5s, SessionEnd::kNotYet),
      of_session(2, 40s, SessionEnd::kEnd)};
  std::vector<int> order(reports.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    Bill bill;
    for (const int index : order) bill.merge(reports[index]);
    bill.merge(reports[order[0]]);
    const SessionReport total = bill.total();
    EXPECT_EQ(Bill::name_for(reports[order[0]]), kFirstSession);
    EXPECT_EQ(total.name, kFirstSession);
    EXPECT_EQ(total.watched, 90s);
    EXPECT_EQ(total.sent(), 93s);
    EXPECT_EQ(total.stalls, 3);
    EXPECT_EQ(total.date(), kOpened + 2min + 40s);
    EXPECT_EQ(total.end, SessionEnd::kEnd);
  } while (std::ranges::next_permutation(order).found);
}

TEST(Bill, IsOpenWhileItsLatestSessionIsUnlessItsViewerHasLeft) {
  for (const SessionEnd first : {SessionEnd::kSuspended, SessionEnd::kQuit}) {
    Bill bill;
    bill.merge(of_session(0, 10s, first));
    bill.merge(of_session(1, 0s, SessionEnd::kNotYet));
    EXPECT_EQ(bill.total().is_final(), first == SessionEnd::kQuit);
  }
}

TEST(Bill, CountsOnceWhatTwoSessionsWatchedAtTheSameTime) {
  Bill bill;
  bill.merge(of_session(0, 90s, SessionEnd::kDisplaced));
  SessionReport lingers = of_session(1, 40s, SessionEnd::kSuspended);
  lingers.age += 10s;
  bill.merge(lingers);
  EXPECT_EQ(bill.total().watched, 100s);
  bill.merge(of_session(0, 300s, SessionEnd::kDisplaced));
  EXPECT_EQ(bill.total().watched, 300s);
}

TEST(Bill, IsNamedAfterAFirstSessionThatNeverPlayed) {
  Bill bill;
  bill.merge(of_session(1, 10s, SessionEnd::kQuit));
  EXPECT_EQ(bill.total().name, kFirstSession);
  EXPECT_EQ(bill.total().title, "film");
  EXPECT_EQ(bill.total().watched, 10s);
}

TEST(Bill, CountsEachOfManySessionsOnceInBoundedRoom) {
  Bill bill;
  for (int number = 0; number < 100; ++number) {
    for (const int repeated : {number, number / 2, 0}) {
      bill.merge(of_session(repeated, 10s, SessionEnd::kSuspended));
    }
  }
  EXPECT_EQ(bill.total().watched, 1000s);
  EXPECT_EQ(bill.total().sent(), 1100s);
  EXPECT_EQ(bill.sessions.size(), Bill::kMostSessions);
}

}  // namespace
}  // namespace kvod::store
