#include "lab/simulate/swarm.h"

#include <gtest/gtest.h>

#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

constexpr std::uint64_t kShards = 8;
constexpr std::uint64_t kSeedsEach = 40;

class Swarm : public testing::TestWithParam<std::uint64_t> {};

// An undersized cluster is still late about once in 60 seeds, so more than two in 40 is a change
// for the worse. No cluster may be wrong, and one with room may not be late.
TEST_P(Swarm, KeepsThePromises) {
  const Scratch scratch;
  int late = 0;
  for (std::uint64_t index = 1; index <= kSeedsEach; ++index) {
    const std::uint64_t seed = GetParam() * kSeedsEach + index;
    const Trial trial = try_scenario(draw_scenario(seed), scratch.path());
    if (trial.failure.empty()) continue;
    ++late;
    EXPECT_TRUE(trial.undersized && !trial.wrong) << "seed " << seed << ": " << trial.failure;
  }
  EXPECT_LE(late, 2);
}

INSTANTIATE_TEST_SUITE_P(Shard, Swarm, testing::Range<std::uint64_t>(0, kShards));

TEST(SwarmDraws, ReachTheRarePaths) {
  const Scratch scratch;
  std::set<std::string> unreached{"boxes.gap_frames",       "boxes.stalls",
                                  "boxes.refusals",         "access.merges_failed",
                                  "access.adoptions",       "access.homecomings",
                                  "access.ring_holes",      "access.delayed_controls",
                                  "access.woke_from_pause", "store.fenced_saves"};
  for (std::uint64_t seed = 1; seed <= kShards * kSeedsEach && !unreached.empty(); ++seed) {
    for (const auto& [path, count] : try_scenario(draw_scenario(seed), scratch.path()).counters) {
      if (count > 0) unreached.erase(path);
    }
  }
  EXPECT_EQ(unreached, std::set<std::string>());
}

TEST(SwarmDraws, ASeedReplaysByteForByte) {
  const Scratch scratch;
  std::set<std::string> histories;
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    try_scenario(draw_scenario(seed), scratch.path());
    const std::string first = scratch.history_text();
    try_scenario(draw_scenario(seed), scratch.path());
    EXPECT_TRUE(scratch.history_text() == first) << "seed " << seed;
    histories.insert(first);
  }
  EXPECT_EQ(histories.size(), 16);
}

// Each of these once broke a promise. Changing draw_scenario() changes what they mean.
struct OldBug {
  std::uint64_t seed;
  const char* name;
};

void PrintTo(const OldBug& bug, std::ostream* out) { *out << bug.name; }

class OldBugs : public testing::TestWithParam<OldBug> {};

TEST_P(OldBugs, StayFixed) {
  const Scratch scratch;
  EXPECT_EQ(try_scenario(draw_scenario(GetParam().seed), scratch.path()).failure, "");
}

INSTANTIATE_TEST_SUITE_P(
    Seed, OldBugs,
    testing::Values(OldBug{1, "DeadlineRoundedDown"}, OldBug{237, "RestartBrokeTheBudget"},
                    OldBug{373, "GrantedCommandForgotten"}, OldBug{596, "StartsOutranTheirServer"},
                    OldBug{775, "TwoGroupsStarvedUnicast"}, OldBug{419, "LongHoleLivedOnRepairs"},
                    OldBug{444, "PlayWentBackToItsPress"}, OldBug{553, "ConfirmationLostInABurst"},
                    OldBug{626, "RenewalHidStarvation"}, OldBug{1188, "SlowToLeaveACutNode"},
                    OldBug{1662, "FilmSentAfterItsGap"},
                    OldBug{2846, "PictureAfterPlayWasPressed"}));

}  // namespace
}  // namespace kvod::lab::simulate
