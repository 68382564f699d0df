// An access node that is short of processor time must not spend what it has on messages.

#include <gmock/gmock.h>

#include "service/access/test_node.h"

namespace kvod::access::test {
namespace {

using namespace std::chrono_literals;

class LateNode : public Node, wire::Endpoint {
 protected:
  LateNode() : Node(300) {}

  // They come in turn, and soon share a stream.
  void admit_crowd(std::uint64_t viewers) {
    for (std::uint64_t subscriber = 1; subscriber <= viewers; ++subscriber) {
      viewer(subscriber, 100, 10ms);
    }
    run(2s);
    ASSERT_EQ(status().sessions, viewers);
  }
  void take_turns_of(Duration length) {
    turn_ = length;
    node_host.endpoint = this;
  }

 private:
  void receive(Time at, Address from, ByteView datagram) override {
    node->receive(at, from, datagram);
  }
  void advance(Time at) override {
    node->advance(at);
    free_at_ = at + turn_;
  }
  Time deadline() const override { return std::max(node->deadline(), free_at_); }

  Duration turn_{};
  Time free_at_{};
};

TEST_F(LateNode, SendsFilmThoughItAnswersACrowdInEveryTurn) {
  admit_crowd(400);
  take_turns_of(50ms);
  const std::size_t before = boxes.front().blocks.size();
  for (int turn = 0; turn < 60; ++turn) {
    for (Box& box : boxes) box.repeat_want();
    run(50ms);
  }
  EXPECT_GE(boxes.front().blocks.size() - before, 5) << "three seconds are six blocks";
}

// Each repeat draws an answer, and it is answers that such a node drops.
TEST_F(LateNode, SeldomRepeatsItselfToABoxThatItDoesNotHear) {
  admit_crowd(40);
  // Its jump takes it out of the crowd's group, and its word that it has left is lost.
  Box& box = boxes.front();
  ASSERT_GT(box.status.groups_size(), 0);
  box.play(500);
  box.rewrite = [](Bytes& bytes) { bytes.assign(1, 0); };
  run(200ms);
  const auto repeats_in_a_second = [&](double strain) {
    const int before = box.statuses;
    for (const Time until = now + 1s; now < until; run(100ms)) node->note_strain(now, strain);
    return box.statuses - before;
  };
  EXPECT_GE(repeats_in_a_second(0.1), 20) << "one with time to spare mends a loss at once";
  repeats_in_a_second(1);
  ASSERT_TRUE(status().busy);
  EXPECT_EQ(repeats_in_a_second(1), 2);
}

}  // namespace
}  // namespace kvod::access::test
