#include "film/ingest/plan/fit.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/core/random.h"

namespace kvod::ingest {
namespace {

constexpr Cadence kHalfSeconds{12, 24, 1};

// The rule as the manual states it, tried on every run of blocks.
bool carries(double kbps, std::span<const std::size_t> blocks) {
  const auto seconds_of = [&](std::span<const std::size_t> run) {
    return static_cast<double>(std::reduce(run.begin(), run.end())) / bytes_per_s(kbps);
  };
  for (std::size_t first = 0; first < blocks.size(); ++first) {
    for (std::size_t count = 1; first + count <= blocks.size(); ++count) {
      const Seconds borrowed = count == blocks.size() ? 0 : count == 1 ? 0.2 : 0.5;
      const Seconds allowed = 0.5 * static_cast<double>(count) + borrowed;
      if (seconds_of(blocks.subspan(first, count)) > allowed) return false;
    }
  }
  return true;
}

TEST(LeastKbps, OfAnEvenFilmIsItsMean) {
  EXPECT_EQ(least_kbps(kHalfSeconds, std::vector<std::size_t>(100, 62'500)), 1000);
}

TEST(LeastKbps, LetsAShortPeakBorrowAndNotALongOne) {
  std::vector<std::size_t> blocks(1000, 10'000);
  std::fill_n(blocks.begin() + 100, 2, 87'400);  // 1,400 kbit/s
  EXPECT_NEAR(least_kbps(kHalfSeconds, blocks), 1000, 2);
  std::fill_n(blocks.begin() + 100, 200, 87'400);
  EXPECT_NEAR(least_kbps(kHalfSeconds, blocks), 1392, 2);
}

TEST(LeastKbps, IsTheLeastThatCarriesEveryRun) {
  for (int seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    std::vector<std::size_t> blocks(1 + random.next() % 60);
    const double spread = random.between(1, 200'000);
    for (std::size_t& bytes : blocks) bytes = 50'000 + std::lround(random.between(0, spread));
    const double kbps = least_kbps(kHalfSeconds, blocks);
    EXPECT_TRUE(carries(kbps + 1e-6, blocks)) << seed;
    EXPECT_FALSE(carries(kbps - 1.001, blocks)) << seed;
  }
}

}  // namespace
}  // namespace kvod::ingest
