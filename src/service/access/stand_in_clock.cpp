#include "service/access/stand_in_clock.h"

#include <algorithm>
#include <vector>

namespace kvod::access {
namespace {

// A clock is often corrected soon after its machine has started.
constexpr std::chrono::seconds kReadingCountsFor{5};

}  // namespace

store::Date StandInClock::date(Time now) const {
  const store::Date own(std::chrono::milliseconds(static_cast<std::int64_t>(1000 * own_(now))));
  std::vector dates{own};
  for (const auto& [server, reading] : heard_) {
    const auto age = floor<store::Date::duration>(now - reading.at);
    if (age < kReadingCountsFor) dates.push_back(reading.date + age);
  }
  std::ranges::sort(dates);
  return std::clamp(own, dates[(dates.size() - 1) / 2], dates[dates.size() / 2]);
}

}  // namespace kvod::access
