// Whole clusters in which a hub loses its link to the core, or half of it.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lab/simulate/faults.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

// The flash holds the top titles only.
constexpr std::string_view kHubWithFlash = R"(
duration_s = 60
cluster = { servers = 3, access_nodes = 2, server_streams = 200, access_streams = 200, synch_buffer_s = 600, box_buffer_s = 8, flash_s = 30000 }
history = { evenings = 7 }
catalog = { titles = 200, length_s = 3000, bitrate_kbps = 60 }
audience = [
  { name = "top", viewers = 20, arrive_s = [0, 5], titles = { ranks = [1, 3] }, start = { at_s = [0, 2000] }, controls_per_hour = 100, controls = [{ kind = "jump" }, { kind = "pause", for_s = 2 }] },
  { name = "tail", viewers = 20, arrive_s = [0, 5], titles = { ranks = [20, 200], zipf = 0 }, start = { at_s = [0, 2000] } },
  { name = "late", viewers = 30, arrive_s = [9, 35], titles = { ranks = [1, 3] }, start = { at_s = [0, 2000] } },
]
)";

constexpr std::string_view kCutOff =
    "{at_s=10, for_s=35, kind='cut', target='hub:0', from='servers'},"
    "{at_s=10, for_s=35, kind='cut', target='hub:0', from='store'}";

class HubLink : public testing::TestWithParam<int> {
 protected:
  void play(std::string_view text, std::vector<std::string> settings) {
    settings.push_back(fmt::format("seed={}", GetParam()));
    const Scratch scratch;
    after = {{}};
    report = simulate(parse_scenario(text, settings), scratch.path(),
                      [&](Seconds, const Progress& now) { after.push_back(now); });
    EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
  }

  Report report;
  std::vector<Progress> after;  // so many seconds
};

TEST_P(HubLink, ThatIsCutLeavesWhatIsOnFlashToPlayAndOpen) {
  for (const int nodes : {1, 2, 4}) {
    SCOPED_TRACE(nodes);
    play(kHubWithFlash,
         {fmt::format("cluster.access_nodes={}", nodes), fmt::format("fault=[{}]", kCutOff)});
    EXPECT_EQ(after[40].watching, 70);
    EXPECT_EQ(after.back().refusals, 0);
  }
}

TEST_P(HubLink, ThatIsCutLeavesANodeThatRestartsToOpenWhatIsOnFlash) {
  play(kHubWithFlash,
       {"cluster.access_nodes=1", "audience.2.arrive_s=[22, 38]", "audience.1.viewers=0",
        fmt::format("fault=[{}, {{at_s=14, for_s=1, kind='kill', target='access:0'}}]", kCutOff)});
  EXPECT_EQ(after[42].watching, 50);
  EXPECT_EQ(after.back().refusals, 0);
}

TEST_P(HubLink, ThatIsCutGivesNoNewcomerTheRoomOfThoseWhoWaitForIt) {
  play(kHubWithFlash, {"cluster.access_nodes=1", "cluster.access_streams=100",
                       "audience.0.viewers=10", "audience.1.viewers=55", "audience.2.viewers=80",
                       "audience.2.arrive_s=[12, 35]", fmt::format("fault=[{}]", kCutOff)});
  EXPECT_GT(after[44].refusals, 0);
  EXPECT_EQ(after.back().gap_frames, after[52].gap_frames);
}

TEST_P(HubLink, ThatIsCutHasItsViewersRoomKeptOnTheServers) {
  constexpr std::string_view kTwoHubs = R"(
duration_s = 65
cluster = { servers = 3, access_nodes = 4, hub_size = 2, server_streams = 60, access_streams = 300, synch_buffer_s = 600, box_buffer_s = 8 }
catalog = { titles = 3000, bitrate_kbps = 60 }
audience = [
  { viewers = 50, nodes = [0, 1], arrive_s = [0, 6], titles = { zipf = 0 }, start = { at_s = [0, 2000] } },
  { viewers = 120, nodes = [2, 3], arrive_s = [6, 30], titles = { zipf = 0 }, start = { at_s = [0, 2000] } },
]
)";
  play(kTwoHubs, {});
  const auto fit = after[44].watching;
  ASSERT_LT(fit, 120);
  play(kTwoHubs, {fmt::format("fault=[{}]", kCutOff)});
  EXPECT_LE(after[44].watching, fit + 10);
}

constexpr std::string_view kBusyHub = R"(
duration_s = 60
cluster = { servers = 3, access_nodes = 2, server_streams = 400, access_streams = 200, synch_buffer_s = 1200, box_buffer_s = 8 }
catalog = { titles = 3000, bitrate_kbps = 200 }
audience = [
  { viewers = 120, arrive_s = [0, 10], titles = { zipf = 0 }, start = { at_s = [0, 2000] } },
  { viewers = 30, arrive_s = [0, 2], titles = { ranks = [1, 1] }, start = "together" },
  { viewers = 10, arrive_s = [20, 30], titles = { zipf = 0 }, start = { at_s = [0, 2000] } },
]
)";

TEST_P(HubLink, ThatIsHalvedKeepsThePicturesThatFitAndTakesAllBackWhenItHeals) {
  for (const int nodes : {1, 2, 4}) {
    SCOPED_TRACE(nodes);
    play(kBusyHub,
         {fmt::format("cluster.access_nodes={}", nodes),
          fmt::format("fault=[{{at_s=16, for_s=26, kind='narrow', target='hub:0', intake={}}}]",
                      60 / nodes)});
    EXPECT_EQ(after[41].watching, 150) << "newcomers are refused";
    EXPECT_LT(after[41].stalls - after[26].stalls, 10);
    EXPECT_GE((after[41].frames - after[31].frames) / (10 * 25), 30 + 0.7 * 60 - 2 * nodes)
        << "the crowd, and what is promised";
    EXPECT_EQ(after.back().watching, 160);
  }
}

TEST_P(HubLink, OfOneNodeThatIsHalvedSendsItsPeerTheViewersWhoDoNotFit) {
  play(kBusyHub,
       {"fault=[{at_s=16, kind='narrow', target='access:0', intake=30}]", "duration_s=40"});
  EXPECT_EQ(after.back().gap_frames, after[21].gap_frames);
}

TEST_P(HubLink, KeepsTheRoomOfAStreetThatIsDark) {
  constexpr std::string_view kStreet = R"(
duration_s = 50
cluster = { servers = 3, access_nodes = 2, server_streams = 200, access_streams = 200, service_groups = [60] }
catalog = { titles = 3000, bitrate_kbps = 60 }
audience = [
  { name = "street", viewers = 30, service_group = 0, arrive_s = [0, 8], titles = { zipf = 0 }, start = { at_s = [0, 2000] } },
  { viewers = 40, service_group = 0, arrive_s = [16, 30], titles = { zipf = 0 }, start = { at_s = [0, 2000] } },
]
event = [{ at_s = 12, audience = "street", viewers = 30, control = { kind = "reboot", for_s = [20, 24] } }]
)";
  play(kStreet, {});
  EXPECT_EQ(after[15].watching, 0);
  EXPECT_GE(after[45].watching - after[31].watching, 30);
}

TEST(DarkStreet, ExpectedToFailThatSharedAFilmHasRoomThoughItComesBackScattered) {
  constexpr std::string_view kCrowd = R"(
duration_s = 50
cluster = { servers = 3, access_nodes = 1, server_streams = 300, access_streams = 300, service_groups = [70] }
catalog = { titles = 20, length_s = 3000, bitrate_kbps = 24 }
audience = [
  { name = "street", viewers = 70, service_group = 0, arrive_s = [0, 10], titles = { ranks = [1, 1] }, start = { at_s = 600 } },
  { viewers = 50, service_group = 0, arrive_s = [25, 29], titles = { zipf = 0 }, start = { at_s = [0, 2000] } },
]
event = [{ at_s = 20, audience = "street", viewers = 70, control = { kind = "reboot", for_s = [12, 16] } }]
)";
  const Scratch scratch;
  const Report report = simulate(parse_scenario(kCrowd, {}), scratch.path());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(report.verdict.passed()), "passed");
}

INSTANTIATE_TEST_SUITE_P(Seed, HubLink, testing::Range(1, 4));

}  // namespace
}  // namespace kvod::lab::simulate
