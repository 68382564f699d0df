// Half-failed nodes and links, on more seeds than the one in each scenario's file.

#include <gmock/gmock.h>

#include "lab/simulate/simulate.h"
#include "lab/simulate/swarm.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

class GreySeed : public testing::TestWithParam<int> {
 protected:
  static void expect_promises_kept(const std::string& file) {
    const Scratch scratch;
    Scenario scenario =
        load_scenario(std::filesystem::path(KVOD_SOURCE_DIR) / "tests/scenarios/old-bugs" / file);
    scenario.seed = GetParam();
    const Report report = simulate(scenario, scratch.path());
    EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
  }
};

TEST_P(GreySeed, ANarrowLinkFailsItsTrial) {
  expect_promises_kept("narrow-link-passes-its-trial.toml");
}

TEST_P(GreySeed, SmallServersWithManyNodesKeepTheirCapacity) {
  expect_promises_kept("small-server-finds-its-link-narrow.toml");
}

INSTANTIATE_TEST_SUITE_P(Each, GreySeed, testing::Range(1, 7));

// A lone node with a crowd on one film is narrow from 23 to 53 s.
TEST(NarrowLink, RecoversThoughACrowdAsksForEachPacketThatItsGroupLoses) {
  const Scratch scratch;
  std::vector<Progress> after;
  Scenario scenario = parse_scenario(draw_evening(810112));
  scenario.duration = 82;
  simulate(scenario, scratch.path(),
           [&](Seconds, const Progress& progress) { after.push_back(progress); });
  const auto frames_in_5_s = [&](int from) {
    return after.at(from + 5).frames - after.at(from).frames;
  };
  EXPECT_GT(frames_in_5_s(75), frames_in_5_s(17) * 4 / 5);
}

// A lone node is narrow from 62 to 72 s, and its answers to stalled boxes alone overfill the link.
TEST(NarrowLink, NoBoxStaysInterruptedAfterALinkThatCarriedNoFilmHeals) {
  const Scratch scratch;
  const Report report = simulate(parse_scenario(draw_evening(820077)), scratch.path());
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
}

// A lone node is cut off from 43 to 53 s, and one server's link then comes up 4 ms before the rest.
TEST(LoneNode, ThatWasCutOffDoesNotOrderEverythingFromTheFirstServerThatItHears) {
  const Scratch scratch;
  const Report report = simulate(parse_scenario(draw_evening(810116)), scratch.path());
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
}

TEST(NarrowLink, ALoneNodeServesEverybodySoonAfterItHeals) {
  const Scratch scratch;
  const Report report = simulate(parse_scenario(R"(
seed = 13
duration_s = 50
cluster = { servers = 4, access_nodes = 1, server_streams = 200, access_streams = 180, synch_buffer_s = 800, box_buffer_s = 4 }
catalog = { titles = 50, length_s = 3000, bitrate_kbps = 100 }
fault = [{ at_s = 25, for_s = 10, kind = "narrow", target = "access:0", from = "boxes", share = 0.2 }]
audience = [{ viewers = 110, arrive_s = [0, 15], start = "spread" }]
)"),
                                 scratch.path());
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
}

constexpr std::string_view kBrowsers = R"(
seed = 1
duration_s = 60
cluster = { servers = 3, access_nodes = 2, server_streams = 120, access_streams = 200, synch_buffer_s = 600, box_buffer_s = 4 }
catalog = { titles = 300, length_s = 4000, bitrate_kbps = 100 }

[[audience]]
viewers = 150
arrive_s = [0, 15]
titles = { ranks = [1, 300], zipf = 0 }
start = "spread"
controls_per_hour = 120
controls = [{ weight = 1, kind = "jump" }]

[[fault]]
at_s = 20
for_s = 20
)";

Report browse_through(std::string_view fault) {
  const Scratch scratch;
  return simulate(parse_scenario(std::string(kBrowsers).append(fault), {}), scratch.path());
}

TEST(GreyServer, IsLeftIfItLosesMostPackets) {
  const Report report = browse_through("target = 'server:0'\nkind = 'lossy'\nloss = 0.8");
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
}

TEST(GreyServer, IsLeftIfItDropsLargePacketsAndTrustedOnceItIsWell) {
  const Report report = browse_through("target = 'server:0'\nkind = 'mtu'\nbytes = 576");
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
  EXPECT_EQ(report.counters.at("access.servers_distrusted"), 2) << "once by each node";
  EXPECT_EQ(report.counters.at("access.servers_trusted_again"), 2);
}

}  // namespace
}  // namespace kvod::lab::simulate
