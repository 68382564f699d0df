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

constexpr std::size_t kViewers = 2000;
constexpr Time kShortAt{100s};

WaitingRoom room_with(std::uint64_t screens) {
  WaitingRoom room;
  for (; screens > 0; --screens) room.add(kShortAt, {SubscriberId{screens}, 0}, TitleId{1});
  room.note_shortage(kShortAt, kViewers);
  return room;
}

std::size_t fill_the_lull(WaitingRoom& room, Time now) {
  std::size_t count = 0;
  for (; count < 10 * kViewers && !room.holds_back(now); ++count) room.let_in({});
  return count;
}

TEST(WaitingRoom, AFewAreLetInAsSoonAsThereIsTime) {
  EXPECT_FALSE(room_with(200).holds_back(kShortAt + 50ms));
}

TEST(WaitingRoom, ACrowdIsLetInFasterTheLongerThereHasBeenTime) {
  WaitingRoom room = room_with(3000);
  EXPECT_EQ(fill_the_lull(room, kShortAt + 1s), 0);
  const std::size_t at_first = fill_the_lull(room, kShortAt + 5s);
  EXPECT_GT(at_first, 0);
  EXPECT_LT(at_first, kViewers / 200);
  EXPECT_GT(fill_the_lull(room, kShortAt + 55s), kViewers);

  room.note_shortage(kShortAt + 55s, kViewers);
  EXPECT_EQ(fill_the_lull(room, kShortAt + 60s), at_first);
}

}  // namespace
}  // namespace kvod::access
