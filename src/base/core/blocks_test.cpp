#include "base/core/blocks.h"

#include <gtest/gtest.h>

#include <bitset>

#include "base/core/random.h"

namespace kvod {
namespace {

constexpr BlockIndex kBlocks = 48;
using Bits = std::bitset<kBlocks>;

Bits bits_of(const BlockSet& set) {
  Bits bits;
  BlockIndex end = -1;
  for (const BlockRange run : set) {
    EXPECT_GT(run.from, end) << "runs neither touch nor overlap";
    EXPECT_FALSE(run.empty());
    for (BlockIndex block = run.from; block < run.until; ++block) bits.set(block);
    end = run.until;
  }
  return bits;
}

TEST(BlockSet, AgreesWithASetOfBits) {
  Random random(1);
  const auto draw = [&] {
    const auto from = static_cast<BlockIndex>(random.below(kBlocks));
    return BlockRange{from, std::min<BlockIndex>(kBlocks, from + random.below(12))};
  };
  BlockSet a;
  BlockSet b;
  for (int step = 0; step < 5000; ++step) {
    std::swap(a, b);
    const Bits before = bits_of(a);
    const BlockRange range = draw();
    const bool adds = random.chance(0.5);
    adds ? a.insert(range) : a.erase(range);
    const Bits bits = bits_of(a);
    ASSERT_EQ(bits, adds ? before | bits_of(range) : before & ~bits_of(range));
    ASSERT_EQ(bits_of(a & b), bits & bits_of(b));
    ASSERT_EQ(bits_of(a - b), bits & ~bits_of(b));
    ASSERT_EQ(a.size(), bits.count());
    const BlockRange other = draw();
    ASSERT_EQ(a.intersects(other), (bits & bits_of(other)).any());
    ASSERT_EQ(a.contains(other.from), bits[other.from]);
  }
}

}  // namespace
}  // namespace kvod
