// A street that shares one film, and whose boxes all need a start at once.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

// Unicast starts for all its boxes would take the group's spare for 10 s or more.
constexpr std::string_view kStreet = R"(
duration_s = 48
cluster = { servers = 3, access_nodes = 2, server_streams = 600, access_streams = 600, service_groups = [100] }
catalog = { titles = 1, length_s = 3000, bitrate_kbps = 200 }
network = { plant = { loss = 0.01 } }
audience = [{ name = "street", viewers = 300, service_group = 0, arrive_s = [0, 20], start = "together" }]
)";

constexpr std::string_view kReboot = R"(
event = [{ at_s = 30, over_s = 4.5, audience = "street", viewers = 300, control = { kind = "reboot" } }]
)";

constexpr std::string_view kJump = R"(
[[event]]
at_s = 30
over_s = 5
audience = "street"
viewers = 300
control = { kind = "jump", to_s = [600, 610] }
)";

class SharedStarts : public testing::TestWithParam<int> {
 protected:
  Tally play(std::string_view more, std::vector<std::string> settings = {}) {
    settings.push_back("seed=" + std::to_string(GetParam()));
    const Scratch scratch;
    const Report report =
        simulate(parse_scenario(std::string(kStreet).append(more), settings), scratch.path());
    EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
    return report.tally;
  }
};

TEST_P(SharedStarts, BringAStreetBackFromAPowerCut) { EXPECT_LT(play(kReboot).start_ms.max, 5000); }

TEST_P(SharedStarts, BringAStreetBackWhenItsHubReturns) {
  const std::string kind = GetParam() % 2 == 0 ? "kill" : "cut";
  play(R"(fault = [{ at_s = 24, for_s = 15, kind = "kill", target = "access:0" },
                   { at_s = 24, for_s = 15, kind = "kill", target = "access:1" }])",
       {"fault.0.kind=" + kind, "fault.1.kind=" + kind});
}

TEST_P(SharedStarts, ServeAStormWhileItsPicturesGoOn) {
  EXPECT_LT(play(kJump).control_ms.max, 5000);
}

TEST_P(SharedStarts, AreLeftByThoseWhoPressAgain) {
  play(
      kJump,
      {"audience.0.controls_per_hour=150",
       R"(audience.0.controls=[{ kind = "jump", to_s = [900, 903] }, { kind = "pause", mean_for_s = 1 }])"});
}

TEST_P(SharedStarts, AreNotUsedWhileUnicastOnesAreQuicker) {
  const Tally tally =
      play(kJump, {"event.0.viewers=16", "event.0.over_s=0.1", "event.0.control.to_s=[600, 600]"});
  EXPECT_LT(tally.control_ms.max, 1500);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SharedStarts, testing::Range(1, 5));

// An open bug: each node needs streams of its own, at every second of phase.
TEST(SharedStartsOfFourNodes, ExpectedToFailBringAStreetBackFromAPowerCut) {
  const Scratch scratch;
  const Report report =
      simulate(parse_scenario(std::string(kStreet).append(kReboot), {"cluster.access_nodes=4"}),
               scratch.path());
  for (const Promise promise : {Promise::kOrder, Promise::kContent, Promise::kDurability}) {
    EXPECT_EQ(report.verdict.counts[raw(promise)], 0);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(report.verdict.passed()), "passed");
}

}  // namespace
}  // namespace kvod::lab::simulate
