#include "base/core/units.h"

#include <gtest/gtest.h>

#include <functional>
#include <type_traits>

namespace kvod {
namespace {

template <typename A, typename B>
constexpr bool kMix = std::disjunction_v<std::is_constructible<A, B>, std::is_constructible<B, A>,
                                         std::is_invocable<std::plus<>, A, B>,
                                         std::is_invocable<std::equal_to<>, A, B>>;

static_assert(kMix<Rate, Rate>);
static_assert(!kMix<Rate, double> && !kMix<ByteCount, double> && !kMix<Rate, ByteCount>);

TEST(Units, MemoryHoldsLessTimeOfAFasterTitle) {
  const ByteCount memory = from_stream_seconds(40);
  EXPECT_EQ(memory / from_streams(2.5), 16);
  EXPECT_EQ(bytes_in(16, from_streams(2.5)), memory);
  EXPECT_EQ(to_streams(rate_of(memory, 16)), 2.5);
}

}  // namespace
}  // namespace kvod
