#include <gtest/gtest.h>
#include <sys/resource.h>

#include "targets.h"

namespace kvod::fuzz {

void PrintTo(const Target& target, std::ostream* out) { *out << target.name; }

namespace {

constexpr std::int64_t kMostKibibytes = 1 << 20;  // the address sanitizer needs half of it

class Hostile : public testing::TestWithParam<Target> {};

// --gtest_random_seed=N tries the Nth further batch of seeds.
TEST_P(Hostile, InputDoesNoHarm) {
  const Target& target = GetParam();
  const std::uint64_t first = target.seeds * GTEST_FLAG_GET(random_seed);
  std::uint64_t reached = 0;
  for (std::uint64_t seed = first; seed < first + target.seeds; ++seed) {
    Dice dice(seed);
    EXPECT_NO_THROW(reached += target.trial(dice) ? 1 : 0) << "seed " << seed;
  }
  EXPECT_GT(reached, target.seeds / 20) << "too few trials got past the outer checks";

  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  EXPECT_LT(usage.ru_maxrss, kMostKibibytes);
}

INSTANTIATE_TEST_SUITE_P(Target, Hostile, testing::ValuesIn(kTargets));

}  // namespace
}  // namespace kvod::fuzz
