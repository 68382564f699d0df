#include "service/store/member/spare_room.h"

#include <gtest/gtest.h>

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMb = 1 << 20;

// The first second at which it is due, in an hour with these sizes, or -1.
int first_due(const std::function<SpareRoom::Sizes(int second)>& sizes) {
  SpareRoom room;
  for (int second = 0; second < 3600; second += 5) {
    if (room.is_to_be_given_back(Time{} + second * 1s, sizes(second))) return second;
  }
  return -1;
}

TEST(SpareRoom, IsGivenBackOnceItHasStayedEmpty) {
  EXPECT_EQ(first_due([](int second) -> SpareRoom::Sizes {
              return {2000 * kMb, (second < 100 ? 1900 : 10) * kMb, 9000 * kMb};
            }),
            400);
}

TEST(SpareRoom, IsKeptIfSavesFillItBetweenCompactions) {
  EXPECT_EQ(first_due([](int second) -> SpareRoom::Sizes {
              return {2000 * kMb, (100 + second % 120 * 10) * kMb, 9000 * kMb};
            }),
            -1);
}

TEST(SpareRoom, IsKeptIfItIsLittleOrTheCopyWouldFillTheDisk) {
  EXPECT_EQ(first_due([](int) -> SpareRoom::Sizes { return {200 * kMb, kMb, 9000 * kMb}; }), -1);
  EXPECT_EQ(first_due([](int) -> SpareRoom::Sizes { return {3000 * kMb, 500 * kMb, 600 * kMb}; }),
            -1);
}

}  // namespace
}  // namespace kvod::store
