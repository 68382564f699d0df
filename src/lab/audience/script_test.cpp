#include "lab/audience/script.h"

#include <gtest/gtest.h>

#include <map>
#include <utility>

namespace kvod::lab {
namespace {

using enum Action::Kind;

Audience make_audience(const std::vector<std::string>& settings) {
  const Scenario scenario = parse_scenario(R"(
    duration_s = 1000
    catalog = { titles = 100, length_s = 5000 }
    audience = [{ name = "a", viewers = 2000, arrive_s = [0, 10], start = "spread" }])",
                                           settings);
  return {scenario, media::GeneratedCatalog(scenario.catalog).titles()};
}

struct Step {
  Seconds t;
  std::uint64_t viewer;
  std::uint32_t title;
  Action::Kind kind;
  Seconds seconds;
};

// Admits each viewer after `delay`.
std::vector<Step> follow(const Audience& audience, SeatIndex index, Seconds delay = 0) {
  std::vector<Step> steps;
  for (Seat seat(audience, index); seat.due() < audience.scenario().duration;) {
    const Seconds now = seat.due();
    const Visit visit = seat.visit();
    const Action action = seat.take(now);
    steps.push_back({now, visit.viewer, visit.title, action.kind, action.seconds});
    if (action.kind == kOpen || action.kind == kReboot) seat.admitted(now + delay);
  }
  return steps;
}

std::map<Action::Kind, double> count_actions(const Audience& audience) {
  std::map<Action::Kind, double> counts;
  for (SeatIndex seat = 0; seat < audience.seats(); ++seat) {
    for (const Step& step : follow(audience, seat)) ++counts[step.kind];
  }
  return counts;
}

TEST(Script, DrawsTitlesByZipfWithinTheirRanks) {
  const Audience audience =
      make_audience({"audience.0.viewers=30000", "audience.0.titles={ranks=[2, 4], zipf=1}"});
  std::map<std::uint32_t, double> viewers;
  for (SeatIndex seat = 0; seat < audience.seats(); ++seat) {
    ++viewers[Seat(audience, seat).visit().title];
  }
  EXPECT_EQ(viewers.size(), 3);
  EXPECT_NEAR(viewers[1] / viewers[3], 2, 0.1);
}

TEST(Script, DealsHomesInTurn) {
  const Audience audience = make_audience({"audience.1={viewers=9, nodes=[3, 3, 5]}"});
  EXPECT_EQ(audience.home_of(17), 1);
  EXPECT_EQ(audience.home_of(2001), 3);
  EXPECT_EQ(Seat(audience, 2002).visit().home, 5);
}

TEST(Script, ControlsComeAtTheirRateWeightsAndRepeats) {
  auto counts = count_actions(make_audience({"audience.0.controls_per_hour=36",
                                             "audience.0.controls=[{weight=3, kind='jump'}, "
                                             "{kind='skip', by_s=5, repeat=[2, 4], every_s=0}]"}));
  EXPECT_NEAR(counts[kJump] / 2000, 7.5, 0.25);
  EXPECT_NEAR(counts[kSkip] / 2000, 2.5 * 3, 0.4);
}

TEST(Script, NewcomersHaveNewNumbersAndTheSameFilmsWhateverTheTiming) {
  const Audience audience =
      make_audience({"audience.0.replace=true", "audience.0.quit={share=1, after_s=100}"});
  const std::vector<Step> prompt = follow(audience, 5);
  const std::vector<Step> slow = follow(audience, 5, 3);
  for (std::size_t visit = 1; visit < 8; ++visit) {
    const Step& open = prompt.at(2 * visit);
    EXPECT_EQ(std::tuple(open.kind, open.viewer, open.seconds),
              std::tuple(kOpen, 5 + 2000 * visit, 0));
    EXPECT_EQ(open.title, slow.at(2 * visit).title);
  }
}

TEST(Script, ASeatIsLeftEmptyUnlessViewersAreReplaced) {
  auto counts = count_actions(make_audience({"audience.0.quit={share=0.3, mean_after_s=10}"}));
  EXPECT_EQ(counts[kOpen], 2000);
  EXPECT_NEAR(counts[kQuit], 600, 70);
}

TEST(Script, ARefusedViewerTriesAgainAndALiveReplayHasMovedOn) {
  const Audience audience = make_audience({"audience.0.start=together", "audience.0.arrive_s=20"});
  Seat seat(audience, 0);
  EXPECT_EQ(seat.take(20).seconds, 20);
  EXPECT_EQ(seat.due(), Seat::kNotDue);
  seat.refused(21);
  EXPECT_EQ(seat.due(), 26);
  EXPECT_EQ(seat.take(26).seconds, 26);
}

TEST(Script, AnEventMovesExactlyItsViewersEvenThosePausedAtTheTime) {
  const Audience audience = make_audience(
      {"audience.0.controls_per_hour=100", "audience.0.controls=[{kind='pause', for_s=30}]",
       "event=[{at_s=400, over_s=10, audience='a', viewers=600, control={kind='skip', by_s=-9}}]"});
  int skips = 0;
  for (SeatIndex seat = 0; seat < audience.seats(); ++seat) {
    Seconds last = 0;
    for (const Step& step : follow(audience, seat)) {
      EXPECT_GE(step.t, std::exchange(last, step.t));
      skips += step.kind == kSkip && step.t >= 400 && step.t <= 440 ? 1 : 0;
    }
  }
  EXPECT_EQ(skips, 600);
}

}  // namespace
}  // namespace kvod::lab
