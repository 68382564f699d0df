#include "protocol/transport/lane/parity_cache.h"

#include <gtest/gtest.h>

#include "base/core/random.h"
#include "protocol/transport/parity.h"

namespace kvod::transport {
namespace {

wire::BlockRef block_of(BlockIndex index, Random& random) {
  const auto block = std::make_shared<wire::Block>(
      wire::BlockName{TitleId{1}, wire::Track::kPlay, index}, wire::Shape{250'000});
  for (std::size_t slot = 0; slot < block->count(); ++slot) {
    std::ranges::generate(block->payload(slot), [&] { return random.next(); });
  }
  return block;
}

TEST(ParityCache, MakesABlocksParityOnce) {
  Random random(1);
  ParityCache cache;
  const wire::BlockRef block = block_of(7, random);
  const wire::BlockRef parity = cache.parity_of(block, 8);
  EXPECT_EQ(cache.parity_of(block, 8), parity);
  EXPECT_EQ(cache.parity_of(block, 4), parity);
}

TEST(ParityCache, GivesWhatWouldBeMadeAfreshThoughBlocksAreReplacedAndCollide) {
  Random random(2);
  ParityCache cache;
  std::array<wire::BlockRef, 6> blocks;
  for (int step = 0; step < 300; ++step) {
    const auto which = static_cast<BlockIndex>(random.below(blocks.size()));
    wire::BlockRef& block = blocks.at(which);
    if (!block || random.chance(0.1)) block = block_of(128 * which, random);
    const std::size_t count = 1 + random.below(12);
    const wire::BlockRef fresh = make_parity(*block, 0, count);
    const wire::BlockRef cached = cache.parity_of(block, count);
    ASSERT_GE(cached->count(), count);
    ASSERT_TRUE(std::ranges::equal(cached->datagrams().first(fresh->datagrams().size()),
                                   fresh->datagrams()));
  }
}

}  // namespace
}  // namespace kvod::transport
