#pragma once

#include <vector>

#include "base/core/time.h"

namespace kvod::lab {

// One value for each second of a run. Seconds that nothing was added to are zero.
struct Series {
  std::vector<double> values;

  void add(Seconds t, double value);
  // Adds `level` to each second of [from, until), in proportion where one is covered in part.
  void add_level(Seconds from, Seconds until, double level = 1);
  void merge(const Series& other);

  double mean(Seconds from, Seconds until) const;
  double peak(Seconds from, Seconds until) const;
  // The mean of each `step` seconds up to `until`; the last step may be short.
  std::vector<double> means(Seconds step, Seconds until) const;
};

}  // namespace kvod::lab
