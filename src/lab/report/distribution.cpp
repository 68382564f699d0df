#include "lab/report/distribution.h"

#include <algorithm>
#include <cmath>

namespace kvod::lab {
namespace {

// Bucket n holds the values up to kLeast * kStep^n.
constexpr double kLeast = 0.001;
constexpr double kStep = 1.005;

}  // namespace

void Distribution::add(double value) {
  const double steps = std::log(std::max(value, kLeast) / kLeast) / std::log(kStep);
  ++buckets[static_cast<int>(std::ceil(steps))];
  ++count;
  max = std::max(max, value);
}

void Distribution::merge(const Distribution& other) {
  for (const auto& [bucket, values] : other.buckets) buckets[bucket] += values;
  count += other.count;
  max = std::max(max, other.max);
}

double Distribution::quantile(double share) const {
  double left = share * static_cast<double>(count);
  for (const auto& [bucket, values] : buckets) {
    left -= static_cast<double>(values);
    if (left <= 0) return std::min(max, kLeast * std::pow(kStep, bucket));
  }
  return max;
}

}  // namespace kvod::lab
