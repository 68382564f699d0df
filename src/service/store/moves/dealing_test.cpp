#include "service/store/moves/dealing.h"

#include <gtest/gtest.h>

namespace kvod::store {
namespace {

// Group 0 has lost its disks, and group 1 took no part in the moves to group 2.
Deeds as_an_old_cluster_file_shows_them() {
  Deed second{.group = 1, .groups_known = 3, .stored = "some"};
  second.owners.fill({.group = 0, .epoch = 1});
  return {{0, Deed{}}, {1, second}};
}

TEST(Dealing, AnOldClusterFileNeitherAdoptsNorMovesASlice) {
  const Deeds deeds = as_an_old_cluster_file_shows_them();
  EXPECT_EQ(settled(deeds, 2), deeds);
  EXPECT_THROW(next_transfer(deeds, 16), Error);
}

TEST(Dealing, NoMovesAmongFewerGroupsOutrankOneAmongMore) {
  std::uint64_t epoch = 1;
  for (int move = 0; move < 1000; ++move) epoch = epoch_after_a_move(epoch, 2);
  EXPECT_LT(epoch, epoch_after_a_move(1, 3));
}

}  // namespace
}  // namespace kvod::store
