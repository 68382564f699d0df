#include <gmock/gmock.h>

#include "lab/simulate/faults.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

// More viewers come than fit, and share nothing.
constexpr std::string_view kFullEvening = R"(
  duration_s = 55
  cluster = { servers = 6, access_nodes = 4, server_streams = 100, access_streams = 600, synch_buffer_s = 3000, box_buffer_s = 8 }
  catalog = { titles = 2000, bitrate_kbps = 24 }
  [[audience]]
  viewers = 600
  arrive_s = [0, 25]
  titles = { zipf = 0 }
  start = "spread"
  controls_per_hour = 6
  controls = [{ kind = "jump" }])";

class Sites : public testing::TestWithParam<int> {
 protected:
  // `buildings` has a letter for the site of each access node.
  Report play(std::vector<std::string> settings, std::string_view buildings = "") const {
    settings.push_back(fmt::format("seed={}", GetParam()));
    return simulate(parse_scenario(kFullEvening, settings), scratch_.path(), {}, [&](Nodes& nodes) {
      for (std::size_t node = 0; node < buildings.size(); ++node) {
        nodes.access.front()->world().directory.access_nodes.at(AccessId(node)).site =
            buildings[node];
      }
    });
  }

  static std::string faults(std::string_view kind, const std::vector<std::string>& targets) {
    std::string text = "fault=[";
    for (const std::string& target : targets) {
      text += fmt::format("{{at_s=32, for_s=15, kind='{}', target='{}'}},", kind, target);
    }
    return text + "]";
  }

  static void expect_room_to_matter(const Report& with, const Report& without) {
    EXPECT_TRUE(with.verdict.passed()) << with.verdict.to_string();
    EXPECT_GT(with.tally.sessions_refused, 0);
    EXPECT_GT(without.verdict.counts[raw(Promise::kResume)], 0U);
  }

 private:
  Scratch scratch_;
};

TEST_P(Sites, AFullClusterOutlastsOneOnlyByTheRoomThatItKeeps) {
  const std::string fault = faults(GetParam() % 2 == 0 ? "kill" : "cut", {"site:0"});
  const std::string servers = fmt::format("cluster.servers={}", 8 + GetParam() % 3);
  const auto with_room = [&](bool room) {
    return play({"cluster.sites=3", servers, "cluster.server_streams=70", fault,
                 fmt::format("cluster.site_room={}", room)});
  };
  expect_room_to_matter(with_room(true), with_room(false));
}

TEST_P(Sites, AFullHubOutlastsOneOfItsTwoBuildings) {
  const std::vector<std::string> settings = {"cluster.server_streams=750",
                                             "cluster.access_streams=150",
                                             faults("kill", {"access:0", "access:2"})};
  expect_room_to_matter(play(settings, "abab"), play(settings));
}

TEST_P(Sites, WhileOneIsLostNewcomersTakeAllButTheRoomForOneMachine) {
  const Report report = play({"cluster.sites=3", "cluster.servers=12", "cluster.server_streams=50",
                              "fault=[{at_s=0.5, kind='kill', target='site:1'}, {at_s=40, "
                              "kind='kill', target='server:0'}]"});
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
  const double if_kept_twice = 8 * 43 * 4.0 / 7;  // each has 43 streams beside its headroom
  EXPECT_GT(report.tally.server_streams.mean(30, 40), if_kept_twice);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Sites, testing::Range(1, 4));

}  // namespace
}  // namespace kvod::lab::simulate
