#include "lab/simulate/swarm.h"

#include <gmock/gmock.h>

#include "lab/simulate/faults.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

constexpr std::uint64_t kShards = 32;
constexpr std::uint64_t kSeedsEach = 10;

class Swarm : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Swarm, KeepsThePromises) {
  const Scratch scratch;
  for (std::uint64_t index = 1; index <= kSeedsEach; ++index) {
    const std::uint64_t seed = GetParam() * kSeedsEach + index;
    EXPECT_EQ(try_scenario(draw_turmoil(seed), scratch.path()).failure, "") << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Shard, Swarm, testing::Range<std::uint64_t>(0, kShards));

// No draw holds a save up for longer than its box takes to reboot and show a picture.
TEST(LateSaves, OfABoxThatHasRebootedAreOvertakenAndUndoNothing) {
  const Scratch scratch;
  const Scenario scenario = parse_scenario(R"(
    seed = 1
    duration_s = 40
    cluster = { servers = 3, access_nodes = 2, server_streams = 100, access_streams = 100, synch_buffer_s = 300 }
    catalog = { titles = 3, length_s = [300, 400], bitrate_kbps = 100 }
    [[audience]]
    name = "all"
    viewers = 20
    arrive_s = [0, 3]
    titles = { ranks = [1, 3], zipf = 1.0 }
    save_every_s = 1
    controls_per_hour = 1000
    controls = [{ weight = 1, kind = "reboot" }, { weight = 1, kind = "jump" }])",
                                           {});
  store::MemoryStore* store = nullptr;
  const Report report = simulate(
      scenario, scratch.path(),
      [&](Seconds now, const Progress&) {
        store->commit_delay = std::chrono::milliseconds(std::lround(now) % 3 == 0 ? 10'000 : 20);
      },
      [&](Nodes& nodes) { store = &nodes.access.front()->world().store; });
  EXPECT_GT(report.counters.at("store.fenced_saves"), 0);
  EXPECT_TRUE(report.verdict.passed());
}

// Long and lossy lines stall their film throughout, with no fault to blame.
TEST(FiniteProcessors, ExcuseAStallOnlyFromAFaultUntilPlayHasSettled) {
  const auto failure = [](std::string_view processors, Seconds fault_at, Seconds lasts) {
    const Scratch scratch;
    return try_scenario(fmt::format(R"(
duration_s = 40
cluster = {{ servers = 2, access_nodes = 1, server_streams = 100, access_streams = 100{} }}
catalog = {{ titles = 3, length_s = 400, bitrate_kbps = 100 }}
audience = [{{ viewers = 3, plant = {{ delay_ms = 900, loss = 0.09 }} }}, {{ viewers = 1, plant = {{ loss = 0.6 }} }}]
fault = [{{ at_s = {}, for_s = {}, kind = "kill", target = "store:1" }}])",
                                    processors, fault_at, lasts),
                        scratch.path())
        .failure;
  };
  constexpr std::string_view kFinite = ", cpu_speed = 1";
  EXPECT_EQ(failure(kFinite, 0, 15), "");
  EXPECT_THAT(failure("", 0, 15), testing::HasSubstr("BROKEN"));
  EXPECT_THAT(failure(kFinite, 30, 1), testing::HasSubstr("BROKEN")) << "before the fault";
  EXPECT_THAT(failure(kFinite, 0, 1), testing::HasSubstr("BROKEN")) << "long after it";
}

TEST(SwarmDraws, ReachTheRarePaths) {
  const Scratch scratch;
  std::set<std::string> unreached{"boxes.gap_frames",       "boxes.stalls",
                                  "boxes.refusals",         "access.merges_failed",
                                  "access.adoptions",       "access.homecomings",
                                  "access.ring_holes",      "access.delayed_controls",
                                  "access.woke_from_pause", "access.save_out_of_date",
                                  "access.flash_failures",  "access.flash_writes_failed"};
  for (std::uint64_t seed = 1; seed <= kShards * kSeedsEach && !unreached.empty(); ++seed) {
    for (const auto& [path, count] : try_scenario(draw_turmoil(seed), scratch.path()).counters) {
      if (count > 0) unreached.erase(path);
    }
  }
  EXPECT_EQ(unreached, std::set<std::string>());
}

TEST(SwarmDraws, ASeedReplaysByteForByte) {
  const Scratch scratch;
  std::set<std::string> histories;
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    try_scenario(draw_turmoil(seed), scratch.path());
    const std::string first = scratch.history_text();
    try_scenario(draw_turmoil(seed), scratch.path());
    EXPECT_TRUE(scratch.history_text() == first) << "seed " << seed;
    histories.insert(first);
  }
  EXPECT_EQ(histories.size(), 16);
}

}  // namespace
}  // namespace kvod::lab::simulate
