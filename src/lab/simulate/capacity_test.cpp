// What takes more than a scenario can say, or its report can show.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lab/history/reader.h"
#include "lab/history/session.h"
#include "lab/simulate/faults.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

constexpr std::string_view kMoreThanFit = R"(
duration_s = 40
measure_from_s = 30
cluster = { servers = 3, access_nodes = 2, server_streams = 150, access_streams = 150, synch_buffer_s = 600, box_buffer_s = 8 }
catalog = { titles = 2000, bitrate_kbps = 60 }
audience = [{ viewers = 120, arrive_s = [0, 10], titles = { zipf = 0 }, start = "spread", controls_per_hour = 0 }]
)";

// The checker takes all nodes to be as large, so its word on refusals does not count here.
void expect_all_play_on(std::string_view victim, const Rigger& shrink_the_others, int fewest) {
  const Scratch scratch;
  const std::string fault = "fault = [{ at_s = 22, kind = 'kill', target = '";
  Progress last;
  const Report report = simulate(
      parse_scenario(std::string(kMoreThanFit) + fault + std::string(victim) + "' }]", {}),
      scratch.path(), [&](Seconds, const Progress& progress) { last = progress; },
      shrink_the_others);
  EXPECT_EQ(last.gap_frames, 0);
  EXPECT_EQ(report.verdict.counts[raw(Promise::kResume)], 0);
  EXPECT_EQ(report.verdict.counts[raw(Promise::kIsolation)], 0);
  EXPECT_GE(last.watching, fewest);
}

TEST(UnequalBudgets, ALargeAccessNodeAdmitsNoMoreThanItsSmallPeerCouldCarry) {
  const auto shrink = [](Nodes& nodes) {
    dynamic_cast<access::AccessNode&>(nodes.access[1]->host().endpoint())
        .set_budget(from_streams(60));
  };
  expect_all_play_on("access:0", shrink, 40);
}

TEST(UnequalBudgets, ALargeServerIsGivenNoMoreThanTheSmallOnesCouldCarry) {
  const auto shrink = [](Nodes& nodes) {
    for (const int index : {1, 2}) {
      dynamic_cast<server::Server&>(nodes.servers[index]->host().endpoint())
          .set_budget(from_streams(30));
    }
  };
  expect_all_play_on("server:0", shrink, 35);
}

TEST(UnequalBudgets, ASmallServerBarsNoNewcomerWhileALargeOneIsDown) {
  constexpr std::string_view kLateNewcomers = R"(
duration_s = 45
measure_from_s = 30
cluster = { servers = 3, access_nodes = 2, server_streams = 400, access_streams = 400, synch_buffer_s = 600, box_buffer_s = 4 }
catalog = { titles = 3000, length_s = 2000, bitrate_kbps = 60 }
audience = [
  { viewers = 70, arrive_s = [0, 10], titles = { zipf = 0 }, controls_per_hour = 0 },
  { viewers = 10, arrive_s = [30, 32], titles = { zipf = 0 }, controls_per_hour = 0 },
]
fault = [{ at_s = 22, kind = "kill", target = "server:0" }]
)";
  const auto shrink = [](Nodes& nodes) {
    dynamic_cast<server::Server&>(nodes.servers[2]->host().endpoint()).set_budget(from_streams(30));
  };
  const Scratch scratch;
  Progress last;
  simulate(
      parse_scenario(std::string(kLateNewcomers), {}), scratch.path(),
      [&](Seconds, const Progress& progress) { last = progress; }, shrink);
  EXPECT_EQ(last.watching, 80);
  EXPECT_EQ(last.gap_frames, 0);
}

Report play(std::string_view file, const std::vector<std::string>& settings) {
  const Scratch scratch;
  const auto folder = std::filesystem::path(KVOD_SOURCE_DIR) / "tests/scenarios";
  return simulate(load_scenario(folder / file, settings), scratch.path());
}

class FullBuffer : public testing::TestWithParam<int> {};

TEST_P(FullBuffer, StallsNoPicture) {
  const Report report =
      play("hard/full-buffer-breaks-pictures.toml", {"seed=" + std::to_string(GetParam())});
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
}

INSTANTIATE_TEST_SUITE_P(Seed, FullBuffer, testing::Range(1, 29));

Verdict verdict_of_a_death_in_a_storm(int seed, std::vector<std::string> settings = {}) {
  settings.push_back("seed=" + std::to_string(seed));
  return play("old-bugs/node-dies-in-a-storm-on-full-servers.toml", settings).verdict;
}

class NodeDiesInAStorm : public testing::TestWithParam<int> {};

TEST_P(NodeDiesInAStorm, AndPicturesGoBeforeTheControlsThatWereWaiting) {
  const Verdict verdict = verdict_of_a_death_in_a_storm(GetParam());
  EXPECT_TRUE(verdict.passed()) << verdict.to_string();
}

INSTANTIATE_TEST_SUITE_P(Seed, NodeDiesInAStorm, testing::Range(1, 12));

TEST(FullServers, GiveEveryGuestItsLeadBackWhenANodeDiesInAStorm) {
  const Verdict verdict = verdict_of_a_death_in_a_storm(101);
  EXPECT_TRUE(verdict.passed()) << verdict.to_string();
}

TEST(FullServers, ExpectedToFailGiveEveryGuestItsLeadBackOnEverySeed) {
  const Verdict verdict = verdict_of_a_death_in_a_storm(103);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(verdict.passed()) << verdict.to_string(),
                          "BROKEN: isolation");
}

class NodeOfAPairDiesInAStorm : public testing::TestWithParam<int> {};

TEST_P(NodeOfAPairDiesInAStorm, AndControlsHaveLeftTheServersRoomForThoseWhoLivedOnItsBuffer) {
  const Verdict verdict = verdict_of_a_death_in_a_storm(
      GetParam(), {"cluster.access_nodes=2", "cluster.synch_buffer_s=2000"});
  EXPECT_TRUE(verdict.passed()) << verdict.to_string();
}

INSTANTIATE_TEST_SUITE_P(Seed, NodeOfAPairDiesInAStorm, testing::Range(1, 11));

// Those that waited on the failed node must not go to the back of their new nodes' queues.
TEST(FullHub, ServesControlsOldestFirstThoughTheirBoxesMove) {
  const Scratch scratch;
  simulate(load_scenario(std::filesystem::path(KVOD_SOURCE_DIR) /
                         "tests/scenarios/hard/storm-then-failure.toml"),
           scratch.path());
  constexpr Seconds kLanded = 48;
  std::map<int, std::vector<history::Request>> waiting;  // by node
  int moved = 0;
  for (const auto& [viewer, lines] :
       history::read_file(scratch.path() / "history/all.jsonl").viewers) {
    for (const history::Session& session : history::sessions_of(viewer, lines, 70)) {
      for (const history::Request& request : session.requests) {
        if (request.t > 40 || request.settled_at < kLanded) continue;
        waiting[session.residences.back().node].push_back(request);
        if (session.residences.size() > 1) ++moved;
      }
    }
  }
  EXPECT_GE(moved, 10);
  for (const auto& [node, requests] : waiting) {
    for (const history::Request& older : requests) {
      const auto overtakes = [&](const history::Request& other) {
        return other.t > older.t + 1 && other.settled_at < older.settled_at - 1;
      };
      EXPECT_EQ(std::ranges::count_if(requests, overtakes), 0) << "pressed at " << older.t;
    }
  }
}

// Servers that were full for newcomers kept them from it, and so kept the controls at its peers
// waiting.
TEST(Homecoming, EveryBoxOfANodeThatFailedGoesHomeThoughTheServersAreFull) {
  const Scratch scratch;
  const Report report =
      simulate(load_scenario(std::filesystem::path(KVOD_SOURCE_DIR) /
                             "tests/scenarios/old-bugs/full-servers-kept-guests-from-home.toml"),
               scratch.path());
  std::size_t left = 0;
  for (const auto& [viewer, lines] :
       history::read_file(scratch.path() / "history/all.jsonl").viewers) {
    for (const history::Session& session : history::sessions_of(viewer, lines, 75)) {
      if (session.residences.size() < 2 || session.ended_at < 75) continue;
      if (session.residences.front().node == 2) ++left;
      EXPECT_EQ(session.residences.back().node, 2) << "viewer " << viewer;
    }
  }
  EXPECT_GE(left, 30);
}

}  // namespace
}  // namespace kvod::lab::simulate
