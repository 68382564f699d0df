// An access node that is short of processor time must not spend what it has on messages.

#include <gmock/gmock.h>

#include "service/access/test_node.h"
#include "service/capacity/governor.h"

namespace kvod::access::test {
namespace {

using namespace std::chrono_literals;

// Makes a host's endpoint wait so long between its turns.
class Turns final : wire::Endpoint {
 public:
  Turns(Host& host, Duration length) : inner_(*host.endpoint), length_(length) {
    host.endpoint = this;
  }

 private:
  void receive(Time at, Address from, ByteView datagram) override {
    inner_.receive(at, from, datagram);
  }
  void advance(Time at) override {
    inner_.advance(at);
    free_at_ = at + length_;
  }
  Time deadline() const override { return std::max(inner_.deadline(), free_at_); }

  wire::Endpoint& inner_;
  Duration length_;
  Time free_at_{};
};

class LateNode : public Node {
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
  void take_turns_of(Duration length) { turns_.emplace(node_host, length); }

 private:
  std::optional<Turns> turns_;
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
    for (const Time until = now + 1s; now < until; run(100ms)) node->note_strain(now, {strain});
    return box.statuses - before;
  };
  EXPECT_GE(repeats_in_a_second(0.1), 20) << "one with time to spare mends a loss at once";
  repeats_in_a_second(1);
  ASSERT_TRUE(status().busy);
  EXPECT_EQ(repeats_in_a_second(1), 2);
}

// Their turns are too short to count as hold-ups, as those of a saturated server are.
class StrainedServers : public Node {
 protected:
  StrainedServers() : Node(3000) {
    Title film = *directory.find(kFilm);
    film.rate = from_streams(kRate);
    directory.put(film);
    block_bytes *= kRate;
    synch_buffer *= kRate;
    start_node();
  }

  // A turn sends only so much of the budget, so that says how much film they can send.
  void strain_with_a_budget_of(double streams) {
    for (Server& server : servers) server.logic.set_budget(from_streams(streams));
    run(1s);
    for (int each = 1; each <= kViewers; ++each) viewer(each, 50 * each, 50ms);
    run(2s);
    ASSERT_GE(status().sessions, capacity::Governor::kCrowd);
    for (Server& server : servers) turns_.emplace_back(server, 45ms);
    for (const Time until = now + 10s; now < until; run(100ms)) {
      for (Server& server : servers) server.logic.note_strain(now, {1});
      was_short_of_time_ |= boxes.front().beacon.busy();
    }
  }

  static constexpr int kViewers = 130;
  static constexpr int kRate = 10;

  std::deque<Turns> turns_;
  bool was_short_of_time_ = false;
};

TEST_F(StrainedServers, WhoseFilmFallsBehindMakeTheNodeShortOfTimeToo) {
  strain_with_a_budget_of(1800);
  EXPECT_TRUE(was_short_of_time_);
}

TEST_F(StrainedServers, WhoseFilmIsOnTimeLeaveTheNodePunctual) {
  strain_with_a_budget_of(20000);
  EXPECT_FALSE(was_short_of_time_);
}

}  // namespace
}  // namespace kvod::access::test
