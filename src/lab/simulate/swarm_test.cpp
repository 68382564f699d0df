#include "lab/simulate/swarm.h"

#include <gmock/gmock.h>

#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

constexpr std::uint64_t kShards = 8;
constexpr std::uint64_t kSeedsEach = 40;

class Swarm : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Swarm, KeepsThePromises) {
  const Scratch scratch;
  for (std::uint64_t index = 1; index <= kSeedsEach; ++index) {
    const std::uint64_t seed = GetParam() * kSeedsEach + index;
    EXPECT_EQ(try_scenario(draw_scenario(seed), scratch.path()).failure, "") << "seed " << seed;
  }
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
  const char* symptom;
};

void PrintTo(const OldBug& bug, std::ostream* out) { *out << bug.name; }

class OldBugs : public testing::TestWithParam<OldBug> {};

TEST_P(OldBugs, StayFixed) {
  const Scratch scratch;
  const Trial trial = try_scenario(draw_scenario(GetParam().seed), scratch.path());
  EXPECT_FALSE(trial.wrong) << trial.failure;
  EXPECT_THAT(trial.failure, testing::Not(testing::HasSubstr(GetParam().symptom)));
}

INSTANTIATE_TEST_SUITE_P(Seed, OldBugs,
                         testing::Values(OldBug{1, "DeadlineRoundedDown", "spins"},
                                         OldBug{237, "RestartBrokeTheBudget", "budget"},
                                         OldBug{59, "RebootsSpentTheFailureRoom", "resume"},
                                         OldBug{281, "StarvationFlickeredInAGap", "isolation"},
                                         OldBug{1405, "RebootBeforeTheFirstSave", "refusal"},
                                         OldBug{373, "GrantedCommandForgotten", "isolation"},
                                         OldBug{596, "StartsOutranTheirServer", "isolation"},
                                         OldBug{775, "TwoGroupsStarvedUnicast", "isolation"},
                                         OldBug{419, "LongHoleLivedOnRepairs", "isolation"},
                                         OldBug{444, "PlayWentBackToItsPress", "order"},
                                         OldBug{553, "ConfirmationLostInABurst", "isolation"},
                                         OldBug{626, "RenewalHidStarvation", "resume"},
                                         OldBug{1169, "CalledOffScanRepeatedAFrame", "order"},
                                         OldBug{1188, "SlowToLeaveACutNode", "isolation"},
                                         OldBug{1662, "FilmSentAfterItsGap", "isolation"},
                                         OldBug{1848, "GroupYieldedForEver", "isolation"},
                                         OldBug{2846, "PictureAfterPlayWasPressed", "order"},
                                         OldBug{10202, "ScanWentBackFromASeek", "order"}));

}  // namespace
}  // namespace kvod::lab::simulate
