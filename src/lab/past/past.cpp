#include "lab/past/past.h"

#include "lab/baselines/demand.h"

namespace kvod::lab {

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
  return popularity;
}

}  // namespace kvod::lab
