#include "base/io/block_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/core/random.h"
#include "protocol/wire/block.h"

namespace kvod::io {
namespace {

wire::Block block_of(std::uint32_t bytes) { return {{}, wire::Shape{bytes}}; }

TEST(BlockPool, GivesBlocksItsMemoryThenTheHeapsAndJoinsWhatIsFreed) {
  const BlockPool pool(1 << 20, true, Duration(0));
  const auto pooled = [&](const wire::Block& block) {
    return pool.holds(block.datagrams().data());
  };
  std::vector<wire::Block> blocks;
  blocks.reserve(4);
  for (int i = 0; i < 4; ++i) blocks.push_back(block_of(300'000));
  EXPECT_TRUE(pooled(blocks[2]));
  EXPECT_FALSE(pooled(blocks[3]));
  EXPECT_EQ(wire::read_header(blocks[3].datagram(7))->index, 7);

  blocks.clear();
  EXPECT_TRUE(pooled(block_of(900'000)));
}

TEST(BlockPool, ABlockFitsTheHoleThatOneOfItsSizeHasLeft) {
  const BlockPool pool(16 << 20, false, Duration(0));
  std::vector<std::optional<wire::Block>> blocks(1500);
  for (auto& block : blocks) block = block_of(10'000);
  for (std::size_t slot = 0; slot < blocks.size(); slot += 2) blocks[slot].reset();
  for (std::size_t slot = 0; slot < blocks.size(); slot += 2) {
    ASSERT_TRUE(pool.holds(blocks[slot].emplace(block_of(10'000)).datagram(0).data())) << slot;
  }
}

TEST(BlockPool, LetsAFreedBlockRestBeforeItsMemoryIsUsedAgain) {
  const BlockPool pool(1 << 20, false, std::chrono::hours(1));
  EXPECT_TRUE(pool.holds(block_of(900'000).datagrams().data()));
  EXPECT_FALSE(pool.holds(block_of(900'000).datagrams().data()));
}

TEST(BlockPool, NoTwoBlocksShareAByteThoughMemoryGoesToOnesOfNearlyTheSameSize) {
  const BlockPool pool(4 << 20, false, Duration(0));
  Random random(1);
  std::vector<std::optional<wire::Block>> blocks(250);
  for (int step = 0; step < 20'000; ++step) {
    const std::size_t slot = random.below(blocks.size());
    std::optional<wire::Block>& block = blocks[slot];
    if (block) {
      ASSERT_EQ(std::ranges::count(block->datagrams(), slot), block->datagrams().size());
      block.reset();
      continue;
    }
    ASSERT_TRUE(
        pool.holds(block.emplace(block_of(8'000 + random.below(8'000))).datagram(0).data()));
    std::ranges::fill(block->datagrams(), slot);
  }
}

TEST(BlockPool, UnlessReservedTakesOnlyWhatIsUsed) {
  constexpr std::size_t kBytes = std::size_t{1} << 30;
  const BlockPool pool(kBytes, false);
  wire::Block block = block_of(300'000);
  std::uint8_t* far = block.datagrams().data() + kBytes / 2;
  far -= reinterpret_cast<std::uintptr_t>(far) % getpagesize();
  ASSERT_TRUE(pool.holds(far));
  unsigned char resident = 1;
  ASSERT_EQ(mincore(far, 1, &resident), 0);
  EXPECT_EQ(resident, 0);
}

}  // namespace
}  // namespace kvod::io
