#include "film/media/seal.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "film/media/gcm.h"

namespace kvod::media {
namespace {

constexpr Key kKey{1, 2, 3};
constexpr wire::BlockName kName{TitleId{7}, wire::Track::kPlay, 3};

Bytes counting(std::size_t size) {
  Bytes bytes(size);
  std::iota(bytes.begin(), bytes.end(), 0);
  return bytes;
}

wire::Block copy_as(wire::BlockName name, const wire::Block& block) {
  wire::Block copy(name, block.shape());
  for (std::size_t slot = 0; slot < block.count(); ++slot) {
    std::ranges::copy(block.payload(slot), copy.payload(slot).begin());
  }
  return copy;
}

TEST(Seal, OpensAtEverySizeAroundPacketEdges) {
  Bytes opened;
  for (std::size_t size = 0; size < 3 * wire::kMaxPayload; ++size) {
    ASSERT_TRUE(unseal(kKey, *seal(kKey, kName, counting(size)), opened)) << size;
    ASSERT_EQ(opened, counting(size));
  }
  ASSERT_TRUE(unseal(kKey, *seal(kKey, kName, counting(kMaxPlaintextBytes)), opened));
  EXPECT_EQ(opened, counting(kMaxPlaintextBytes));
}

TEST(Seal, RefusesAnotherKeyAnotherNameOrAChangedByte) {
  const wire::BlockRef block = seal(kKey, kName, counting(5000));
  Bytes opened;
  EXPECT_TRUE(unseal(kKey, copy_as(kName, *block), opened));
  EXPECT_FALSE(unseal(Key{9}, *block, opened));
  EXPECT_FALSE(unseal(kKey, copy_as({TitleId{6}, wire::Track::kPlay, 3}, *block), opened));
  EXPECT_FALSE(unseal(kKey, copy_as({TitleId{7}, wire::Track::kScan, 3}, *block), opened));
  EXPECT_FALSE(unseal(kKey, copy_as({TitleId{7}, wire::Track::kPlay, 4}, *block), opened));
  wire::Block changed = copy_as(kName, *block);
  changed.payload(2)[100] ^= 1;
  EXPECT_FALSE(unseal(kKey, changed, opened));
}

TEST(Gcm, BothCiphersAgree) {
  const std::unique_ptr<Gcm> portable = make_portable_gcm();
  const std::unique_ptr<Gcm> wide = make_wide_gcm();
  if (!wide) GTEST_SKIP() << "this processor has only the one";
  const Bytes label = counting(13);
  for (std::size_t size = 0; size < 400'000; size += 1 + size / 64) {
    const Bytes plaintext = counting(size);
    // One takes the text whole, and the other in pieces.
    const auto transform = [&](Gcm& gcm, Gcm::Direction direction, ByteView in) {
      Bytes out(size);
      const std::size_t piece = &gcm == portable.get() ? size : 1 + size % wire::kMaxPayload;
      gcm.begin(direction, kKey, label);
      for (std::size_t at = 0; at < size; at += piece) {
        gcm.transform(in.subspan(at, std::min(piece, size - at)), &out[at]);
      }
      return out;
    };
    const Bytes text = transform(*portable, Gcm::Direction::kEncrypt, plaintext);
    Gcm::Tag tag = portable->end_encrypting();
    ASSERT_EQ(transform(*wide, Gcm::Direction::kEncrypt, plaintext), text) << size;
    ASSERT_EQ(wide->end_encrypting(), tag) << size;
    for (Gcm* gcm : {portable.get(), wide.get()}) {
      ASSERT_EQ(transform(*gcm, Gcm::Direction::kDecrypt, text), plaintext);
      ASSERT_TRUE(gcm->end_decrypting(tag));
    }
    tag[size % tag.size()] ^= 1;
    for (Gcm* gcm : {portable.get(), wide.get()}) {
      transform(*gcm, Gcm::Direction::kDecrypt, text);
      ASSERT_FALSE(gcm->end_decrypting(tag));
    }
  }
}

TEST(Seal, HidesThePlaintext) {
  const Bytes zeros(32);
  EXPECT_TRUE(std::ranges::search(seal(kKey, kName, Bytes(1000))->payload(0), zeros).empty());
}

}  // namespace
}  // namespace kvod::media
