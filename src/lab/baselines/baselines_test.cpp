#include "lab/baselines/baselines.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <bit>
#include <map>

#include "lab/baselines/designs.h"

namespace kvod::lab {
namespace {

Audience make_audience(const std::vector<std::string>& settings) {
  const Scenario scenario = load_scenario(KVOD_SOURCE_DIR "/scenarios/friday-small.toml", settings);
  return {scenario, media::GeneratedCatalog(scenario.catalog).titles()};
}

// The fewest streams for which some way of cutting the viewers into groups fits the memory.
double fewest_by_trying_all(const std::vector<Play>& viewers, Seconds memory, Seconds box) {
  auto fewest = static_cast<double>(viewers.size());
  for (unsigned cuts = 0; cuts < 1U << (viewers.size() - 1); ++cuts) {
    std::map<std::pair<std::size_t, std::uint32_t>, Seconds> held;  // by head and node
    std::size_t head = 0;
    for (std::size_t index = 1; index < viewers.size(); ++index) {
      if ((cuts >> (index - 1) & 1) != 0) head = index;
      held[{head, viewers[index].node}] =
          std::max(0.0, viewers[head].phase - viewers[index].phase - box);
    }
    Seconds total = 0;
    for (const auto& [ring, length] : held) total += length;
    if (total <= memory) fewest = std::min(fewest, 1.0 + std::popcount(cuts));
  }
  return fewest;
}

TEST(Baselines, TheIdealIsABoundWithinAStreamOrTwoOfTheTrueLeast) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed);
    std::vector<Play> viewers(11);
    Seconds phase = 1000;
    for (Play& play : viewers) {
      play = {.phase = phase -= random.exponential(20),
              .node = static_cast<std::uint32_t>(random.below(3))};
    }
    const ClusterSpec cluster{.access_nodes = 3, .synch_buffer = random.between(1, 100)};
    const Seconds box = seed % 2 == 0 ? 0 : 10;
    const double fewest = fewest_by_trying_all(viewers, 3 * cluster.synch_buffer, box);
    const double bound = IdealGrouping(cluster, box).streams(viewers);
    EXPECT_LE(bound, fewest + 1e-6) << seed;
    EXPECT_GT(bound, fewest - 2) << seed;
  }
}

TEST(Baselines, AnLruCacheServesAFollowerOnlyWithinItsReach) {
  const std::vector<Play> plays = {{0, 500, 0}, {20, 500, -20}};
  // Both viewers' use keeps film in the cache, so 20 s of distance takes 40 s of memory.
  EXPECT_EQ(lru_cache(plays, 44, 1, 500).mean(100, 500), 1);
  EXPECT_EQ(lru_cache(plays, 30, 1, 500).mean(100, 500), 2);
}

TEST(Baselines, IntervalCachingTakesTheClosestPairsOfOneNodeAndTitle) {
  const std::vector<Play> playing = {{.phase = 100}, {.phase = 99, .node = 1},
                                     {.phase = 60},  {.phase = 50},
                                     {.phase = 35},  {.phase = 35, .title = 1}};
  EXPECT_EQ(interval_caching(playing, {.access_nodes = 2, .synch_buffer = 30}), 4);
}

TEST(Baselines, TheTextbookPaysForPatchesAndForRingsThatDoNotFit) {
  const Audience audience = make_audience({"cluster.synch_buffer_s=25"});
  const std::vector<Play> playing = {{0, 99, 55}, {45, 99, 50}, {0, 99, 45}, {0, 99, 10}};
  // One stream at phase 60, a patch, a viewer with no room for a ring, and one who is alone.
  EXPECT_EQ(textbook_split_and_merge(playing, 50, 30, audience), 4);
  EXPECT_EQ(textbook_split_and_merge(playing, 60, 30, audience), 3);
}

TEST(Baselines, AFixedCacheKeepsWhatIsLikeliestAndNotWhatHappensToBePlayed) {
  const Audience audience = make_audience({"measure_from_s=0"});
  const auto last = static_cast<std::uint32_t>(audience.catalog().size() - 1);
  const Demand demand{{{0, 10, 0}, {0, 10, 0, last}, {0, 10, 0, last}}};
  EXPECT_EQ(fixed_cache(audience, demand, 10).mean(0, 10), 2);
  EXPECT_EQ(fixed_cache(audience, demand, 10.0 * (last + 1)).mean(0, 10), 0);
}

TEST(Baselines, AFairCacheKeepsFilmBetweenViewersAndInTheirBoxes) {
  const auto streams = [](Seconds buffer, Seconds box, Seconds apart) {
    const Audience audience =
        make_audience({fmt::format("cluster.synch_buffer_s={}", buffer), "catalog.length_s=300",
                       "duration_s=400", "measure_from_s=0"});
    const auto last = static_cast<std::uint32_t>(audience.catalog().size() - 1);
    const Demand demand{{{0, 300, 0, last}, {apart, apart + 300, -apart, last}}};
    return fair_cache(audience, demand, box).mean(0, 400) * 400 / 300;
  };
  // The follower is not in sight until it begins, so what passed before that comes again.
  EXPECT_NEAR(streams(100, 0, 50), 1 + 50.0 / 300, 0.05);
  EXPECT_GT(streams(20, 0, 50), 1.9);
  EXPECT_NEAR(streams(20, 40, 50), 1 + 50.0 / 300, 0.05);
}

TEST(Baselines, AtHalfTheRateAllTakeHalfTheStreamsInHalfTheMemory) {
  const std::vector<Baseline> whole =
      compute_baselines(make_audience({"cluster.synch_buffer_s=3000", "cluster.box_buffer_s=4"}));
  const std::vector<Baseline> half = compute_baselines(make_audience(
      {"cluster.synch_buffer_s=1500", "cluster.box_buffer_s=4", "catalog.rates=[0.5]"}));
  for (std::size_t design = 0; design < whole.size(); ++design) {
    const double expected = whole[design].server_streams.mean(180, 300) / 2;
    // The sizes of piece and interval that are tried follow from the memory.
    EXPECT_NEAR(half[design].server_streams.mean(180, 300), expected, 0.03 * expected)
        << whole[design].key;
  }
}

TEST(Baselines, RankAsTheyShouldOnAWholeAudience) {
  std::map<std::string, double> mean;
  for (const Baseline& baseline : compute_baselines(make_audience({}))) {
    mean[baseline.key] = baseline.server_streams.mean(180, 300);
  }
  // 30 controls an hour, 35% of them pauses of 12 s, leave 3.4% of 2,000 viewers paused.
  EXPECT_NEAR(mean["one_stream_a_viewer"], 1932, 12);
  EXPECT_LT(mean["lru_cache"], mean["one_stream_a_viewer"]);
  EXPECT_LT(mean["fixed_cache"], mean["lru_cache"]);
  EXPECT_LT(mean["fair_cache"], mean["fixed_cache"]);
  EXPECT_LT(mean["textbook"], mean["lru_cache"]);
  EXPECT_LT(mean["ideal_grouping"], std::min(mean["textbook"], mean["interval_caching"]));
  EXPECT_LT(mean["ideal_grouping_with_boxes"], mean["ideal_grouping"]);
}

}  // namespace
}  // namespace kvod::lab
