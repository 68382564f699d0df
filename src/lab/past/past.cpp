#include "lab/past/past.h"

#include <cmath>
#include <numbers>

#include "base/core/random.h"
#include "lab/baselines/demand.h"

namespace kvod::lab {
namespace {

void forecast_new_titles(const Audience& audience, Seconds today, flash::Popularity& popularity) {
  constexpr std::uint64_t kForecastSalt = 0xF04E;
  const Scenario& scenario = audience.scenario();
  const std::vector<bool> is_new = new_titles_of(audience);
  Random random(scenario.seed ^ mix(kForecastSalt));
  for (std::size_t title = 0; title < is_new.size(); ++title) {
    if (!is_new[title]) continue;
    const double normal =
        std::sqrt(2 * random.exponential(1)) * std::cos(random.between(0, 2 * std::numbers::pi));
    const double rank = (title + 1.0) * std::pow(scenario.past->forecast_error, normal);
    popularity.expect(audience.catalog()[title],
                      static_cast<std::uint32_t>(std::clamp<double>(rank, 1, is_new.size())),
                      today);
  }
}

}  // namespace

flash::Popularity learn_the_past(const Audience& audience, Seconds today) {
  constexpr Seconds kDay = 86'400;
  const Scenario& scenario = audience.scenario();
  flash::Popularity popularity;
  if (!scenario.past || scenario.cluster.flash == 0) return popularity;
  for (int ago = scenario.past->evenings; ago > 0; --ago) {
    const Demand demand = earlier_demand(audience, ago);
    flash::Viewings viewings;
    for (const auto& [track, spells] :
         {std::pair{Track::kPlay, &demand.plays}, {Track::kScan, &demand.scans}}) {
      std::vector<Seconds> times(audience.catalog().size());
      for (const Play& spell : *spells) times[spell.title] += spell.until - spell.from;
      for (std::size_t title = 0; title < times.size(); ++title) {
        flash::count(viewings, audience.catalog()[title], track, times[title]);
      }
    }
    popularity.add(today - ago * kDay, viewings);
  }
  if (scenario.past->forecast_error > 0) forecast_new_titles(audience, today, popularity);
  return popularity;
}

}  // namespace kvod::lab
