// Service groups that are offered more than they carry.

#include <gtest/gtest.h>

#include "lab/history/json_file.h"
#include "lab/report/assess.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

// The street's boxes have their homes on every node. The town has room for all of its own.
constexpr std::string_view kStreetAndTown = R"(
duration_s = 40
cluster = { servers = 3, access_nodes = 2, server_streams = 300, access_streams = 400, synch_buffer_s = 1500, box_buffer_s = 16, service_groups = [30, 100] }
catalog = { titles = 60, length_s = 1500, bitrate_kbps = 600 }

[[audience]]
name = "street"
viewers = 60
service_group = 0
arrive_s = [0, 2]
start = "spread"
controls_per_hour = 120
controls = [{ kind = "jump", to_s = [0, 1200] }, { kind = "pause", mean_for_s = 4 }, { kind = "scan", speed = 8, for_s = 3 }]

[[audience]]
name = "town"
viewers = 20
service_group = 1
arrive_s = [0, 30]
start = { at_s = [0, 1200] }
)";

class ServiceGroups : public testing::Test {
 protected:
  void play(const std::vector<std::string>& settings, std::string_view more = "") {
    report = simulate(parse_scenario(std::string(kStreetAndTown).append(more), settings),
                      scratch.path());
    EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
    EXPECT_EQ(report.tally.refused_by_service_group[1], 0);
    EXPECT_EQ(report.tally.gap_frames, 0);
  }
  double street_peak() { return report.tally.peak_by_service_group[0]; }

  // The checker's count for the same history, had the street had that budget.
  std::uint64_t violations_with_budget(double streams, Promise promise) {
    const std::filesystem::path file = scratch.path() / "facts.json";
    auto facts = read_json<nlohmann::json>(file);
    facts["cluster"]["service_groups"][0] = streams;
    write_text(file, facts.dump());
    return assess(scratch.path()).verdict.counts[raw(promise)].value_or(0);
  }

  Scratch scratch;
  Report report;
};

TEST_F(ServiceGroups, AFullOneRefusesNewcomersAndTheCheckerKnowsWhy) {
  play({});
  EXPECT_GT(report.tally.refused_by_service_group[0], 0);
  EXPECT_GT(street_peak(), 25);
  EXPECT_EQ(report.tally.stall_ms.count, 0);
  EXPECT_GT(violations_with_budget(20, Promise::kBudget), 0);
  EXPECT_GT(violations_with_budget(200, Promise::kRefusal), 0);
}

TEST_F(ServiceGroups, ManyNodesDoNotEachTakeTheLastRoomOfASmallOne) {
  play({"cluster.access_nodes=8", "cluster.service_groups=[10, 100]", "audience.0.arrive_s=[1, 1]",
        "audience.0.controls_per_hour=0"});
  EXPECT_GT(street_peak(), 7);
  EXPECT_EQ(report.tally.stall_ms.count, 0);
}

TEST_F(ServiceGroups, KeepTheirBudgetsThroughAFailoverOnSeveralLanes) {
  play({"cluster.access_nodes=3", "cluster.lanes=3", "audience.0.controls_per_hour=0"},
       "[[fault]]\nat_s = 15\nfor_s = 8\nkind = 'kill'\ntarget = 'access:0'");
  EXPECT_GT(report.tally.moves, 10);
  EXPECT_EQ(report.tally.stall_ms.count, 0);
}

TEST_F(ServiceGroups, ASharedStreamCountsOnce) {
  play({"cluster.service_groups=[100, 100]", "audience.0.viewers=250", "audience.0.start=together",
        "audience.0.titles={ ranks = 1 }", "audience.0.controls_per_hour=0",
        "audience.0.arrive_s=[0, 20]"});
  EXPECT_EQ(report.tally.sessions_refused, 0);
}

TEST_F(ServiceGroups, ACrowdThatLosesMulticastTakesOnlyTheRoomThatIsLeft) {
  report = simulate(parse_scenario(R"(
duration_s = 30
cluster = { servers = 2, access_nodes = 2, server_streams = 300, access_streams = 400, service_groups = [60] }
catalog = { titles = 1, length_s = 1500, bitrate_kbps = 200 }
audience = [{ viewers = 100, service_group = 0, arrive_s = [0, 8], start = "together" }]
fault = [{ at_s = 14, kind = "no-multicast", target = "access:0", from = "boxes" },
         { at_s = 14, kind = "no-multicast", target = "access:1", from = "boxes" }]
)",
                                   {}),
                    scratch.path());
  EXPECT_GT(street_peak(), 50);
  EXPECT_LE(street_peak(), 60);
}

TEST_F(ServiceGroups, NoSkipWaitsTwentySecondsWhenHalfOfANearlyFullOneSkips) {
  report = simulate(parse_scenario(R"(
duration_s = 75
cluster = { servers = 3, access_nodes = 2, server_streams = 600, access_streams = 600, service_groups = [100] }
catalog = { titles = 90, length_s = 5000, bitrate_kbps = 200 }
network = { plant = { loss = 0 } }
audience = [{ name = "a", viewers = 90, service_group = 0, arrive_s = [0, 20], titles = { zipf = 0 }, start = { at_s = [300, 4500] } }]
event = [{ at_s = 35, over_s = 10, audience = "a", viewers = 46, control = { kind = "skip", by_s = [-120, -120] } }]
)",
                                   {}),
                    scratch.path());
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
  EXPECT_LT(report.tally.control_ms.max, 20'000);
}

TEST_F(ServiceGroups, LaterJumpsAtOtherNodesDoNotPassThoseThatWait) {
  for (const char* seed : {"seed=2", "seed=4", "seed=6"}) {
    const Scratch run;
    report = simulate(parse_scenario(R"(
duration_s = 110
cluster = { servers = 3, access_nodes = 3, server_streams = 600, access_streams = 600, service_groups = [100] }
catalog = { titles = 900, length_s = 5000, bitrate_kbps = 100 }
network = { plant = { loss = 0 } }
audience = [{ name = "a", viewers = 60, nodes = [0, 0], service_group = 0, arrive_s = [0, 20], titles = { zipf = 0 }, start = { at_s = [300, 4500] } },
 { name = "b", viewers = 30, nodes = [1, 2], service_group = 0, arrive_s = [0, 20], titles = { zipf = 0 }, start = { at_s = [300, 4500] }, controls_per_hour = 300, controls = [{ kind = "jump" }] }]
event = [{ at_s = 35, over_s = 3, audience = "a", viewers = 35, control = { kind = "skip", by_s = [-120, -120] } }]
)",
                                     {seed}),
                      run.path());
    EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
    EXPECT_LT(report.tally.control_ms.max, 15'000) << seed;
  }
}

// Its boxes can hear only one group, and a second shared stream would come as unleased copies.
TEST_F(ServiceGroups, ALargeTitleOpensWithNoStallInOneThatIsNearlyFull) {
  for (int seed = 1; seed <= 32; ++seed) {
    const Scratch run;
    report = simulate(parse_scenario(R"(
duration_s = 130
cluster = { servers = 3, access_nodes = 2, lanes = 3, server_streams = 600, access_streams = 600, service_groups = [80] }
catalog = { titles = 2, length_s = 9000, bitrate_kbps = 200, rates = [3, 1] }
network = { plant = { loss = 0 } }
audience = [{ name = "neighbors", viewers = 48, service_group = 0, arrive_s = [0, 12], titles = { ranks = [2, 2] }, start = { at_s = [0, 7600] } },
 { name = "fans", viewers = 8, box_buffer_s = 16, service_group = 0, arrive_s = [16, 24], titles = { ranks = [1, 1] }, start = "beginning", replace = true, quit = { share = 1, mean_after_s = 8 } }]
)",
                                     {"seed=" + std::to_string(seed)}),
                      run.path());
    EXPECT_TRUE(report.verdict.passed()) << seed << ": " << report.verdict.to_string();
  }
}

TEST_F(ServiceGroups, BlocksOfTheFullBitRateDoNotOverrunASmallOnesQueue) {
  play({"catalog.bitrate_kbps=6000", "audience.1.viewers=1", "duration_s=25"});
  EXPECT_EQ(report.tally.stall_ms.count, 0);
  EXPECT_LE(report.tally.line_overruns, 35) << "of 350,000 packets";
}

}  // namespace
}  // namespace kvod::lab::simulate
