// Whole clusters on finite processors.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <sstream>

#include "lab/report/report_json.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/swarm.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

// Each access node is as busy as a real one with 3,000 viewers.
constexpr std::string_view kThreeNeighborhoods = R"(
duration_s = 50
measure_from_s = 20
cluster = { servers = 3, access_nodes = 3, server_streams = 500, access_streams = 400, synch_buffer_s = 2000, cpu_speed = 0.04 }
catalog = { titles = 300, bitrate_kbps = 60 }
audience = [{ viewers = 360, arrive_s = [0, 18], start = { at_s = [0, 3000] } }]
)";

class FiniteCpus : public testing::Test {
 protected:
  static constexpr int kViewers = 360;

  void strike(std::string_view target, std::string_view keys) {
    faults_ += fmt::format("{{ at_s = 25, target = '{}', {} }},", target, keys);
  }

  void strike_all(std::string_view keys) {
    for (const char* role : {"server", "access"}) {
      for (const int index : {0, 1, 2}) strike(fmt::format("{}:{}", role, index), keys);
    }
  }

  Report run(std::vector<std::string> settings = {}) {
    settings.push_back(fmt::format("fault=[{}]", faults_));
    after_ = {{}};
    return simulate(parse_scenario(std::string(kThreeNeighborhoods), settings), scratch_.path(),
                    [this](Seconds, const Progress& progress) { after_.push_back(progress); });
  }

  void expect_all_to_play_from(std::size_t second, int viewers = kViewers) const {
    EXPECT_EQ(after_.back().gap_frames, after_[second].gap_frames);
    const auto due = static_cast<double>((after_.size() - 1 - second) * 25 * viewers);
    EXPECT_NEAR(after_.back().frames - after_[second].frames, due, due / 100);
  }

  Scratch scratch_;
  std::string faults_;
  std::vector<Progress> after_;  // so many seconds
};

TEST_F(FiniteCpus, TwiceAsFastAreHalfAsBusy) {
  const auto cores_at = [this](const std::string& speed) {
    const Report report = run({"duration_s=25", "cluster.cpu_speed=" + speed});
    EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
    return report_json(report)["cpu_cores"];
  };
  const auto slow = cores_at("0.04");
  const auto fast = cores_at("0.08");
  for (const char* role : {"servers", "access"}) {
    EXPECT_NEAR(slow[role].get<double>() / fast[role].get<double>(), 2, 0.2) << role;
  }
}

TEST_F(FiniteCpus, KeepTheirLinksThroughAShortStopOfEveryNode) {
  strike_all("kind = 'pause', for_s = 1");
  EXPECT_EQ(run().counters["access.link_down"], 0);
  expect_all_to_play_from(26 + 15);
}

TEST_F(FiniteCpus, RecoverFromALongStopOfEveryNode) {
  strike_all("kind = 'pause', for_s = 5");
  run();
  expect_all_to_play_from(30 + 15);
}

TEST_F(FiniteCpus, RecoverOnceAllHaveTheirSpeedBack) {
  strike_all("kind = 'slow-cpu', speed = 0.1, for_s = 5");
  run();
  EXPECT_GT(after_.back().stalls, after_[25].stalls) << "they were not short of time";
  expect_all_to_play_from(30 + 15);
}

TEST_F(FiniteCpus, ALoneNodeThatStaysSlowShowsFilmInProportionToItsSpeed) {
  constexpr double kSpeed = 0.3;
  strike("access:0", fmt::format("kind = 'slow-cpu', speed = {}", kSpeed));
  run({"cluster.access_nodes=1", "audience.0.viewers=150"});
  EXPECT_GT(after_[50].frames - after_[40].frames, 0.8 * kSpeed * 150 * 25 * 10);
}

TEST_F(FiniteCpus, ASlowServerRefusesWhatItCouldNotSend) {
  faults_ = "{ at_s = 0, target = 'server:0', kind = 'slow-cpu', speed = 0.09 }";
  run({"cluster.access_nodes=1", "cluster.servers=1", "cluster.cpu_speed=0.2",
       "audience.0.viewers=300", "audience.0.arrive_s=[0,40]"});
  EXPECT_GT(after_.back().refusals, 0);
  EXPECT_GT(after_.back().watching, 100);
  EXPECT_EQ(after_.back().gap_frames, 0);
}

// The one server runs out of processor time when the links are half full.
TEST_F(FiniteCpus, AServerShortOfTimeSaysThatTheServiceIsBusyAndKeepsEveryPromise) {
  const Report report =
      run({"duration_s=30", "cluster.servers=1", "cluster.hub_size=1", "cluster.cpu_speed=0.02",
           "audience.0.viewers=200", "audience.0.arrive_s=[0,28]"});
  EXPECT_GT(after_.back().refusals, 0);
  EXPECT_THAT(scratch_.history_text(), testing::HasSubstr(R"("the service is busy"})"))
      << "those that are marked `at_door` are not judged";
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
}

// The servers are 15% full, and have just begun to measure their processors.
TEST_F(FiniteCpus, ABriefHiccupOfEveryServerCostsNewcomersOnlyAWait) {
  for (const double length : {0.3, 0.6, 1.0}) {
    faults_.clear();
    for (const int server : {0, 1, 2}) {
      faults_ += fmt::format(
          "{{ at_s = 2, target = 'server:{}', kind = 'slow-cpu', speed = 0.1, for_s = {} }},",
          server, length);
    }
    run({"duration_s=9", "measure_from_s=0", "cluster.cpu_speed=0.5", "cluster.server_streams=800",
         "cluster.access_streams=800", "audience.0.viewers=600", "audience.0.arrive_s=[0,5]"});
    EXPECT_EQ(after_.back().refusals, 0) << length;
    EXPECT_EQ(after_.back().watching, 600) << length;
  }
}

// Their lines lose everything for seconds at a time, so no node is better than another.
TEST_F(FiniteCpus, ATwentiethOfTheBoxesStarveAndFleeButHarmNoOther) {
  constexpr int kSound = 570;
  Report report = run({"duration_s=70", "cluster.cpu_speed=0.04", "cluster.box_buffer_s=4",
                       "cluster.server_streams=800", "cluster.access_streams=600",
                       fmt::format("audience=[{{ name = 'sound', viewers = {0}, {1} }},"
                                   "{{ name = 'starved', viewers = 30, {1}, {2} }}]",
                                   kSound, "arrive_s = [0, 18], start = { at_s = [0, 3000] }",
                                   "plant = { loss = 0.5, burst = 100 }")});
  EXPECT_GT(report.counters["access.flights_put_off"], 0);
  std::set<std::uint64_t> starved;
  std::istringstream lines(scratch_.history_text());
  for (std::string text; std::getline(lines, text);) {
    const auto line = nlohmann::json::parse(text);
    const std::string event = line.value("event", "");
    if (event == "open" && line.value("line_loss", 0.0) > 0.4) {
      starved.insert(line["viewer"].get<std::uint64_t>());
    }
    if (event == "stall" || event == "gap") {
      EXPECT_TRUE(starved.contains(line["viewer"].get<std::uint64_t>())) << text;
    }
  }
  EXPECT_GE(starved.size(), 20);
}

// Fifty streams nearly fill each one's processor.
class SmallFiniteCpus : public FiniteCpus {
 protected:
  SmallFiniteCpus() {
    for (const char* server : {"server:0", "server:1", "server:2"}) {
      faults_ +=
          fmt::format("{{ at_s = 20, target = '{}', kind = 'slow-cpu', speed = 0.03 }},", server);
      strike(server, "kind = 'slow-cpu', speed = 0.005, for_s = 5");
    }
  }

  auto recover() {
    return [this](int seed) {
      run({fmt::format("seed={}", seed), "cluster.access_nodes=1", "cluster.cpu_speed=0.2",
           "audience.0.viewers=150"});
      EXPECT_EQ(after_[25].gap_frames, 0);
      return after_.back().gap_frames == after_[30 + 15].gap_frames;
    };
  }

  static constexpr auto kSeeds = std::views::iota(1, 17);
};

// About half of all seeds do, and a tenth if such servers never take themselves for short of time.
TEST_F(SmallFiniteCpus, NearlyFullServersOftenRecoverSoonAfterASlowSpell) {
  EXPECT_GE(std::ranges::count_if(kSeeds, recover()), 4);
}

TEST_F(SmallFiniteCpus, ExpectedToFailNearlyFullServersAlwaysRecoverSoonAfterASlowSpell) {
  const bool always = std::ranges::all_of(kSeeds, recover());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(always), "always");
}

// Each server has a crowd of streams, and little time to spare.
TEST_F(FiniteCpus, NearlyFullServersGetTheirViewersBackSoonAfterASlowSpell) {
  for (const char* server : {"server:0", "server:1", "server:2"}) {
    faults_ +=
        fmt::format("{{ at_s = 20, target = '{}', kind = 'slow-cpu', speed = 0.08 }},", server);
    strike(server, "kind = 'slow-cpu', speed = 0.013, for_s = 5");
  }
  run({"cluster.access_nodes=1", "cluster.cpu_speed=0.2", "cluster.access_streams=1400",
       "cluster.synch_buffer_s=4000", "audience.0.viewers=450"});
  ASSERT_EQ(after_[25].gap_frames, 0);
  expect_all_to_play_from(30 + 15, 450);
}

class OneSlowNode : public FiniteCpus, public testing::WithParamInterface<double> {};

TEST_P(OneSlowNode, AmongIdlePeersIsLeftWithNoGap) {
  strike("access:0", fmt::format("kind = 'slow-cpu', speed = {}", GetParam()));
  EXPECT_GE(run().counters["access.adoptions"], kViewers / 3);
  expect_all_to_play_from(25);
}

INSTANTIATE_TEST_SUITE_P(AtSpeed, OneSlowNode, testing::Values(0.05, 0.1, 0.2, 0.3));

// The slow node has time for a third of its own boxes, and its peers for all the rest.
TEST_F(FiniteCpus, ASlowNodesNewcomersAreServedByItsPeers) {
  faults_ = "{ at_s = 0, target = 'access:0', kind = 'slow-cpu', speed = 0.1 }";
  Report report = run({"duration_s=70", "cluster.access_nodes=4", "cluster.cpu_speed=0.12",
                       "cluster.box_buffer_s=4", "audience.0.arrive_s=[0,40]"});
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
  EXPECT_GT(report.counters["access.newcomers_sent_on"], 0) << "its processor was no limit";
  EXPECT_EQ(after_.back().refusals, 0);
  expect_all_to_play_from(42);
}

TEST_F(FiniteCpus, ReplayByteForByte) {
  strike_all("kind = 'slow-cpu', speed = 0.1");
  run({"duration_s=28"});
  const std::string first = scratch_.history_text();
  run({"duration_s=28"});
  EXPECT_TRUE(scratch_.history_text() == first);
}

class OverloadSwarm : public testing::TestWithParam<int> {};

TEST_P(OverloadSwarm, GivesNoWrongAnswerAndSettles) {
  const Scratch scratch;
  EXPECT_EQ(try_scenario(draw_overload(GetParam()), scratch.path()).failure, "");
}

INSTANTIATE_TEST_SUITE_P(Seed, OverloadSwarm, testing::Range(1, 17));
// In these, links fell again and again because their frames lay unread.
INSTANTIATE_TEST_SUITE_P(OldBug, OverloadSwarm, testing::Values(24, 26, 54));

// Plays one of the swarm's scenarios with another seed.
std::string failure_of(int drawn, int seed) {
  std::string text = draw_overload(drawn);
  const std::string line = fmt::format("seed = {}", drawn);
  text.replace(text.find(line), line.size(), fmt::format("seed = {}", seed));
  const Scratch scratch;
  return try_scenario(text, scratch.path()).failure;
}

// Flights and fetches keep all three servers at the limit of their processors.
TEST(SaturatedServer, AllSettleSoonAfterASlowSpell) { EXPECT_EQ(failure_of(24, 103), ""); }

// In these, one of three servers came out of a slow spell with more streams than it could send.
TEST(SaturatedServer, ShedsStreamsToItsPeers) {
  for (const int seed : {1, 7, 14}) EXPECT_EQ(failure_of(26, seed), "") << seed;
}

}  // namespace
}  // namespace kvod::lab::simulate
