#pragma once

#include <vector>

#include "lab/audience/script.h"
#include "lab/report/report.h"

namespace kvod::lab {

// The server streams that rival designs need for this audience with the same memory, if nobody is
// refused and nothing fails or is lost. It uses a few threads of its own.
std::vector<Baseline> compute_baselines(const Audience& audience);
// The caches alone.
std::vector<Baseline> compute_caches(const Audience& audience);

}  // namespace kvod::lab
