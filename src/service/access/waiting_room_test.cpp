#include "service/access/waiting_room.h"

#include <gtest/gtest.h>

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

TEST(WaitingRoom, ALargerCrowdWaitsLongerAndIsForgottenOnceItStopsTrying) {
  constexpr TitleId kTitle{1};
  const Time now{1s};
  WaitingRoom room;
  const auto add = [&](std::uint64_t subscriber) {
    return room.add(now, {SubscriberId{subscriber}, 0}, kTitle);
  };
  EXPECT_LE(add(0), 5s);
  for (std::uint64_t subscriber = 1; subscriber < 3000; ++subscriber) add(subscriber);
  EXPECT_GE(add(0), 45s);
  EXPECT_LE(add(0), 60s);
  EXPECT_TRUE(room.holds({SubscriberId{7}, 0}, kTitle));
  EXPECT_FALSE(room.holds({SubscriberId{7}, 0}, TitleId{2}));
  room.tidy(now + 65s);
  EXPECT_FALSE(room.holds({SubscriberId{7}, 0}, kTitle));
}

}  // namespace
}  // namespace kvod::access
