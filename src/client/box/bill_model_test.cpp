// One viewer presses keys at random among faults. The bill is then held between the film that was
// seen and the film that the nodes were seen to send, and to the time for which the viewer played.
#include "client/box/test_household.h"

namespace kvod::box::test {
namespace {

class Sitting : public Household {
 public:
  explicit Sitting(std::uint64_t seed) : random_(seed) {}

  void play_and_check() {
    Home& home = switch_on(0, {}, 0, to_duration(random_.between(0.02, 1)));
    for (int acts = 0; acts < 12 && !home.ending; ++acts) {
      const Time from = now;
      act(home);
      run(to_duration(random_.between(0.3, 8)));
      if (!is_paused_) playing_ += now - from;
    }
    home.box.close(now);
    run(20s);
    ASSERT_EQ(records().size(), 1);
    const Seconds billed = to_seconds(records().front().sent());
    EXPECT_GE(billed + kRounding, seen_by(home));
    // The box's own count is the floor, and it may play film again out of its buffer.
    EXPECT_LE(billed,
              std::max(blocks_sent() * kTimeline.block_length(), seen_by(home) + kRounding));
    EXPECT_LE(billed, to_seconds(playing_) + kOpening + kOverlap * records().front().moves);
  }

 private:
  static constexpr Seconds kRounding = 0.001;
  static constexpr Seconds kOpening = 1;    // the longest wait before the first act
  static constexpr Seconds kOverlap = 0.5;  // both nodes send while a box changes over

  void TestBody() override {}

  void act(Home& home) {
    const Duration length = to_duration(random_.between(0.5, 4));
    switch (random_.below(6)) {
      case 0:
        is_paused_ = !is_paused_;
        return is_paused_ ? home.box.pause(now) : home.box.play(now);
      case 1:
        is_paused_ = false;
        return home.box.jump(now, static_cast<FrameIndex>(random_.below(500)));
      case 2:
        for (access::test::Server& server : servers) server.stopped = true;
        run(8 * length);
        for (access::test::Server& server : servers) server.stopped = false;
        return;
      case 3:
        memory().available = false;
        run(length);
        memory().available = true;
        return;
      default:
        return cut_off(nodes[home.nodes.empty() ? 0 : raw(home.nodes.back())], length);
    }
  }
  double blocks_sent() const {
    double blocks = 0;
    for (const Node& one : nodes) blocks += one.play_blocks_sent;
    return blocks;
  }

  Random random_;
  bool is_paused_ = false;
  Duration playing_{};
};

TEST(BillModel, CountsOnlyFilmThatLeftWhileTheViewerPlayed) {
  for (std::uint64_t seed = 1; seed <= 32; ++seed) {
    SCOPED_TRACE(seed);
    Sitting(seed).play_and_check();
  }
}

}  // namespace
}  // namespace kvod::box::test
