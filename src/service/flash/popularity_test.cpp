#include "service/flash/popularity.h"

#include <gmock/gmock.h>

#include "base/core/random.h"

namespace kvod::flash {
namespace {

using testing::ElementsAre;

constexpr Seconds kDay = 86'400;

TrackId play(int title) { return {TitleId(title), Track::kPlay}; }
TrackId scan(int title) { return {TitleId(title), Track::kScan}; }

Directory catalog_of(int titles) {
  Directory directory;
  for (int id = 1; id <= titles; ++id) {
    directory.put(
        {.id = TitleId(id), .name = std::to_string(id), .timeline = {.extent = {.end = 2500}}});
  }
  return directory;
}

TEST(Popularity, AScanTrackIsRankedOnItsOwnMerits) {
  const Directory directory = catalog_of(3);
  Viewings viewings;
  count(viewings, *directory.find(TitleId{1}), Track::kPlay, 90'000);
  count(viewings, *directory.find(TitleId{1}), Track::kScan, 600);
  count(viewings, *directory.find(TitleId{2}), Track::kPlay, 900);
  count(viewings, *directory.find(TitleId{2}), Track::kScan, 6);
  Popularity popularity;
  popularity.add(0, viewings);
  EXPECT_THAT(popularity.rank(directory), ElementsAre(play(1), scan(1), play(2), scan(2)));
}

TEST(Popularity, LastMonthsHitGivesWayToASteadyTitle) {
  Popularity popularity;
  popularity.add(0, {{play(1), 100}});
  for (int day = 1; day <= 30; ++day) {
    popularity.add(day * kDay, {{play(2), 1}});
    if (day == 7) {
      EXPECT_EQ(popularity.rank(catalog_of(2)).front(), play(1));
    }
  }
  EXPECT_EQ(popularity.rank(catalog_of(2)).front(), play(2));
}

TEST(Popularity, APremiereOvertakesWeeksOfCountsInAnHourAndKeepsItsPlace) {
  Popularity popularity;
  for (int day = 0; day < 20; ++day) popularity.add(day * kDay, {{play(1), 5000}, {play(2), 500}});
  popularity.add(20 * kDay, {{play(1), 1000}, {play(2), 100}, {play(3), 400}});
  popularity.add(20.5 * kDay, {{play(1), 1}});
  EXPECT_THAT(popularity.rank(catalog_of(3)), ElementsAre(play(1), play(3), play(2)));
}

TEST(Popularity, AHitThatABusyClusterStopsWatchingGivesWayInDaysNotWeeks) {
  Popularity popularity;
  for (int day = 0; day < 23; ++day) {
    popularity.add(day * kDay, {{play(1), day < 20 ? 5000 : 0}, {play(2), 5000}, {play(3), 50}});
  }
  EXPECT_THAT(popularity.rank(catalog_of(3)), ElementsAre(play(2), play(3), play(1)));
}

TEST(Popularity, TitlesThatAreAlikeDoNotTakeTurns) {
  Random random(1);
  Popularity popularity;
  int changes = 0;
  Ranking before;
  for (int day = 0; day < 100; ++day) {
    popularity.add(day * kDay,
                   {{play(1), random.between(90, 110)}, {play(2), random.between(90, 110)}});
    const Ranking ranking = popularity.rank(catalog_of(2));
    changes += static_cast<int>(std::exchange(before, ranking) != ranking);
  }
  EXPECT_LE(changes, 2);
}

TEST(Popularity, ACorrectedMasterInheritsTheCountsAndThePin) {
  Directory directory = catalog_of(2);
  Popularity popularity{.pinned = {TitleId{2}}};
  popularity.add(0, {{play(1), 100}});
  Title old = *directory.find(TitleId{2});
  Title corrected = old;
  old.retired = true;
  corrected.id = TitleId{9};
  corrected.first_id = old.id;
  directory.put(old);
  directory.put(corrected);
  EXPECT_THAT(popularity.rank(directory), ElementsAre(play(9), scan(9), play(1)));
}

TEST(Popularity, AForecastHoldsUntilTheTitleHasBeenOnOfferForThreeDays) {
  const Directory directory = catalog_of(5);
  Title later = *directory.find(TitleId{5});
  later.window.opens = std::chrono::sys_seconds(std::chrono::days(10));
  Popularity popularity;
  popularity.expect(later, 100, 0);
  popularity.expect(*directory.find(TitleId{4}), 2, 0);
  EXPECT_THAT(popularity.rank(directory), ElementsAre(play(4), play(5)));
  const auto ranking_on = [&](int day) {
    popularity.add(day * kDay, {{play(1), 900}, {play(2), 300}, {play(3), 100}});
    return popularity.rank(directory);
  };
  EXPECT_THAT(ranking_on(2), ElementsAre(play(1), play(2), play(4), play(3), play(5)));
  EXPECT_THAT(ranking_on(12), ElementsAre(play(1), play(2), play(3), play(5)));
  EXPECT_THAT(ranking_on(14), ElementsAre(play(1), play(2), play(3)));
}

TEST(Popularity, TheLowestOfTooManyForecastsIsForgotten) {
  Popularity popularity;
  for (std::uint32_t rank = Popularity::kMostForecasts + 1; rank > 0; --rank) {
    popularity.expect({.id = TitleId{rank}}, rank, 0);
  }
  EXPECT_EQ(popularity.forecasts.rbegin()->first, TitleId{Popularity::kMostForecasts});
}

TEST(Popularity, ANewTitleEntersAFullRecordThoughNoOneNodeSeesMuchOfIt) {
  Popularity popularity;
  Viewings past;
  for (int id = 2; id <= 40'000; ++id) past[play(id)] = 5 + 1e5 / id;
  popularity.add(0, past);
  for (int node = 0; node < 30; ++node) {
    Viewings viewings{{play(1), 0.5}};
    for (int id = 0; id < 500; ++id) viewings[play(50'000 + 500 * node + id)] = 0.1;
    popularity.add(7 * kDay, viewings);
  }
  ASSERT_TRUE(popularity.tracks.contains(play(1)));
  EXPECT_GT(popularity.tracks.at(play(1)).standing, popularity.tracks.at(play(5000)).standing);
}

TEST(Popularity, AWrongClockForgetsNothingAndTheRecordIsBounded) {
  Popularity popularity;
  Viewings many;
  for (int id = 1; id <= 40'000; ++id) many[play(id)] = 1.0 / id;
  popularity.add(0, many);
  popularity.add(1e12, {{play(3), 0.01}});
  EXPECT_EQ(popularity.tracks.size(), Popularity::kMostTracks);
  EXPECT_THAT(popularity.rank(catalog_of(3)), ElementsAre(play(1), play(2), play(3)));
}

}  // namespace
}  // namespace kvod::flash
