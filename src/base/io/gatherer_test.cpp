#include "base/io/gatherer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "base/core/random.h"

namespace kvod::io {
namespace {

constexpr Address kServer{1, 1};
constexpr Address kOtherServer{2, 1};
constexpr Address kStranger{3, 1};

wire::Block make_block(BlockIndex index, std::uint32_t bytes) {
  wire::Block block({TitleId{7}, wire::Track::kPlay, index}, {bytes});
  Random random(index);
  for (std::size_t slot = 0; slot < block.count(); ++slot) {
    std::ranges::fill(block.payload(slot), static_cast<std::uint8_t>(random.next()));
  }
  return block;
}

// Reads as a receive worker does.
struct Reader {
  void read(Address from, ByteView train, std::size_t stride) {
    const std::span<std::uint8_t> place =
        gatherer.place_for(from, train.first(stride), train.size());
    if (!place.empty()) std::ranges::copy(train, place.begin());
    gatherer.add(Time(), from, place.empty() ? train : place, stride);
  }

  std::map<Address, Bytes> passed_on() {
    gatherer.finish_quiet(Time(Gatherer::kQuiet));
    std::map<Address, Bytes> all;
    for (const Haul& haul : hauls) {
      std::ranges::copy(haul.datagram, std::back_inserter(all[haul.from]));
      for (const auto [first, count] : haul.runs) {
        for (std::size_t slot = first; slot < first + count; ++slot) {
          std::ranges::copy(haul.block->datagram(slot), std::back_inserter(all[haul.from]));
        }
      }
    }
    return all;
  }

  absl::flat_hash_set<Address> sources{kServer, kOtherServer};
  std::vector<Haul> hauls;
  Gatherer gatherer{sources, hauls};
};

TEST(Gatherer, HandsOverAWholeBlockAtOnceButMakesNoneForAStranger) {
  const wire::Block block = make_block(0, 30'000);
  const std::size_t stride = block.shape().datagram();
  Reader reader;
  reader.read(kServer, block.datagrams().first(10 * stride), stride);
  EXPECT_TRUE(reader.hauls.empty());
  reader.read(kServer, block.datagrams().subspan(10 * stride), stride);
  ASSERT_EQ(reader.hauls.size(), 1);
  EXPECT_TRUE(std::ranges::equal(reader.hauls[0].block->datagrams(), block.datagrams()));

  reader.read(kStranger, block.datagrams(), stride);
  EXPECT_EQ(reader.hauls.size(), 1 + block.count());
  EXPECT_EQ(reader.hauls.back().block, nullptr);
}

// Trains have holes, go back, run on into another block, carry rubbish and end short.
RC_GTEST_PROP(Gatherer, PassesOnEachSendersDatagramsUnchangedAndInOrder, (std::uint64_t seed)) {
  const std::array blocks{make_block(0, 40'000), make_block(1, 40'000)};
  const std::size_t stride = blocks[0].shape().datagram();
  Random random(seed);
  Reader reader;
  std::map<Address, Bytes> sent;
  std::map<Address, std::size_t> next;
  for (int trains = 0; trains < 40; ++trains) {
    const Address from = std::array{kServer, kOtherServer, kStranger}[random.below(3)];
    Bytes train;
    for (std::size_t left = 2 + random.below(12); left > 0; --left) {
      if (random.chance(0.05)) next[from] += random.below(2 * blocks[0].count());
      const std::size_t packet = next[from]++;
      std::ranges::copy(blocks[packet / blocks[0].count() % 2].datagram(packet % blocks[0].count()),
                        std::back_inserter(train));
      if (random.chance(0.02)) train[train.size() - stride + random.below(wire::kHeaderBytes)] ^= 1;
    }
    if (random.chance(0.1)) train.resize(train.size() - random.below(stride));
    reader.read(from, train, stride);
    std::ranges::copy(train, std::back_inserter(sent[from]));
  }
  RC_ASSERT(reader.passed_on() == sent);
}

}  // namespace
}  // namespace kvod::io
