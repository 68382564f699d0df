#pragma once

#include <cstdint>
#include <map>

namespace kvod::lab {

// Values that are not negative, counted in buckets 0.5% wide, so that hosts' counts add up.
struct Distribution {
  std::map<int, std::uint64_t> buckets;
  std::uint64_t count = 0;
  double max = 0;

  void add(double value);
  void merge(const Distribution& other);
  // Never under the true value, and at most 0.5% (or 0.001) over it.
  double quantile(double share) const;
};

}  // namespace kvod::lab
