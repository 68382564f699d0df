#include "film/capture/duty.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "film/capture/cut/format.h"
#include "film/capture/desk.h"
#include "film/capture/feed/clock.h"

namespace kvod::capture {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Date kNow = to_date(1'800'000'000);

// The feeds go to second addresses, of which the cluster file knows nothing.
Order order_of_a_minute() {
  return draft_order(
      {.urls = {"udp://10.2.0.1:5000", "udp://10.2.0.0:5000"}, .name = "a", .length = 60},
      {{0, 0x0A000001}, {1, 0x0A000002}}, {}, kNow);
}

TEST(Duty, RecordersSwapFeedsThatOnlyTheOtherCanHear) {
  Order order = order_of_a_minute();
  const auto deal = [&](std::uint32_t recorder) {
    const auto can_hear = [&](const FeedUrl& url) { return (url.address.ip & 0xFF) == recorder; };
    return deal_again(order, recorder, can_hear, {}, kNow);
  };
  const Order first = order;
  EXPECT_TRUE(deal(0));
  EXPECT_THAT(lacking_recorders(order, {}, kNow), ElementsAre(0));
  EXPECT_FALSE(deal(2));
  for (const std::uint32_t recorder : {1, 0, 1}) EXPECT_TRUE(deal(recorder));
  EXPECT_FALSE(deal(0) || deal(1));
  merge(first, order);
  EXPECT_EQ(order.feeds(0).recorder(), 1);
  EXPECT_THAT(lacking_recorders(order, {}, kNow), IsEmpty());
}

// What it spooled would outweigh the call-off.
TEST(Duty, ARecorderWithNoDateDoesNotListenToAnOrderThatWasCalledOff) {
  Order order = order_of_a_minute();
  EXPECT_TRUE(needs_a_vigil(order, 0, kNow));
  EXPECT_FALSE(needs_a_vigil(order, 2, kNow));
  EXPECT_FALSE(needs_a_vigil(order, 0, after(kNow, -3600)));
  order.set_called_off(true);
  EXPECT_FALSE(needs_a_vigil(order, 0, kNow));
}

TEST(Duty, AWaitingOrderGoesToNoRecorderThatCannotHearIt) {
  Order order = order_of_a_minute();
  EXPECT_FALSE(deal_again(order, 2, [](const FeedUrl&) { return false; }, {0}, after(kNow, -3600)));
}

TEST(Duty, WhatARecorderHoldsOutweighsACallOffUntilThatRecorderRestarts) {
  const Date later = after(kNow, 600);
  Order called_off = order_of_a_minute();
  called_off.set_called_off(true);
  EXPECT_FALSE(needs_a_take(called_off, 1, kNow, false));
  EXPECT_TRUE(needs_a_take(called_off, 1, later, true));
  Order order = called_off;
  EXPECT_TRUE(note_holding(order, 1, kNow));
  merge(called_off, order);
  EXPECT_EQ(stage_of(order, later), Stage::kHeld);
  EXPECT_TRUE(note_holding(order, 1, std::nullopt));
  EXPECT_EQ(stage_of(order, later), Stage::kMissed);
}

TEST(Duty, NothingThatIsHeardOutweighsACallOffFromBeforeTheStart) {
  Order unaware = order_of_a_minute();
  Order stored = unaware;
  stored.set_called_off(true);
  stored.set_is_void(true);
  EXPECT_FALSE(note_holding(stored, 1, kNow));
  EXPECT_TRUE(note_holding(unaware, 1, kNow));
  merge(stored, unaware);
  EXPECT_EQ(stage_of(unaware, kNow), Stage::kCalledOff);
  EXPECT_FALSE(needs_a_take(unaware, 1, kNow, true));
}

TEST(Duty, TheRecorderThatHoldsTheEarlierStartSettlesTheFormat) {
  Order order = order_of_a_minute();
  const Date restart = after(kNow, 15);
  EXPECT_GT(wait_before_settling(order, restart, restart), 0);
  note_holding(order, 0, kNow);
  note_holding(order, 1, restart);
  EXPECT_EQ(wait_before_settling(order, kNow, kNow), 0);
  EXPECT_EQ(wait_before_settling(order, restart, restart), 30);
}

TEST(Duty, ASpareLeavesEarlierBlocksToTheRecorderThatItReplacesForTwoMinutes) {
  Order order = order_of_a_minute();
  const Date dealt = after(kNow, 30);
  ASSERT_TRUE(deal_again(order, 2, [](const FeedUrl&) { return true; }, {0}, dealt));
  EXPECT_TRUE(needs_a_take(order, 0, dealt, true));
  EXPECT_FALSE(needs_a_take(order, 0, dealt, false));
  EXPECT_THAT(holders_of(order, kNow, after(dealt, 119), Room::kShort), ElementsAre(0));
  EXPECT_THAT(holders_of(order, kNow, after(dealt, 120), Room::kAmple), IsEmpty());
  EXPECT_THAT(holders_of(order, dealt, dealt, Room::kAmple), IsEmpty());
  EXPECT_THAT(holders_of_the_start(order, 2, dealt, dealt, dealt, Room::kAmple), ElementsAre(0));
  EXPECT_THAT(holders_of_the_start(order, 1, kNow, dealt, dealt, Room::kAmple), IsEmpty());
  order.set_disks_gone_ms(ms_of(dealt));
  EXPECT_THAT(holders_of(order, kNow, dealt, Room::kAmple), IsEmpty());
}

TEST(Duty, ABacklogThatHasBeenNotedIsAwaitedWhileThatLosesNothing) {
  const Order backup = order_of_a_minute();
  Order noted = backup;
  const Date left = after(kNow, 30);
  const Date next_day = after(kNow, 86'400);
  EXPECT_FALSE(note_backlog(noted, 1, std::nullopt));
  EXPECT_TRUE(note_backlog(noted, 1, after(left, -4)));
  EXPECT_FALSE(note_backlog(noted, 1, left));
  Order order = backup;
  ASSERT_TRUE(deal_again(order, 2, [](const FeedUrl&) { return true; }, {1}, after(left, 9)));
  merge(noted, order);
  merge(backup, order);
  EXPECT_THAT(holders_of(order, left, next_day, Room::kAmple), ElementsAre(1));
  EXPECT_THAT(holders_of(order, after(left, 10), next_day, Room::kAmple), IsEmpty());
  order.set_disks_gone_ms(ms_of(next_day));
  EXPECT_THAT(holders_of(order, left, next_day, Room::kAmple), IsEmpty());
}

// Blocks are stored in order, so a longer wait would lose the feed that the spare is hearing.
TEST(Duty, ExpectedToFailABacklogIsAwaitedByASpareWhoseMemoryIsFull) {
  Order order = order_of_a_minute();
  note_backlog(order, 1, kNow);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(holders_of(order, kNow, after(kNow, 600), Room::kShort), ElementsAre(1)), "{}");
}

TEST(Duty, ExpectedToFailABacklogThatTheStoreNeverHeardOfIsAwaitedForOverTwoMinutes) {
  Order order = order_of_a_minute();
  ASSERT_TRUE(deal_again(order, 2, [](const FeedUrl&) { return true; }, {0}, after(kNow, 30)));
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(holders_of(order, kNow, after(kNow, 180), Room::kAmple), ElementsAre(0)), "{}");
}

TEST(Duty, OfTwoThatHoldAProgrammeOnlyTheOneWithAMuchLaterStartWaits) {
  for (const Seconds later : {0, 5, 30}) {
    Order order = order_of_a_minute();
    const std::array since{kNow, after(kNow, later)};
    const Date now = after(kNow, 600);
    for (const std::uint32_t recorder : {0, 1}) {
      note_holding(order, recorder, since.at(recorder));
      note_backlog(order, recorder, now);
    }
    EXPECT_THAT(holders_of_the_start(order, 0, now, since[0], now, Room::kAmple), IsEmpty());
    EXPECT_EQ(holders_of_the_start(order, 1, now, since[1], now, Room::kAmple).size(), later > 10);
  }
}

TEST(Duty, AFeedIsLetGoSoonAfterAnEndThatIsSureAndLaterAfterOneThatMayHaveMoved) {
  Order order = order_of_a_minute();
  EXPECT_TRUE(needs_its_feed(order, after(kNow, 90)));
  EXPECT_FALSE(needs_its_feed(order, after(kNow, 600)));
  order.set_stopped(true);
  EXPECT_TRUE(needs_its_feed(order, after(kNow, 62)));
  EXPECT_FALSE(needs_its_feed(order, after(kNow, 90)));
}

}  // namespace
}  // namespace kvod::capture
