#include "lab/report/series.h"

#include <algorithm>
#include <cmath>

namespace kvod::lab {
namespace {

// Calls visit(second, share) for each second that [from, until) covers some share of.
template <typename Visit>
void each_second(Seconds from, Seconds until, Visit visit) {
  from = std::max(from, 0.0);
  for (auto second = static_cast<std::size_t>(from); static_cast<Seconds>(second) < until;
       ++second) {
    const auto start = static_cast<Seconds>(second);
    const double share = std::min(until, start + 1) - std::max(from, start);
    if (share > 0) visit(second, share);
  }
}

}  // namespace

void Series::add(Seconds t, double value) {
  if (t < 0) return;
  const auto second = static_cast<std::size_t>(t);
  if (second >= values.size()) values.resize(second + 1);
  values[second] += value;
}

void Series::add_level(Seconds from, Seconds until, double level) {
  if (until <= std::max(from, 0.0)) return;
  values.resize(std::max(values.size(), static_cast<std::size_t>(std::ceil(until))));
  const Seconds whole_from = std::min(std::ceil(std::max(from, 0.0)), until);
  const Seconds whole_until = std::max(std::floor(until), whole_from);
  const auto add_part = [&](std::size_t second, double share) { values[second] += level * share; };
  each_second(from, whole_from, add_part);
  each_second(whole_until, until, add_part);
  const auto end = static_cast<std::size_t>(whole_until);
  for (auto second = static_cast<std::size_t>(whole_from); second < end; ++second) {
    values[second] += level;
  }
}

void Series::merge(const Series& other) {
  values.resize(std::max(values.size(), other.values.size()));
  std::transform(other.values.begin(), other.values.end(), values.begin(), values.begin(),
                 std::plus());
}

double Series::mean(Seconds from, Seconds until) const {
  double sum = 0;
  each_second(from, std::min<Seconds>(until, values.size()),
              [&](std::size_t second, double share) { sum += values[second] * share; });
  return until > from ? sum / (until - from) : 0;
}

double Series::peak(Seconds from, Seconds until) const {
  double most = 0;
  each_second(from, std::min<Seconds>(until, values.size()),
              [&](std::size_t second, double) { most = std::max(most, values[second]); });
  return most;
}

std::vector<double> Series::means(Seconds step, Seconds until) const {
  std::vector<double> result;
  for (int index = 0; index * step < until; ++index) {
    result.push_back(mean(index * step, std::min((index + 1) * step, until)));
  }
  return result;
}

}  // namespace kvod::lab
