#include "protocol/transport/measure/link_meter.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/core/random.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;

// A node that sends what is wanted of it, as far as it may, into a link with 10 ms of queue.
struct Link {
  static constexpr double kBudget = 1000;
  static constexpr Duration kBeat = 50ms;
  static constexpr std::size_t kWitnesses = 16;

  void run(Duration length) {
    for (const Time until = now + length; now < until;) {
      const double sent = std::min(wanted, capacity());
      const double offered = std::max(sent, padding());
      tokens = std::min(tokens + (carries - offered) * to_seconds(kBeat), bucket * carries);
      const double excess = std::max(0.0, -tokens / (offered * to_seconds(kBeat)));
      tokens = std::max(tokens, 0.0);
      for (std::size_t echo = 0;
           echo < std::min<std::size_t>(witnesses, meter.is_alert() ? kWitnesses : 2); ++echo) {
        const bool late = (excess > 0 && queues) || random.chance(late_share);
        meter.hear_echo(now, now, late ? 26ms : 16ms, delays[random.below(kWitnesses)]);
      }
      now += kBeat;
      use.sent += from_stream_seconds(sent * to_seconds(kBeat));
      use.padding += from_stream_seconds(std::max(0.0, padding() - sent) * to_seconds(kBeat));
      use.asked += from_stream_seconds(sent * to_seconds(kBeat) * (line_loss + excess));
      use.lost = use.asked;
      use.viewers_wait = lone && wanted > capacity();
      orders = meter.advance(now, use, witnesses);
      least = std::min(least, capacity());
      if (padding() > 0) padded += kBeat;
    }
  }

  double capacity() const { return to_streams(orders.capacity); }
  double padding() const { return to_streams(orders.padding); }

  double wanted = 600;
  double carries = 1150;
  bool lone = true;    // or peers take what it cannot
  bool queues = true;  // or it only drops
  Seconds bucket = 0;  // of a policer
  double line_loss = 0.01;
  double late_share = 0;  // for other reasons than the link
  std::size_t witnesses = kWitnesses;

  Time now{1s};
  double tokens = 0;
  Random random{1};
  LinkMeter meter{from_streams(kBudget), 4, kWitnesses};
  std::array<UsualDelay, kWitnesses> delays;
  LinkMeter::Use use;
  LinkMeter::Orders orders{.capacity = from_streams(kBudget)};
  double least = kBudget;
  Duration padded{};
};

TEST(LinkMeter, FindsALinkThatHalvesWithinASecondAndRecoversWhenItHeals) {
  Link link;
  link.run(10s);
  link.carries = 300;
  link.run(1s);
  EXPECT_THAT(link.capacity(), AllOf(Ge(250), Le(300)));
  EXPECT_EQ(link.meter.troubles().at(0).kind, "link_narrow");
  for (int second = 0; second < 30; ++second, link.run(1s)) ASSERT_LE(link.capacity(), 300);
  link.carries = 1150;
  link.run(6s);
  EXPECT_EQ(link.capacity(), Link::kBudget);
  EXPECT_THAT(link.meter.troubles(), IsEmpty());
}

TEST(LinkMeter, ALinkThatHasHealedStaysInDoubtForTwoMinutes) {
  Link link;
  link.run(10s);
  EXPECT_FALSE(link.orders.in_doubt);
  link.carries = 300;
  link.run(1s);
  link.carries = 1150;
  link.run(110s);
  EXPECT_FALSE(link.orders.narrow);
  EXPECT_TRUE(link.orders.in_doubt);
  link.run(20s);
  EXPECT_FALSE(link.orders.in_doubt);
}

TEST(LinkMeter, ATrialThatCostsFilmFailsThoughNothingIsLate) {
  Link link;
  link.run(10s);
  link.carries = 300;
  link.run(1s);
  link.queues = false;
  for (int second = 0; second < 40; ++second, link.run(1s)) ASSERT_LE(link.capacity(), 310);
  link.carries = 1150;
  link.run(6s);
  EXPECT_EQ(link.capacity(), Link::kBudget);
}

TEST(LinkMeter, ANarrowLinkThatGoesOnLosingFilmIsCutFurther) {
  Link link;
  link.run(10s);
  link.carries = 300;
  link.run(1s);
  link.queues = false;
  link.carries = 100;
  link.run(8s);
  EXPECT_THAT(link.capacity(), AllOf(Ge(50), Le(135)));
}

TEST(LinkMeter, AFindingLapsesThoughLinesThatHaveTurnedBadFailEveryTrial) {
  Link link;
  link.run(10s);
  link.carries = 300;
  link.run(1s);
  link.carries = 1150;
  link.line_loss = 0.23;
  link.run(25s);
  EXPECT_EQ(link.capacity(), Link::kBudget);
}

TEST(LinkMeter, FindsALinkThatHasOnlyEverDropped) {
  Link link;
  link.queues = false;
  link.carries = 500;
  for (link.wanted = 10; link.wanted < 700; link.wanted += 4) link.run(100ms);
  EXPECT_THAT(link.capacity(), AllOf(Ge(420), Le(500)));
}

TEST(LinkMeter, FindsALinkThatBeginsToDropUnderItsLoad) {
  Link link;
  link.queues = false;
  link.run(10s);
  link.carries = 300;
  link.run(20s);
  EXPECT_LE(link.capacity(), 300);
}

TEST(LinkMeter, FindsAPolicerThatARushPasses) {
  Link link;
  link.queues = false;
  link.carries = 500;
  for (link.wanted = 10; link.wanted < 700; link.wanted += 40) link.run(100ms);
  link.run(20s);
  EXPECT_LE(link.capacity(), 500);
}

TEST(LinkMeter, ExpectedToFailFindsAPolicerWhoseBucketHidesATrial) {
  Link link;
  link.queues = false;
  link.carries = 500;
  link.bucket = 1;
  for (link.wanted = 10; link.wanted < 700; link.wanted += 4) link.run(100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(link.capacity(), 500), "capacity");
}

TEST(LinkMeter, ALinkThatCarriedNextToNothingIsWholeSoonAfterItHeals) {
  for (int narrow_beats = 200; narrow_beats < 280; narrow_beats += 7) {
    Link link;
    link.run(10s);
    link.carries = 20;
    link.run(narrow_beats * Link::kBeat);
    link.carries = 1150;
    link.run(3s);
    EXPECT_EQ(link.capacity(), Link::kBudget) << narrow_beats;
  }
}

TEST(LinkMeter, ANarrowLinkIsNotFloodedByTrialsWhileNobodyWaits) {
  Link link;
  link.lone = false;
  link.run(10s);
  link.carries = 200;
  link.run(2s);
  for (int beat = 0; beat < 600; ++beat, link.run(Link::kBeat)) ASSERT_LT(link.padding(), 300);
}

TEST(LinkMeter, FindsALinkThatWasAlwaysNarrowBeforeTheLoadReachesIt) {
  Link link;
  link.carries = 500;
  for (link.wanted = 10; link.capacity() == Link::kBudget; link.wanted += 4) link.run(100ms);
  EXPECT_LE(link.wanted, link.capacity());
  link.wanted = 1000;
  link.run(20s);
  EXPECT_THAT(link.capacity(), AllOf(Ge(420), Le(500)));
}

TEST(LinkMeter, BlamesTheLinkNeitherForLossyLinesNorForALongerRoute) {
  Link link;
  link.late_share = 0.3;
  link.run(1min);
  link.line_loss = 0.3;
  link.run(10min);
  link.line_loss = 0.01;
  link.run(1min);
  link.late_share = 1;
  link.run(1min);
  EXPECT_EQ(link.least, Link::kBudget);
}

TEST(LinkMeter, DoesNotBlameTheLinkForAQueueOfTheNodesOwnMessages) {
  Link link;
  link.run(10s);
  link.carries = 300;
  for (int beat = 0; beat < 20; ++beat, link.run(Link::kBeat)) ++link.use.crowded;
  link.carries = 1150;
  link.run(1s);
  EXPECT_EQ(link.least, Link::kBudget);
}

TEST(LinkMeter, DoesNotBlameTheLinkForOneBurstOfMessages) {
  Link link;
  link.run(10s);
  link.line_loss = 0.3;
  link.run(1s);
  for (int echo = 0; echo < 64; ++echo) {
    link.meter.hear_echo(link.now, link.now, 26ms, link.delays[echo % Link::kWitnesses]);
  }
  link.run(1s);
  EXPECT_EQ(link.least, Link::kBudget);
}

TEST(LinkMeter, FindsALinkThatCarriesAHundredthOfTheBudget) {
  Link link;
  link.carries = 10;
  for (link.wanted = 1; link.wanted < 30; link.wanted += 0.2) link.run(100ms);
  EXPECT_THAT(link.capacity(), AllOf(Ge(8), Le(10)));
}

TEST(LinkMeter, AFindingThatCannotBeCheckedLapses) {
  for (const bool boxes_leave : {false, true}) {
    Link link;
    link.run(10s);
    link.carries = 100;
    link.run(3s);
    ASSERT_FALSE(link.meter.troubles().empty());
    link.carries = 1150;
    link.late_share = 1;
    if (boxes_leave) link.witnesses = 0;
    link.run(16s);
    EXPECT_THAT(link.meter.troubles(), IsEmpty());
  }
}

TEST(LinkMeter, ALinkThatHasHealedIsNotPaddedFarBeyondItsLoad) {
  Link link;
  link.wanted = 60;
  link.run(10s);
  link.carries = 30;
  link.run(2s);
  link.carries = 1150;
  for (int beat = 0; beat < 200; ++beat, link.run(Link::kBeat)) ASSERT_LT(link.padding(), 300);
  EXPECT_THAT(link.meter.troubles(), IsEmpty());
}

TEST(LinkMeter, PadsOnlyForACrowdAndWhileTheLoadIsNew) {
  Link link;
  link.witnesses = 15;
  link.run(5s);
  EXPECT_EQ(link.padded, 0s);
  link.witnesses = 16;
  link.run(5s);
  link.padded = {};
  link.run(1min);
  EXPECT_EQ(link.padded, 0s);
}

TEST(UsualDelay, OneWrongStampMakesNoLaterEchoLate) {
  LinkMeter meter(from_streams(100), 1, 1);
  UsualDelay usual;
  for (Time now{1s}; now < Time(3s); now += 50ms) {
    meter.hear_echo(now, now, now == Time(2s) ? -1000s : Duration(1ms), usual);
  }
  EXPECT_EQ(usual.excess(1ms), 0ms);
}

}  // namespace
}  // namespace kvod::transport
