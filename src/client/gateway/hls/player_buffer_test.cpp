#include "client/gateway/hls/player_buffer.h"

#include <gtest/gtest.h>

namespace kvod::gateway::hls {
namespace {

TEST(PlayerBuffer, FollowsARecordingPastItsFormerEnd) {
  Timeline timeline{{.frames_per_block = 5, .rate_num = 10}, {.end = 100}};
  PlayerBuffer buffer(Time{}, Segments(timeline));
  timeline.extent.end = 1000;
  EXPECT_EQ(buffer.earliest_target(50, {.length = 6}), 50);
  buffer.give(Time{}, 50, 1000);
  EXPECT_EQ(buffer.earliest_picture(51, {.bytes = 1000}), 50);
}

}  // namespace
}  // namespace kvod::gateway::hls
