#include "service/access/live_edge.h"

#include <gtest/gtest.h>

namespace kvod::access {
namespace {

const Timeline kMatch{.extent = {.end = 25 * 600, .live_since = to_date(1000)}};

TEST(LiveEdge, AnOldBoxMustWaitForTheEnd) {
  wire::Describe request;
  EXPECT_TRUE(check_playable(request, kMatch, to_date(1300)));
  EXPECT_FALSE(check_playable(request, {.extent = {.end = kMatch.extent.end}}, to_date(1605)));
  request.set_plays_live(true);
  EXPECT_FALSE(check_playable(request, kMatch, to_date(1300)));
}

TEST(LiveEdge, NoWantGetsAStreamOfFilmThatIsNotThere) {
  wire::Want want;
  want.mutable_next()->set_frame(kMatch.extent.last());
  hold_to_live_edge(want, kMatch, to_date(1300));
  EXPECT_FALSE(want.has_current());
  EXPECT_NEAR(kMatch.time_of(want.next().frame()), kMatch.live_edge(to_date(1300)), 0.6);
}

}  // namespace
}  // namespace kvod::access
