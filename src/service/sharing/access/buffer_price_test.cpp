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

TEST(BufferPrice, ALoneViewerIsNoSignOfOthersAtEveryNode) {
  const auto reach = [](int nodes, std::size_t viewers) {
    const AccessLimits limits{.synch_buffer = from_stream_seconds(1e5), .access_nodes = nodes};
    Film film{.timeline = {.extent = {.end = 90'000}}};
    film.viewers.resize(viewers);
    return BufferPrice(limits).reach(film);
  };
  EXPECT_EQ(reach(56, 1), reach(1, 1));
  EXPECT_EQ(reach(56, 2), reach(1, 112));
}

}  // namespace
}  // namespace kvod::sharing
