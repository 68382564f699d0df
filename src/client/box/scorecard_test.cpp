// What the nodes count of their viewers' troubles.
#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

class Counting : public Field, public testing::WithParamInterface<int> {
 protected:
  Home& play() {
    Home& home = watch(options(homes.size() % nodes.size()));
    run(3s + GetParam() * 37ms);
    return home;
  }
  void stop_hub() {
    for (Node& node : nodes) node.stopped = true;
  }
  void start_hub() {
    for (Node& node : nodes) {
      node.start();
      node.stopped = false;
    }
  }
  void expect_all_counted_once() {
    access::Harm counted;
    for (const Node& node : nodes) counted.add(node.status().boxes.harm);
    access::Harm suffered;
    for (const Home& home : homes) {
      suffered.stalls += home.stalls;
      suffered.gap_frames += home.lost_frames;
    }
    ASSERT_GT(suffered.gap_frames, 0);
    EXPECT_EQ(counted.stalls, suffered.stalls);
    EXPECT_EQ(counted.gap_frames, suffered.gap_frames);
  }
};

TEST_P(Counting, AnOutageOfTheWholeHubIsCountedOnceItIsBack) {
  for (int count = 0; count < 4; ++count) play();
  stop_hub();
  run(16s + GetParam() * 113ms);
  start_hub();
  run(15s);
  expect_all_counted_once();
}

TEST_P(Counting, SoIsThatOfAViewerWhoGaveUpMeanwhile) {
  Home& home = play();
  stop_hub();
  run(14s);
  home.box.close(now);
  run(GetParam() * 7s);
  start_hub();
  run(30s);
  expect_all_counted_once();
}

TEST_P(Counting, SoIsAGapThatEndsInAQuit) {
  Home& home = play();
  home.line_loss = loses_film;
  run(12s + GetParam() * 211ms);
  home.box.close(now);
  run(30s);
  expect_all_counted_once();
}

INSTANTIATE_TEST_SUITE_P(Timing, Counting, testing::Range(0, 6));

TEST_F(Field, ARefusedResumeIsCountedOnceThoughItAsksEveryNode) {
  for (Node& node : nodes) node.logic->set_budget(from_streams(0.5));
  run(2s);
  const Home& home = watch(options(), std::nullopt);
  run(10s);
  ASSERT_EQ(home.refusal, Refusal::kNoRoom);
  std::uint64_t refused = 0;
  for (const Node& node : nodes) refused += node.status().sessions_refused;
  EXPECT_EQ(refused, 1);
}

}  // namespace
}  // namespace kvod::box::test
