#include "protocol/wire/packets.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/core/random.h"

namespace kvod::wire {
namespace {

// Whatever is wrong with a train's headers or its end, no packet is taken for another.
RC_GTEST_PROP(Packets, AreWhatEachDatagramSaysByItself, (std::uint64_t seed, Mask present)) {
  Random random(seed);
  const Shape shape{static_cast<std::uint32_t>(17 + random.below(400'000))};
  const auto from = static_cast<PacketIndex>(random.chance(0.2) ? 65'500 : random.below(300));
  Block sent({TitleId{random.next()}, Track::kPlay, 5}, shape, from, 1 + random.below(kMaxBatch));
  const std::size_t stride = shape.datagram();
  for (std::size_t flips = random.below(4); flips > 0; --flips) {
    sent.datagrams()[random.below(sent.count()) * stride + random.below(kHeaderBytes)] ^=
        1 << random.below(8);
  }
  const ByteView train = sent.datagrams().first(sent.datagrams().size() - random.below(2));

  const std::optional<Packets> packets = Packets::read(train, stride, present | 1);
  RC_ASSERT(packets.has_value() ==
            read_header(train.first(std::min(stride, train.size()))).has_value());
  if (!packets) return;
  RC_ASSERT((packets->mask & ~(present | 1)) == 0U);
  RC_ASSERT(packets->end() <= 65'536U);
  packets->for_each([&](PacketIndex index, ByteView datagram) {
    RC_ASSERT(datagram.end() <= train.end());
    const PacketHeader header = read_header(datagram).value();
    RC_ASSERT(header.block == packets->first.block && header.shape == packets->first.shape);
    RC_ASSERT(header.index == index);
  });
}

TEST(Packets, TakeAWholeTrainAcrossItsLosses) {
  const Block sent({TitleId{7}}, {360'000}, 43, 43);
  const Mask present = all_of(43) & ~Mask{0b10110};
  const Packets packets = Packets::read(sent.datagrams(), sent.shape().datagram(), present).value();
  EXPECT_EQ(packets.mask, present);
  EXPECT_EQ(packets.end(), 86);
}

}  // namespace
}  // namespace kvod::wire
