#include "operate/upkeep/survey.h"

#include <gmock/gmock.h>

namespace kvod::upkeep {
namespace {

using Sessions = std::vector<Json>;

Json session(int node, const char* box, bool on_trial, int screen = 0) {
  return {
      {"node", node}, {"subscriber", 7}, {"screen", screen}, {"box", box}, {"on_trial", on_trial}};
}

TEST(Survey, ListsAMovingBoxOnTheNodeThatServesIt) {
  const Json serving = session(1, "a:1", false);
  // Behind some routers a box has another port for each node.
  for (const char* box : {"a:1", "a:2"}) {
    EXPECT_EQ(one_for_each_box({session(0, box, true), serving}), Sessions(1, serving));
  }
}

TEST(Survey, ListsOnceABoxThatMovedBetweenTwoAnswers) {
  EXPECT_EQ(one_for_each_box({session(0, "a:1", false), session(1, "a:1", false)}).size(), 1);
}

TEST(Survey, ListsABoxOnTrialThatNoOtherNodeHas) {
  EXPECT_EQ(one_for_each_box({session(0, "a:1", true), session(1, "a:2", false, 1)}).size(), 2);
}

TEST(Survey, ListsBothBoxesThatClaimOneScreen) {
  EXPECT_EQ(one_for_each_box({session(0, "a:1", false), session(1, "b:1", false)}).size(), 2);
}

TEST(Survey, CountsEachScreenOnce) {
  auto nodes = Json::parse(R"([{"sessions": 2, "screens": [[7, 0], [7, 1]]},
                               {"sessions": 2, "screens": [[8, 0], [7, 1]]},
                               {"healthy": false}])")
                   .get<std::vector<Json>>();
  EXPECT_EQ(count_viewers(nodes), 3);
  for (const Json& node : nodes) EXPECT_FALSE(node.contains("screens"));
}

}  // namespace
}  // namespace kvod::upkeep
