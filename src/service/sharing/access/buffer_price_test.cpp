#include "service/sharing/access/buffer_price.h"

#include <gtest/gtest.h>

namespace kvod::sharing {
namespace {

TEST(BufferPrice, KeepsRoomForGuestsButNeverMuchOfTheBuffer) {
  const AccessLimits limits{.synch_buffer = from_stream_seconds(10'000)};
  BufferPrice price(limits);
  const auto room_for = [&price, all = price.limit()](double guests) {
    price.keep_room_for(from_streams(guests), Rate{});
    return to_stream_seconds(all - price.limit());
  };
  EXPECT_NEAR(room_for(100), 90, 9);
  EXPECT_NEAR(room_for(5000), 250, 25);
}

}  // namespace
}  // namespace kvod::sharing
