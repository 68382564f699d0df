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
  each_second(from, until, [&](std::size_t second, double share) {
    add(static_cast<Seconds>(second), level * share);
  });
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
