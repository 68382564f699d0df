#include "film/capture/duty.h"

#include <gmock/gmock.h>

#include "film/capture/accounts.h"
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
      {{0, {0x0A000001}}, {1, {0x0A000002}}}, {}, kNow);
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
  order.set_call_off(Order::UNLESS_HEARD);
  EXPECT_FALSE(needs_a_vigil(order, 0, kNow));
}

TEST(Duty, AWaitingOrderGoesToNoRecorderThatCannotHearIt) {
  Order order = order_of_a_minute();
  EXPECT_FALSE(deal_again(order, 2, [](const FeedUrl&) { return false; }, {0}, after(kNow, -3600)));
}

TEST(Duty, WhatARecorderHoldsOutweighsACallOffUntilThatRecorderRestarts) {
  const Date later = after(kNow, 600);
  Order called_off = order_of_a_minute();
  called_off.set_call_off(Order::UNLESS_HEARD);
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
  stored.set_call_off(Order::FINAL);
  EXPECT_FALSE(note_holding(stored, 1, kNow));
  EXPECT_TRUE(note_holding(unaware, 1, kNow));
  merge(stored, unaware);
  EXPECT_EQ(stage_of(unaware, kNow), Stage::kCalledOff);
  EXPECT_FALSE(needs_a_take(unaware, 1, kNow, true));
}

Order recording_of_a_minute() {
  Order order = order_of_a_minute();
  Format& format = *order.mutable_format();
  format.set_frames_per_block(12);
  format.set_rate_num(24);
  format.set_rate_den(1);
  format.set_live_since_ms(ms_of(kNow));
  return order;
}

void replace(Order& order, std::uint32_t absent, std::uint32_t spare, Date now) {
  ASSERT_TRUE(deal_again(order, spare, [](const FeedUrl&) { return true; }, {absent}, now));
}

TEST(Duty, TheRecorderThatHoldsTheEarlierStartSettlesTheFormat) {
  Order order = order_of_a_minute();
  const Date restart = after(kNow, 15);
  EXPECT_GT(start_of(order, 1, restart, restart).wait, 0);
  note_account(order, 0, {.first_picture = kNow});
  note_account(order, 1, {.first_picture = restart});
  EXPECT_EQ(start_of(order, 0, kNow, kNow).wait, 0);
  EXPECT_EQ(start_of(order, 1, restart, restart).wait, 30);
}

TEST(Duty, ATitleLeavesRoomForAnEarlierStartThatARecorderWhichIsAwayHasOrMayHave) {
  Order order = order_of_a_minute();
  const Date dealt = after(kNow, 30);
  replace(order, 0, 2, dealt);
  note_holding(order, 2, dealt);
  note_account(order, 1, {.first_picture = Date::max()});
  EXPECT_EQ(start_of(order, 2, dealt, dealt).date, kNow);
  EXPECT_EQ(start_of(order, 1, kNow, dealt).date, dealt) << "it heard that no feed came";
  Order with_a_note = order;
  note_account(with_a_note, 0, {.first_picture = after(kNow, 5)});
  EXPECT_EQ(start_of(with_a_note, 2, dealt, dealt).date, after(kNow, 5));
  note_account(order, 0, {.cleared_ms = ms_of(dealt)});
  EXPECT_EQ(start_of(order, 2, dealt, dealt).wait, 0);
}

// No date is given, since no wait lets a holder off.
TEST(Duty, ABacklogIsAwaitedThoughTheStoreNeverHeardOfItUntilTheOperatorGivesItUp) {
  const Order backup = recording_of_a_minute();
  Order order = backup;
  replace(order, 0, 2, after(kNow, 30));
  EXPECT_THAT(awaited_holders(order, {0}), IsEmpty()) << "nothing is missing";
  for (const std::uint32_t recorder : {1, 2}) {
    EXPECT_TRUE(note_account(order, recorder, {.passed = 120, .gaps_until = 60}));
    EXPECT_FALSE(note_account(order, recorder, {.passed = 120, .gaps_until = 60}));
  }
  merge(backup, order);
  EXPECT_THAT(awaited_holders(order, {0}), ElementsAre(0));
  note_account(order, 0, {.passed = 59});
  EXPECT_THAT(awaited_holders(order, {0}), ElementsAre(0));
  order.set_disks_gone_ms(ms_of(after(kNow, 20)));
  EXPECT_THAT(awaited_holders(order, {0}), ElementsAre(0)) << "that was said of earlier blocks";
  order.set_disks_gone_ms(ms_of(after(kNow, 86'400)));
  EXPECT_THAT(awaited_holders(order, {0}), IsEmpty());
  EXPECT_THAT(awaited_holders(order, {}), ElementsAre(0)) << "it is back, and at work";
}

TEST(Duty, ARecorderThatDiesAfterItHasGonePastTheLastGapIsNotAwaited) {
  Order order = recording_of_a_minute();
  note_account(order, 0, {.passed = 70, .gaps_until = 60});
  note_account(order, 1, {.passed = 120, .gaps_until = 60});
  EXPECT_THAT(awaited_holders(order, {0}), IsEmpty());
}

TEST(Duty, AReplacedRecorderIsAtWorkUntilItHasNothingLeftEachTimeThatItIsReplaced) {
  Order order = recording_of_a_minute();
  for (const Date dealt : {after(kNow, 10), after(kNow, 30)}) {
    replace(order, 0, 2, dealt);
    EXPECT_TRUE(needs_a_take(order, 0, dealt, false));
    note_account(order, 0, {.cleared_ms = ms_of(dealt)});
    EXPECT_FALSE(needs_a_take(order, 0, dealt, false));
    EXPECT_THAT(holders_of(order), ElementsAre(1, 2));
    replace(order, 2, 0, dealt);
  }
}

TEST(Duty, OneThatWasReplacedLongBeforeTheStartHoldsNothing) {
  Order order = order_of_a_minute();
  replace(order, 0, 2, after(kNow, -3600));
  EXPECT_THAT(holders_of(order), ElementsAre(1, 2));
}

TEST(Duty, AMissedOrderIsKeptUntilEachHolderHasSaidThatItHeardNothing) {
  Order order = order_of_a_minute();
  note_account(order, 1, {.first_picture = date_of_ms(order.until_ms())});
  EXPECT_THAT(awaited_holders(order, {0}), ElementsAre(0));
}

TEST(Duty, OfTwoThatHoldAProgrammeOnlyTheOneWithALaterStartWaits) {
  for (const Seconds later : {0, 5, 30}) {
    Order order = order_of_a_minute();
    const std::array since{kNow, after(kNow, later)};
    const Date now = after(kNow, 600);
    for (const std::uint32_t recorder : {0, 1}) {
      note_account(order, recorder, {.first_picture = since.at(recorder)});
    }
    EXPECT_EQ(start_of(order, 0, now, since[0]).wait, 0);
    EXPECT_EQ(start_of(order, 1, now, since[1]).wait > 0, later > 0);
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

TEST(Duty, ARecorderThatIsBackWithoutItsSpoolIsAwaitedUntilThatIsBackOrGivenUp) {
  Order order = order_of_a_minute();
  Format& format = *order.mutable_format();
  format.set_frames_per_block(12);
  format.set_rate_num(25);
  format.set_rate_den(1);
  format.set_live_since_ms(order.from_ms());
  EXPECT_TRUE(note_account(order, 1, {.spool = 7}));
  EXPECT_FALSE(note_account(order, 1, {.spool = 7}));
  const auto past_the_gap = [](std::uint64_t spool) {
    return Account{.passed = 40, .gaps_until = 20, .spool = spool};
  };
  note_account(order, 0, past_the_gap(5));
  for (const std::uint64_t other : {0, 9}) {
    EXPECT_FALSE(note_account(order, 1, past_the_gap(other)));
    EXPECT_THAT(awaited_holders(order, {}), ElementsAre(1));
  }

  Order mounted = order;
  note_account(mounted, 1, past_the_gap(7));
  EXPECT_THAT(awaited_holders(mounted, {}), IsEmpty());
  const Order backup = order;
  order.set_disks_gone_ms(order.until_ms());
  note_account(order, 1, past_the_gap(9));
  merge(backup, order);
  EXPECT_THAT(awaited_holders(order, {}), IsEmpty());
  EXPECT_TRUE(lacks_its_spool(order, 1, 7));
}

}  // namespace
}  // namespace kvod::capture
