#include "service/sharing/server/grouping.h"

#include <gmock/gmock.h>

namespace kvod::sharing {
namespace {

using testing::ElementsAre;

Candidate at(Seconds need, std::size_t node, Seconds room = 0) { return {Phase(need), room, node}; }

TEST(Grouping, AViewerFollowsOnlyIfTheFilmBetweenIsWorthLessThanAStream) {
  const std::vector<Seconds> worth{100, 100};
  EXPECT_THAT(choose_leaders({{at(0, 0), at(-90, 1)}}, worth), ElementsAre(true, false));
  EXPECT_THAT(choose_leaders({{at(0, 0), at(-110, 1)}}, worth), ElementsAre(true, true));
  EXPECT_THAT(choose_leaders({{at(0, 0), at(-110, 1, 40)}}, worth), ElementsAre(true, false));
}

TEST(Grouping, EveryNodeThatHoldsTheFilmCounts) {
  const std::vector<Seconds> worth{100, 100, 100};
  EXPECT_THAT(choose_leaders({{at(0, 0), at(-60, 1), at(-62, 1)}}, worth),
              ElementsAre(true, false, false));
  EXPECT_THAT(choose_leaders({{at(0, 0), at(-60, 1), at(-62, 2)}}, worth),
              ElementsAre(true, true, false));
}

// A rule that looks only ahead would have the second follow, and hold 80 s for nothing.
TEST(Grouping, AViewerLeadsForTheSakeOfThoseBehind) {
  EXPECT_THAT(choose_leaders({{at(0, 0), at(-80, 1), at(-120, 0)}}, std::vector<Seconds>{100, 100}),
              ElementsAre(true, true, false));
}

TEST(Grouping, ViewersWhoSitTogetherLeadAsOne) {
  EXPECT_THAT(choose_leaders({{at(0, 0), at(-0.2, 1), at(-5, 1)}}, std::vector<Seconds>{100, 100}),
              ElementsAre(true, true, false));
}

}  // namespace
}  // namespace kvod::sharing
