// Titles of several rates on one cluster.

#include <gmock/gmock.h>

#include "lab/history/reader.h"
#include "lab/history/session.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

struct Mean {
  double sum = 0;
  int count = 0;

  void add(double value) {
    sum += value;
    ++count;
  }
  double value() const { return sum / count; }
};

// Of the titles that take more than one stream, and of the others.
struct BySize {
  Mean large;
  Mean small;
};

// Plays three seeds, and lets `note` add what it will of each session.
BySize measure(std::string_view text, std::vector<std::string> settings,
               const std::function<void(const history::Session&, Mean&)>& note) {
  BySize means;
  for (const char* seed : {"seed=1", "seed=2", "seed=3"}) {
    const Scratch scratch;
    settings.emplace_back(seed);
    const Report report = simulate(parse_scenario(text, settings), scratch.path());
    for (const auto& [viewer, lines] :
         history::read_file(scratch.path() / "history/all.jsonl").viewers) {
      for (const auto& session : history::sessions_of(viewer, lines, report.facts.duration)) {
        const bool is_large = report.facts.rate_of(session.open.title) > kOneStream;
        note(session, is_large ? means.large : means.small);
      }
    }
  }
  return means;
}

// With no trunk reservation the large title waits five times as long, or until the run ends.
TEST(MixedRates, AControlInALargeTitleIsNotStarvedAtFullServers) {
  constexpr std::string_view kCrowdScatters = R"(
duration_s = 100
cluster = { servers = 3, access_nodes = 2, server_streams = 40, access_streams = 800, synch_buffer_s = 150, box_buffer_s = 12 }
catalog = { titles = 8, length_s = 40000, bitrate_kbps = 60, rates = [2.7, 0.35, 0.35, 0.35, 0.35, 0.35, 0.35, 0.35] }
network = { plant = { line_streams = 16 } }
audience = [
  { name = "large", viewers = 4, arrive_s = [0, 1], titles = { ranks = 1 }, start = { at_s = 1500 } },
  { name = "crowd", viewers = 600, arrive_s = [0, 3], titles = { ranks = 2 }, start = { at_s = 1500 }, quit = { share = 1, mean_after_s = 70 } },
  { name = "small", viewers = 200, arrive_s = [4, 15], titles = { ranks = [3, 8], zipf = 0 }, start = "spread", quit = { share = 1, mean_after_s = 60 } },
]
event = [
  { at_s = 15, over_s = 10, audience = "crowd", viewers = 150, control = { kind = "jump" } },
  { at_s = 25, over_s = 70, audience = "crowd", viewers = 450, control = { kind = "jump" } },
  { at_s = 40, over_s = 1, audience = "large", viewers = 3, control = { kind = "jump" } },
]
)";
  const BySize waits = measure(kCrowdScatters, {}, [](const history::Session& session, Mean& mean) {
    for (const history::Request& request : session.requests) {
      if (std::abs(request.t - 41) < 3) mean.add(request.settled_at - request.t);
    }
  });
  EXPECT_GT(waits.small.value(), 5) << "the servers must be full for the test to mean anything";
  EXPECT_LT(waits.large.value(), 2.5 * waits.small.value());
}

// With no trunk reservation its chance is a tenth of a small title's, or less.
TEST(MixedRates, ANewcomerToALargeTitleHasAChanceWhereverTheClusterIsFull) {
  constexpr std::string_view kMoreThanFit = R"(
duration_s = 100
cluster = { servers = 3, access_nodes = 2, synch_buffer_s = 300, box_buffer_s = 12 }
catalog = { titles = 60, bitrate_kbps = 60, rates = [2.7, 0.35, 0.35, 0.35] }
audience = [{ viewers = 300, arrive_s = [0, 15], titles = { zipf = 0 }, start = "spread", replace = true, quit = { share = 1, mean_after_s = 20 } }]
)";
  for (const char* limit : {"cluster.server_streams=40", "cluster.access_streams=80"}) {
    const BySize chance =
        measure(kMoreThanFit, {limit}, [](const history::Session& session, Mean& mean) {
          if (session.opened_at > 40) mean.add(session.admitted ? 1 : 0);
        });
    EXPECT_LT(chance.small.value(), 0.5) << limit;
    EXPECT_GT(chance.large.value(), chance.small.value() / 5) << limit;
  }
}

TEST(MixedRates, SmallerTitlesAdmitMoreViewersWhateverIsFull) {
  constexpr std::string_view kNoneShares = R"(
duration_s = 30
measure_from_s = 25
cluster = { servers = 3, access_nodes = 2, synch_buffer_s = 600, box_buffer_s = 4 }
catalog = { titles = 3000, bitrate_kbps = 100, borrow_s = 0.5 }
audience = [{ viewers = 400, arrive_s = [0, 20], titles = { zipf = 0 }, start = "spread" }]
)";
  for (const char* limit : {"cluster.server_streams=30", "cluster.access_streams=60"}) {
    const auto admitted = [&](const char* rates) {
      const Scratch scratch;
      Progress last;
      const Report report = simulate(parse_scenario(kNoneShares, {limit, rates}), scratch.path(),
                                     [&](Seconds, const Progress& progress) { last = progress; });
      EXPECT_TRUE(report.verdict.passed()) << limit << rates << report.verdict.to_string();
      return static_cast<double>(last.watching);
    };
    const double whole = admitted("catalog.rates=[1]");
    EXPECT_GE(admitted("catalog.rates=[0.5]"), 1.9 * whole) << limit;
    EXPECT_GE(admitted("catalog.rates=[0.25]"), 3.6 * whole) << limit;
  }
}

// Sums of fractions would otherwise depend on the order of a hash map.
TEST(MixedRates, ASeedReplaysByteForByte) {
  const Scenario scenario =
      load_scenario(KVOD_SOURCE_DIR "/tests/scenarios/hard/mixed-rates.toml", {"duration_s=70"});
  const Scratch first;
  const Scratch second;
  simulate(scenario, first.path());
  simulate(scenario, second.path());
  EXPECT_TRUE(first.history_text() == second.history_text());
}

}  // namespace
}  // namespace kvod::lab::simulate
