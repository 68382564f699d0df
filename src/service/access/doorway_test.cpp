#include "service/access/test_node.h"

namespace kvod::access::test {
namespace {

using namespace std::chrono_literals;

class NodeWithLanes : public testing::Test, public Cluster {
 protected:
  NodeWithLanes() : Cluster(100, false, 3) {
    run(300ms);
    for (int subscriber = 1; subscriber <= 6; ++subscriber) viewer(subscriber, 1000 * subscriber);
    run(3s);
  }

  // Whether the box is sent the block's first packet again.
  bool repairs(Box& box, std::uint64_t session, BlockIndex block) {
    wire::FromBox message;
    message.mutable_fetch()->set_session(session);
    wire::Hole& hole = *message.mutable_fetch()->add_holes();
    hole.set_block(block);
    hole.add_packets(0);
    const auto before = std::ranges::count(box.blocks, block);
    box.say(message);
    run(20ms);
    return std::ranges::count(box.blocks, block) > before;
  }

  bool repairs_with_no_head(Box& box, std::uint64_t session, BlockIndex block) {
    struct : wire::Endpoint {
      void receive(Time /*now*/, Address /*from*/, ByteView /*datagram*/) override {}
      void advance(Time /*now*/) override {}
      Time deadline() const override { return kNever; }
    } absent;
    wire::Endpoint* head = std::exchange(node_host.endpoint, &absent);
    const bool repaired = repairs(box, session, block);
    node_host.endpoint = head;
    return repaired;
  }

  BlockIndex next_block_of(const Box& box) {
    const BlockIndex next = std::ranges::max(box.blocks) + 1;
    for (int ms = 0; ms < 2000 && box.blocks.back() != next; ++ms) run(1ms);
    run(100ms);
    return box.blocks.back();
  }
};

TEST_F(NodeWithLanes, ABoxsOwnLaneRepairsWhatItHasJustSent) {
  for (Box& box : boxes) {
    EXPECT_TRUE(repairs_with_no_head(box, box.want.session(), next_block_of(box)));
  }
  EXPECT_EQ(status().feedback_datagrams, boxes.size());
}

TEST_F(NodeWithLanes, AnOlderBlockIsRepairedByWayOfTheHead) {
  Box& box = boxes.front();
  EXPECT_TRUE(repairs(box, box.want.session(), next_block_of(box) - 1));
  EXPECT_FALSE(repairs_with_no_head(box, box.want.session(), next_block_of(box) - 1));
}

TEST_F(NodeWithLanes, RepairsNothingForAnotherSessionOrAddress) {
  Box& box = boxes.front();
  const BlockIndex block = next_block_of(box);
  EXPECT_FALSE(repairs(box, box.want.session() + 1, block));
  EXPECT_FALSE(repairs(add_box(1), box.want.session(), block));
  EXPECT_EQ(std::ranges::count(box.blocks, block), 1);
}

TEST_F(NodeWithLanes, CountsTheEnvelopesThatEachLaneRefuses) {
  for (Box& box : boxes) {
    const auto intact = std::exchange(box.rewrite, [](Bytes& envelope) { envelope.back() ^= 1U; });
    box.repeat_want();
    box.rewrite = [](Bytes& envelope) { envelope.resize(20); };
    box.repeat_want();
    box.rewrite = intact;
  }
  run(10ms);
  EXPECT_EQ(events("envelope_forged"), boxes.size());
  EXPECT_EQ(events("envelope_malformed"), boxes.size());
}

}  // namespace
}  // namespace kvod::access::test
