#include "client/box/saver.h"

#include <gtest/gtest.h>

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

class SaverTest : public testing::Test, public Observer, public wire::Network {
 protected:
  void send(Address to, ByteView datagram) override {
    sent_to.push_back(to);
    wire::parse(auth::Envelope::read(datagram)->open(token.signature, datagram).value(), sent);
  }
  void send(Address /*to*/, wire::Train /*train*/) override {}
  void join(Address /*group*/, Address /*source*/) override {}
  void leave(Address /*group*/) override {}

  auth::Token token = auth::Token::issue(auth::Keys::from_seed(1), {});
  Uplink uplink{token, 1, *this};
  wire::FromBox sent;
  std::vector<Address> sent_to;
};

// The store's clock is the box's, and each way takes 900 ms.
TEST_F(SaverTest, AllowsForTheWayBackOnASlowLine) {
  const std::array nodes{Node{.address = {1, 1}}};
  Saver saver({Time(10s), 9'100, nullptr}, 1, 9'100, TitleId{7}, 0, uplink, *this);
  saver.save(Time(20s), {{42}, Time(20s)});
  saver.advance(Time(20s), nodes[0].address, nodes);
  wire::Saved answer;
  answer.set_session(1);
  answer.set_sequence(1);
  answer.set_outcome(wire::Saved::OUT_OF_DATE);
  answer.set_date_ms(20'900);
  answer.set_box_ms(sent.save().box_ms());
  saver.receive(Time(21'800ms), nodes[0].address, answer);
  EXPECT_EQ(sent.save().sent_ms(), 21'800);
  EXPECT_EQ(sent.save().date_ms(), 20'000);
}

TEST_F(SaverTest, TheLastSaveGoesOnToEndTheRecordThoughAnEarlierOneIsFenced) {
  const std::array nodes{Node{.address = {1, 1}}};
  const Time now(10s);
  Saver saver({now, 0, nullptr}, 1, 0, TitleId{7}, 0, uplink, *this);
  saver.save(now, {{42}});
  saver.close(now, Reached{{50}}, {});
  wire::Saved fenced;
  fenced.set_session(1);
  fenced.set_outcome(wire::Saved::FENCED);
  for (const int sequence : {1, 2}) {
    sent.Clear();
    saver.advance(now + sequence * 1s, nodes[0].address, nodes);
    EXPECT_TRUE(sent.save().closing());
    fenced.set_sequence(sequence);
    saver.receive(now, nodes[0].address, fenced);
  }
  EXPECT_TRUE(saver.idle());
}

TEST_F(SaverTest, RepeatsBackOffAndSoonGoThroughAPeer) {
  const std::array nodes{Node{.address = {1, 1}}, Node{.address = {2, 1}}};
  Saver saver({Time(), 0, nullptr}, 1, 0, TitleId{7}, 0, uplink, *this);
  saver.save(Time(), {{42}});
  while (saver.deadline() < Time(500ms)) saver.advance(saver.deadline(), nodes[0].address, nodes);
  EXPECT_EQ(sent_to, (std::vector{nodes[0].address, nodes[0].address, nodes[1].address}));
  while (saver.deadline() < Time(10s)) saver.advance(saver.deadline(), nodes[0].address, nodes);
  EXPECT_LE(sent_to.size(), 11);
}

// Its own node may be cut from the store, and its peers may be shedding the saves of strangers.
TEST_F(SaverTest, ItsOwnNodeGetsFourTriesAndItsPeersThreeWithinTwoSecondsInALargeHub) {
  std::vector<Node> nodes(16);
  for (std::uint32_t i = 0; i < nodes.size(); ++i) nodes[i].address = {i + 1, 1};
  Saver saver({Time(), 0, nullptr}, 1, 0, TitleId{7}, 0, uplink, *this);
  saver.save(Time(), {{42}});
  while (saver.deadline() < Time(2s)) saver.advance(saver.deadline(), nodes[0].address, nodes);
  const auto own = std::ranges::count(sent_to, nodes[0].address);
  EXPECT_GE(own, 4);
  EXPECT_GE(std::ssize(sent_to) - own, 3);
}

TEST_F(SaverTest, AStoreThatIsKnownToBeSlowGetsNoRepeatBeforeItsAnswerIsDue) {
  const std::array nodes{Node{.address = {1, 1}}};
  Saver saver({Time(), 0, nullptr}, 1, 0, TitleId{7}, 0, uplink, *this);
  saver.save(Time(), {{42}});
  wire::Saved answer;
  answer.set_session(1);
  answer.set_sequence(1);
  saver.receive(Time(600ms), nodes[0].address, answer);
  saver.save(Time(10s), {{292}});
  saver.advance(Time(10s), nodes[0].address, nodes);
  EXPECT_GT(saver.deadline(), Time(10'600ms));
  // One slow answer must not make a few lost packets cost seconds.
  for (int lost = 0; lost < 2; ++lost) saver.advance(saver.deadline(), nodes[0].address, nodes);
  EXPECT_LE(saver.deadline(), Time(11'500ms));
}

TEST_F(SaverTest, ASaveGoesAtOnceToTheNodeThatTheBoxHasMovedTo) {
  const std::array nodes{Node{.address = {1, 1}}, Node{.address = {2, 1}}};
  Saver saver({Time(), 0, nullptr}, 1, 0, TitleId{7}, 0, uplink, *this);
  saver.save(Time(), {{42}});
  while (saver.deadline() <= Time(1s)) saver.advance(saver.deadline(), nodes[0].address, nodes);
  sent_to.clear();
  saver.advance(Time(1s), nodes[1].address, nodes);
  EXPECT_EQ(sent_to, std::vector{nodes[1].address});
}

}  // namespace
}  // namespace kvod::box
