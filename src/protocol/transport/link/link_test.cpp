#include "protocol/transport/link/link.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <array>
#include <numeric>

#include "protocol/transport/link/messages.h"
#include "protocol/transport/measure/link_meter.h"
#include "protocol/wire/packet.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// Two ends with different clocks, over a path that loses, delays, reorders and repeats.
struct Pair {
  struct End {
    Link link;
    Duration skew{};
    bool mute = false;
    int downs = 0;
    std::size_t resent = 0;
    std::vector<Link::Echo> echoes;
    std::vector<std::vector<std::uint32_t>> heard;  // for each time that it was up
  };

  explicit Pair(std::uint64_t seed = 1)
      : random(seed), ends{End{Link(Random(seed, 1))}, End{Link(Random(seed, 2)), 3600s}} {}

  void say(int end, std::uint32_t number) {
    wire::link::Message message;
    message.set_membership_seen(number);
    ends[end].link.send(message);
  }

  void run(Duration length) {
    for (const Time until = now + length; now < until; now += 1ms) {
      if (now.time_since_epoch() % turn >= 1ms) continue;
      while (!flying.empty() && flying.begin()->first <= now) {
        const Time arrived = flying.begin()->first;
        auto [to, frame] = flying.extract(flying.begin()).mapped();
        take(to, ends[to].link.receive(now + ends[to].skew, arrived + ends[to].skew, frame));
      }
      for (const int end : {0, 1}) {
        const Time local = now + ends[end].skew;
        if (ends[end].link.deadline() <= local) take(end, ends[end].link.advance(local));
      }
    }
  }

  void take(int index, const Link::Outcome& outcome) {
    End& end = ends[index];
    if (outcome.went_down) ++end.downs;
    end.resent += outcome.resent;
    if (outcome.echo) end.echoes.push_back(*outcome.echo);
    if (outcome.came_up) end.heard.emplace_back();
    for (const auto& message : outcome.messages) {
      end.heard.back().push_back(message.membership_seen());
    }
    for (const auto& frame : outcome.frames) {
      EXPECT_LE(frame.ByteSizeLong() + 32, wire::kMaxDatagram);
      for (int copies = random.chance(loss) ? 2 : 1; copies > 0; --copies) {
        if (end.mute || random.chance(loss)) continue;
        flying.emplace(now + 1ms + to_duration(random.between(0, jitter)),
                       std::pair(1 - index, frame));
      }
    }
  }

  bool up() const { return ends[0].link.up() && ends[1].link.up(); }

  Random random;
  double loss = 0;
  Seconds jitter = 0;
  Duration turn = 1ms;  // how often the two processes get to run
  Time now{1s};
  std::array<End, 2> ends;
  std::multimap<Time, std::pair<int, wire::link::Frame>> flying;
};

std::vector<std::uint32_t> count_to(std::size_t count) {
  std::vector<std::uint32_t> numbers(count);
  std::iota(numbers.begin(), numbers.end(), 0);
  return numbers;
}

TEST(Link, ComesUpAndLearnsThePeersClock) {
  Pair pair;
  pair.run(20ms);
  ASSERT_TRUE(pair.up());
  EXPECT_NEAR(pair.ends[0].link.offset(), 3600, 0.001);
  EXPECT_NEAR(pair.ends[1].link.offset(), -3600, 0.001);
}

TEST(Link, FollowsAClockThatDrifts) {
  Pair pair;
  for (int second = 0; second < 100; ++second) {
    pair.ends[1].skew += 1ms;
    pair.run(1s);
  }
  EXPECT_NEAR(pair.ends[0].link.offset(), 3600.1, 0.002);
  EXPECT_EQ(pair.ends[0].downs, 0);
}

TEST(Link, AnEchoCountsNeitherEndsLateness) {
  Pair pair;
  pair.run(200ms);
  auto& [asker, answerer] = pair.ends;
  const Time sent = pair.now + 1ms;
  const Time arrived = sent + 2ms + answerer.skew;
  answerer.link.receive(arrived + 40ms, arrived, asker.link.bare_frame(sent));
  const auto echo =
      asker.link.receive(sent + 90ms, sent + 44ms, answerer.link.bare_frame(arrived + 40ms)).echo;
  ASSERT_TRUE(echo);
  EXPECT_EQ(echo.value_or(Link::Echo{}).delay, 2ms + answerer.skew);
}

// The meter goes by echoes, so this takes a real link's.
TEST(LinkMeter, DoesNotBlameTheLinkForABusyMachine) {
  constexpr Rate kBudget = from_streams(1000);
  constexpr Seconds kSentInABeat = 600 * 0.05;
  Pair pair;
  LinkMeter meter(kBudget, 1, 1);
  LinkMeter::Use use;
  UsualDelay usual;
  for (const auto& [turn, loss] : {std::pair(1ms, 0.01), {12ms, 0.1}, {23ms, 0.4}}) {
    pair.turn = turn;
    for (int beat = 0; beat < 200; ++beat) {
      pair.run(50ms);
      for (const Link::Echo& echo : std::exchange(pair.ends[0].echoes, {})) {
        meter.hear_echo(pair.now, echo.sent_at, echo.delay, usual);
      }
      use.sent += from_stream_seconds(kSentInABeat);
      use.lost = use.asked += from_stream_seconds(loss * kSentInABeat);
      ASSERT_EQ(meter.advance(pair.now, use, 1).capacity, kBudget);
    }
  }
  EXPECT_TRUE(usual.excess({})) << "it has heard echoes";
}

TEST(Link, DeliversAFloodOnceAndInOrderThroughLoss) {
  Pair pair;
  pair.run(20ms);
  pair.loss = 0.1;
  pair.jitter = 0.01;
  for (const std::uint32_t number : count_to(50'000)) pair.say(0, number);
  pair.run(3s);
  ASSERT_EQ(pair.ends[1].heard.size(), 1);
  EXPECT_EQ(pair.ends[1].heard[0], count_to(50'000));
}

TEST(Link, BothEndsSeeACutInOneDirection) {
  Pair pair;
  pair.run(200ms);
  pair.ends[1].mute = true;
  pair.run(Link::kTimeout + Link::kHeartbeat + 10ms);
  EXPECT_FALSE(pair.ends[0].link.up());
  EXPECT_FALSE(pair.ends[1].link.up());
  pair.run(2s);
  EXPECT_EQ(pair.ends[0].downs + pair.ends[1].downs, 2);

  pair.ends[1].mute = false;
  pair.run(100ms);
  EXPECT_TRUE(pair.up());
}

TEST(Link, APeerThatHasSaidItIsLateIsGivenLongerInProportion) {
  for (const auto& [lateness, timeout] : {std::pair(0ms, 300ms), {50ms, 700ms}, {1000ms, 3000ms}}) {
    Pair pair;
    pair.ends[1].link.set_lateness(lateness);
    pair.run(200ms);
    pair.ends[1].mute = true;
    pair.run(timeout - 2 * Link::kHeartbeat);
    EXPECT_TRUE(pair.up());
    pair.run(2 * Link::kHeartbeat + 10ms);
    EXPECT_FALSE(pair.ends[0].link.up());
  }
}

TEST(Link, ALatePeerIsNotBuriedInResends) {
  Pair pair;
  pair.ends[1].link.set_lateness(300ms);
  pair.run(200ms);
  pair.ends[1].mute = true;
  for (const std::uint32_t number : count_to(5000)) pair.say(0, number);
  pair.run(2s);
  EXPECT_LT(pair.ends[0].resent, 10);
  pair.ends[1].mute = false;
  pair.run(100ms);
  EXPECT_EQ(pair.ends[1].heard.front(), count_to(5000));
}

TEST(Link, ALossThatALatePeerHasShownIsMendedAtOnce) {
  Pair pair;
  pair.ends[1].link.set_lateness(1s);
  pair.run(200ms);
  pair.say(0, 7);
  pair.ends[0].link.advance(pair.now);
  pair.run(3 * Link::kHeartbeat);
  EXPECT_EQ(pair.ends[1].heard.back().size(), 1);
}

TEST(Link, APeerThatRestartsAtOnceIsStillSeenToGoDown) {
  Pair pair;
  pair.run(200ms);
  pair.ends[1].link = Link(Random(99));
  pair.run(100ms);
  EXPECT_TRUE(pair.up());
  EXPECT_EQ(pair.ends[0].downs, 1);
}

TEST(Link, FramesReplayedFromAnEarlierLifeChangeNothing) {
  Pair pair;
  pair.run(200ms);
  pair.say(0, 7);
  const std::vector old = pair.ends[0].link.advance(pair.now).frames;
  pair.ends[0].link.reset();
  pair.run(200ms);
  for (const auto& frame : old) pair.flying.emplace(pair.now, std::pair(1, frame));
  pair.run(200ms);
  EXPECT_EQ(pair.ends[1].downs, 1);
  EXPECT_TRUE(pair.ends[1].heard.back().empty());
}

// A peer with a fault in its numbering. Once it is over, no message may vanish on a link that is
// up.
class Misnumbered : public testing::Test {
 protected:
  Misnumbered() { pair.run(200ms); }

  void forge(int from, std::uint64_t segment, std::uint64_t received) {
    wire::link::Frame frame = pair.ends[from].link.bare_frame(pair.now + pair.ends[from].skew);
    frame.set_segment(segment);
    frame.set_received(received);
    pair.flying.emplace(pair.now, std::pair(1 - from, frame));
  }

  void expect_all_to_arrive_after(Duration wait) {
    pair.run(wait);
    for (const std::uint32_t number : count_to(5)) {
      pair.say(0, number);
      pair.run(2ms);
    }
    pair.run(100ms);
    EXPECT_EQ(pair.ends[1].heard.back(), count_to(5));
  }

  Pair pair;
};

TEST_F(Misnumbered, ASegmentDoesNotTakeThePlaceOfTheNextOne) {
  forge(0, 1, 0);
  expect_all_to_arrive_after(50ms);
}

TEST_F(Misnumbered, ASegmentDoesNotLieInWaitForItsTurn) {
  forge(0, 3, 0);
  expect_all_to_arrive_after(1200ms);
}

TEST_F(Misnumbered, ALostSegmentThatWasAcknowledgedDoesNotBlockTheRest) {
  pair.say(0, 98);
  pair.ends[0].link.advance(pair.now);
  forge(1, 0, 1);
  pair.say(0, 99);
  expect_all_to_arrive_after(1200ms);
}

RC_GTEST_PROP(Link, WhatIsHeardWhileUpHasNoHoles, (std::uint64_t seed)) {
  Pair pair(seed);
  pair.loss = pair.random.between(0, 0.3);
  pair.jitter = pair.random.between(0, 0.03);
  std::uint32_t next = 0;
  std::size_t lives = 0;
  for (int step = 0; step < 300; ++step) {
    Pair::End& victim = pair.ends[pair.random.below(2)];
    if (pair.random.chance(0.03)) victim.mute = !victim.mute;
    if (pair.random.chance(0.01)) victim.link.reset();
    if (std::exchange(lives, pair.ends[0].heard.size()) != pair.ends[0].heard.size()) next = 0;
    pair.say(0, next++);
    pair.run(10ms);
  }
  for (const auto& life : pair.ends[1].heard) RC_ASSERT(life == count_to(life.size()));

  pair.ends[0].mute = pair.ends[1].mute = false;
  pair.loss = 0;
  pair.run(1s);
  RC_ASSERT(pair.up());
}

TEST(LinkMessages, APhaseComesBackAsItWasSent) {
  const sharing::Subscribe ask{.feed = FeedId{3}, .blocks = BlockRange{6, 9}, .phase = Phase(100)};
  const auto at_server = std::get<sharing::Subscribe>(*decode_to_server(encode(ask, 40)));
  EXPECT_EQ(at_server.phase, Phase(60));
  EXPECT_EQ(at_server.blocks, ask.blocks);
  const auto back = decode_to_access(encode(sharing::Granted{ask.feed, {}, at_server.phase}), 40);
  EXPECT_EQ(std::get<sharing::Granted>(*back).phase, Phase(100));
}

TEST(LinkMessages, AViewerWhoHasGoneIsGoneByAnyClock) {
  const auto gone = decode_to_server(encode(sharing::Position{.need = Phase::never()}, 40));
  EXPECT_EQ(std::get<sharing::Position>(*gone).need, Phase::never());
}

TEST(LinkMessages, ImpossibleValuesAreRefused) {
  EXPECT_FALSE(decode_to_server(encode(sharing::Position{.room = std::nan("")}, 0)));
  EXPECT_FALSE(decode_to_server(encode(sharing::Subscribe{.phase = Phase(std::nan(""))}, 0)));
  EXPECT_FALSE(decode_to_server(encode(sharing::Subscribe{.priority = sharing::Priority{9}}, 0)));
  EXPECT_FALSE(decode_to_access(encode(sharing::Granted{.phase = Phase::already()}), 0));
  EXPECT_FALSE(decode_to_server(encode(sharing::Load{})));
}

}  // namespace
}  // namespace kvod::transport
