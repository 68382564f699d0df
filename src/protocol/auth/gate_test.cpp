#include "protocol/auth/gate.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/core/random.h"
#include "protocol/auth/channel.h"

namespace kvod::auth {
namespace {

using namespace std::chrono_literals;

struct Outbox : wire::Network {
  void send(Address, ByteView datagram) override {
    sent.emplace_back(datagram.begin(), datagram.end());
  }
  void send(Address, wire::Train) override {}
  void join(Address, Address) override {}
  void leave(Address) override {}

  Bytes take() {
    Bytes datagram = sent.at(0);
    sent.erase(sent.begin());
    return datagram;
  }
  std::vector<Bytes> sent;
};

constexpr Address kBox{1, 1};
constexpr Address kNode{2, 2};
const Bytes kHello{'h', 'e', 'l', 'l', 'o', '!'};

class GateTest : public testing::Test {
 protected:
  Token token_of(std::uint64_t subscriber) const {
    return Token::issue(keys, {SubscriberId{subscriber}, WallTime(1'800'000'000s)});
  }
  Bytes box_says(const Bytes& message) {
    channel.send(kNode, message);
    return up.take();
  }
  // Meets a challenge, and returns the datagram that then gets through.
  Bytes connect(Gate& to) {
    EXPECT_FALSE(to.receive(now, kBox, box_says(kHello)));
    EXPECT_FALSE(channel.receive(kNode, down.take()));
    Bytes datagram = up.take();
    caller = to.receive(now, kBox, datagram).value().caller;
    return datagram;
  }
  Bytes node_says(Gate& from, const Bytes& message) {
    from.send(caller, message);
    return down.take();
  }

  Keys keys = Keys::from_seed(1);
  Time now{1h};
  Outbox up;
  Outbox down;
  Gate gate{keys, 1, down};
  Channel channel{token_of(42), 7, up};
  Caller caller;
};

TEST_F(GateTest, CarriesMessagesBothWaysAndHidesThem) {
  const Bytes asked = connect(gate);
  const Bytes answered = node_says(gate, kHello);
  EXPECT_EQ(caller.claim.subscriber, SubscriberId{42});
  EXPECT_EQ(channel.receive(kNode, answered), kHello);
  EXPECT_TRUE(std::ranges::search(asked, kHello).empty());
  EXPECT_TRUE(std::ranges::search(answered, kHello).empty());
}

TEST_F(GateTest, TakesATokenOfThePreviousBillingKeyUntilThatIsDropped) {
  connect(gate);
  EXPECT_FALSE(caller.by_previous_key);
  rotate(keys.billing);
  Gate both(keys, 2, down);
  connect(both);
  EXPECT_EQ(channel.receive(kNode, node_says(both, kHello)), kHello);

  EXPECT_TRUE(caller.by_previous_key);
  both.drop_previous_billing_key(now);
  EXPECT_TRUE(both.receive(now += 4s, kBox, box_says(kHello)).value().caller.by_previous_key)
      << "it may still save its place";
  EXPECT_FALSE(both.receive(now += 1s, kBox, box_says(kHello)));
  EXPECT_EQ(both.counters().forged, 1);

  keys.billing.previous.reset();
  Gate newer(keys, 3, down);
  EXPECT_FALSE(newer.receive(now, kBox, box_says(kHello)));
  EXPECT_EQ(newer.counters().forged, 1);
}

TEST_F(GateTest, AChallengeCostsOneRoundTripForAllThatWasSaid) {
  for (std::uint8_t n = 0; n < 3; ++n) EXPECT_FALSE(gate.receive(now += 1ms, kBox, box_says({n})));
  while (!down.sent.empty()) channel.receive(kNode, down.take());
  ASSERT_EQ(up.sent.size(), 3);
  for (std::uint8_t n = 0; n < 3; ++n) {
    EXPECT_EQ(gate.receive(now, kBox, up.take()).value().message, Bytes{n});
  }
}

TEST_F(GateTest, AnUnprovenAddressDrawsNothingLargerThanItSent) {
  const Bytes smallest = box_says({});
  EXPECT_FALSE(gate.receive(now, kBox, smallest));
  EXPECT_LE(down.take().size(), smallest.size());
  gate.send({token_of(42).claim, Envelope::read(smallest)->channel, kBox}, kHello);
  EXPECT_TRUE(down.sent.empty());
}

TEST_F(GateTest, ACookieProvesOnlyItsOwnAddress) {
  connect(gate);
  EXPECT_FALSE(gate.receive(now, Address{9, 9}, box_says(kHello)));
  EXPECT_EQ(gate.counters().challenged, 2);
}

TEST_F(GateTest, IgnoresATokenAlteredToAnotherSubscriberOrALaterExpiry) {
  Token renamed = token_of(42);
  renamed.claim.subscriber = SubscriberId{43};
  Token extended = token_of(42);
  extended.claim.expires += 24h;
  for (const Token& token : {renamed, extended, Token::issue(Keys::from_seed(2), renamed.claim)}) {
    Channel(token, 7, up).send(kNode, kHello);
    EXPECT_FALSE(gate.receive(now, kBox, up.take()));
  }
  EXPECT_EQ(gate.counters().forged, 3);
  EXPECT_TRUE(down.sent.empty());
}

TEST_F(GateTest, ANeighborCannotReadAnAnswer) {
  connect(gate);
  Channel neighbor(token_of(43), 7, up);
  neighbor.send(kNode, kHello);
  EXPECT_FALSE(neighbor.receive(kNode, node_says(gate, kHello)));
}

TEST_F(GateTest, RefusesAReplayNowLaterElsewhereAndAfterARestart) {
  const Bytes recorded = connect(gate);
  EXPECT_FALSE(gate.receive(now, kBox, recorded));
  EXPECT_EQ(gate.counters().replayed, 1);
  EXPECT_FALSE(Gate(keys, 2, down).receive(now, kBox, recorded));
  EXPECT_FALSE(gate.receive(now += 2min, kBox, recorded));

  down.sent.clear();
  connect(gate);  // the box is back, with a window that never saw the recording
  EXPECT_FALSE(gate.receive(now, kBox, recorded));
}

TEST_F(GateTest, TheBoxRefusesReplaysAndItsOwnWordsReflected) {
  gate.receive(now, kBox, box_says(kHello));
  const Bytes old_challenge = down.take();
  channel.receive(kNode, old_challenge);
  const Bytes own = up.take();
  caller = gate.receive(now, kBox, own).value().caller;
  const Bytes old_answer = node_says(gate, kHello);
  EXPECT_TRUE(channel.receive(kNode, old_answer));
  EXPECT_FALSE(channel.receive(kNode, old_answer));
  EXPECT_FALSE(channel.receive(kNode, own));

  Gate restarted(keys, 2, down);
  connect(restarted);
  EXPECT_FALSE(channel.receive(kNode, old_challenge));
  EXPECT_FALSE(channel.receive(kNode, old_answer));
  EXPECT_TRUE(channel.receive(kNode, node_says(restarted, kHello)));
}

TEST_F(GateTest, AcceptsMessagesOutOfOrder) {
  connect(gate);
  const Bytes first = box_says({1});
  EXPECT_TRUE(gate.receive(now, kBox, box_says({2})));
  EXPECT_TRUE(gate.receive(now, kBox, first));
}

TEST_F(GateTest, ABoxTalksToTwoNodesAtOnce) {
  connect(gate);
  constexpr Address kOther{3, 3};
  Gate other(keys, 2, down);
  channel.send(kOther, kHello);
  other.receive(now, kBox, up.take());
  channel.receive(kOther, down.take());
  EXPECT_TRUE(other.receive(now, kBox, up.take()));
  EXPECT_TRUE(gate.receive(now, kBox, box_says(kHello)));
  EXPECT_TRUE(channel.receive(kOther, node_says(other, kHello)));
  EXPECT_TRUE(channel.receive(kNode, node_says(gate, kHello)));
}

TEST_F(GateTest, OneSubscribersChannelsAreBoundedAndCrowdNobodyElse) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Channel greedy(token_of(43), seed, up);
    greedy.send(kNode, kHello);
    gate.receive(now, kBox, up.take());
    greedy.receive(kNode, down.take());
    gate.receive(now, kBox, up.take());
  }
  EXPECT_EQ(gate.counters().crowded, 300 - 256);
  connect(gate);
}

TEST_F(GateTest, NoMutationGetsThroughOrDrawsAnAnswer) {
  connect(gate);
  const Bytes asked = box_says(kHello);
  const Bytes answered = node_says(gate, kHello);
  Random random(1);
  const auto mutate = [&](Bytes datagram) {
    datagram[random.below(datagram.size())] ^= 1 + random.below(255);
    if (random.chance(0.3)) datagram.resize(random.below(2 * wire::kMaxDatagram));
    return datagram;
  };
  constexpr int kRounds = 20'000;
  for (int round = 0; round < kRounds; ++round) {
    ASSERT_FALSE(gate.receive(now, kBox, mutate(asked)));
    ASSERT_FALSE(channel.receive(kNode, mutate(answered)));
  }
  EXPECT_TRUE(up.sent.empty() && down.sent.empty());
  EXPECT_EQ(gate.counters().malformed + gate.counters().forged, kRounds);
  EXPECT_TRUE(gate.receive(now, kBox, asked));
  EXPECT_TRUE(channel.receive(kNode, answered));
}

TEST_F(GateTest, ReadsATokensTermsAndOpensNothingWhoseTermsWereChanged) {
  const Terms terms{1, 2, {Terms::right_to("kids")}};
  Token token = Token::issue(keys, {SubscriberId{7}, WallTime(1'800'000'000s), terms});
  channel.renew(Token::parse(token.to_string()).value());
  connect(gate);
  EXPECT_EQ(caller.claim.terms, terms);

  for (const std::optional<Terms>& other :
       {std::optional(Terms{1, 9, terms.rights}), {Terms{1, 2}}, {}}) {
    token.claim.terms = other;
    channel.renew(token);
    EXPECT_FALSE(gate.receive(now, kBox, box_says(kHello)));
  }
  EXPECT_EQ(gate.counters().forged, 3);
}

}  // namespace
}  // namespace kvod::auth
