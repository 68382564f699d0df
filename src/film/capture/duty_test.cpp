#include "film/capture/duty.h"

#include <gmock/gmock.h>

#include "film/capture/desk.h"
#include "film/capture/feed/clock.h"

namespace kvod::capture {
namespace {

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
  EXPECT_THAT(lacking_recorders(order, {}, kNow), testing::ElementsAre(0));
  EXPECT_FALSE(deal(2));
  for (const std::uint32_t recorder : {1, 0, 1}) EXPECT_TRUE(deal(recorder));
  EXPECT_FALSE(deal(0) || deal(1));
  merge(first, order);
  EXPECT_EQ(order.feeds(0).recorder(), 1);
  EXPECT_THAT(lacking_recorders(order, {}, kNow), testing::IsEmpty());
}

TEST(Duty, AWaitingOrderGoesToNoRecorderThatCannotHearIt) {
  Order order = order_of_a_minute();
  EXPECT_FALSE(deal_again(order, 2, [](const FeedUrl&) { return false; }, {0}, after(kNow, -3600)));
}

TEST(Duty, WhatARecorderHoldsOutweighsACallOffUntilThatRecorderRestarts) {
  const Date later = after(kNow, 600);
  Order called_off = order_of_a_minute();
  called_off.set_called_off(true);
  EXPECT_FALSE(needs_a_take(called_off, kNow, false));
  EXPECT_TRUE(needs_a_take(called_off, later, true));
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
  EXPECT_FALSE(needs_a_take(unaware, kNow, true));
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
