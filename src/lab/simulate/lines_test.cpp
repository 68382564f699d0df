// Boxes whose lines are slower, or whose queues are shorter, than the usual.

#include <gmock/gmock.h>

#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

// Narrow lines and usual ones watch one title close together, so they share its groups.
constexpr std::string_view kNeighbors = R"(
duration_s = 50
cluster = { servers = 3, access_nodes = 1, access_streams = 200, synch_buffer_s = 1000 }
catalog = { titles = 1, length_s = 600, bitrate_kbps = 3000 }

[[audience]]
viewers = 16
arrive_s = [0, 8]
start = { at_s = 100 }
controls_per_hour = 120
controls = [{ kind = "skip", by_s = [-10, 10] }, { kind = "pause", mean_for_s = 3 }, { kind = "jump", to_s = [80, 200] }, { kind = "scan", speed = 8, for_s = 3 }]

[[audience]]
viewers = 8
arrive_s = [0, 8]
start = { at_s = 100 }
plant = { line_streams = 8, queue_kb = 64 }
)";

class NarrowLines : public testing::TestWithParam<const char*> {};

TEST_P(NarrowLines, AreNotOverrunAndDoNotStall) {
  const Scratch scratch;
  const Report report = simulate(
      parse_scenario(kNeighbors, {std::string("network.plant.") + GetParam()}), scratch.path());
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
  EXPECT_EQ(report.tally.sessions_refused, 0);
  EXPECT_GT(report.tally.control_ms.count, 10);
  EXPECT_EQ(report.tally.stall_ms.count, 0);
  EXPECT_LE(report.tally.line_overruns, 20) << "of 200,000 packets";
}

INSTANTIATE_TEST_SUITE_P(Of, NarrowLines,
                         testing::Values("line_streams=1.5", "line_streams=2", "line_streams=2.7",
                                         "line_streams=4", "queue_kb=8", "queue_kb=24"));

// The box goes on asking for the rest of the block that was on its way.
TEST(SlowLine, HasItsNewFilmRepairedAfterASkipJustPastItsLead) {
  const Scratch scratch;
  const Report report =
      simulate(parse_scenario(kNeighbors,
                              {"network.plant.line_streams=2", "audience.0.controls_per_hour=400",
                               "audience.0.controls=[{ kind = 'skip', by_s = [3, 4] }]"}),
               scratch.path());
  EXPECT_GT(report.tally.control_ms.count, 50);
  EXPECT_LT(report.tally.control_ms.max, 1200) << "three large blocks take 1,050 ms of the line";
}

TEST(SlowLine, IsToldBothNumbersOfATitleThatCannotFit) {
  const Scratch scratch;
  const Report report = simulate(parse_scenario(kNeighbors, {"network.plant.line_streams=1",
                                                             "duration_s=20", "measure_from_s=10"}),
                                 scratch.path());
  EXPECT_NEAR(report.mean(report.tally.viewers), 8, 0.01);
  EXPECT_THAT(scratch.history_text(),
              testing::HasSubstr("the title takes 3000 kbit/s and needs a line of 4715, but this "
                                 "line carries 3144 kbit/s"));
}

}  // namespace
}  // namespace kvod::lab::simulate
