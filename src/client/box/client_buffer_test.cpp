#include "client/box/client_buffer.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/core/random.h"

namespace kvod::box {
namespace {

constexpr Timeline kFilm{.extent = {.end = 12'000}};
constexpr Seconds kTenBlocks = 4.9;

Piece block(BlockIndex index) { return {wire::Track::kPlay, index}; }

void fill(ClientBuffer& buffer, BlockIndex from, BlockIndex until, const Outlook& outlook) {
  for (BlockIndex index = from; index < until; ++index) {
    if (ClientBuffer::Slot* slot = buffer.reserve(block(index), outlook)) slot->whole = true;
  }
}

TEST(ClientBuffer, FilmBehindStaysUntilFilmAheadNeedsItsRoom) {
  ClientBuffer buffer(kFilm, kTenBlocks);
  fill(buffer, 0, 10, {0});
  fill(buffer, 10, 13, {8});
  EXPECT_EQ(buffer.whole(block(2)), nullptr);
  EXPECT_EQ(buffer.runs_from(3).first.until, 13);
}

TEST(ClientBuffer, TakesItsFirstBlocksInAnyOrder) {
  std::array order{0, 1, 2, 3};
  do {
    ClientBuffer buffer(kFilm, kTenBlocks);
    for (int starts = 0; starts < 2; ++starts) {
      for (const BlockIndex index : order) fill(buffer, index, index + 1, {0});
      EXPECT_EQ(buffer.runs_from(0).first.until, 4);
      buffer.clear();
    }
  } while (std::ranges::next_permutation(order).found);
}

TEST(ClientBuffer, RefusesFilmOutOfItsReach) {
  ClientBuffer buffer(kFilm, kTenBlocks);
  EXPECT_EQ(buffer.reserve(block(19), {20}), nullptr);
  EXPECT_EQ(buffer.reserve(block(122), {20}), nullptr);
  EXPECT_NE(buffer.reserve(block(121), {20}), nullptr);
  EXPECT_NE(buffer.reserve(block(29), {20}), nullptr);
}

TEST(ClientBuffer, PrefetchedFilmOutlastsFilmBehindAndYieldsToTheWindow) {
  ClientBuffer buffer(kFilm, kTenBlocks);
  fill(buffer, 10, 20, {10});
  fill(buffer, 40, 46, {16});
  EXPECT_EQ(buffer.whole(block(15)), nullptr);
  EXPECT_EQ(buffer.runs_from(16).second.length(), 6);
  fill(buffer, 20, 22, {16});
  EXPECT_EQ(buffer.runs_from(16).first.until, 22);
  EXPECT_EQ(buffer.runs_from(16).second.from, 42);
}

TEST(ClientBuffer, AGrantedJumpLeavesThePictureEnoughToGoOn) {
  ClientBuffer buffer(kFilm, kTenBlocks);
  fill(buffer, 0, 10, {0});
  fill(buffer, 500, 510, {0, 500, true});
  EXPECT_EQ(buffer.runs_from(0).first.until, 3);
  EXPECT_EQ(buffer.runs_from(500).first.until, 507);
}

TEST(ClientBuffer, ReportsTheRunBeyondAHole) {
  ClientBuffer buffer(kFilm, kTenBlocks);
  fill(buffer, 4, 6, {4});
  fill(buffer, 8, 11, {4});
  fill(buffer, 12, 13, {4});
  const auto [in_hand, kept] = buffer.runs_from(4);
  EXPECT_EQ(in_hand.until, 6);
  EXPECT_EQ(kept.from, 8);
  EXPECT_EQ(kept.until, 11);
}

TEST(ClientBuffer, GoingBackKeepsTheFarEndOfTheFilmAhead) {
  ClientBuffer buffer(kFilm, 9.7);
  fill(buffer, 100, 120, {100});
  buffer.keep_ahead_of(70);
  for (BlockIndex picture = 70; picture < 100; ++picture) {
    const ClientBuffer::Run kept = buffer.runs_from(picture).second;
    EXPECT_EQ(kept.from, 108);
    EXPECT_EQ(kept.until, 120);
    fill(buffer, picture, picture + 6, {picture});
  }
  fill(buffer, 100, 108, {100});
  EXPECT_EQ(buffer.runs_from(100).first.until, 120);
}

RC_GTEST_PROP(ClientBuffer, KeepsItsBudgetAndThePicturesBlock, (std::uint64_t seed)) {
  Random random(seed);
  const Seconds budget = random.between(4, 44);
  ClientBuffer buffer(kFilm, budget);
  const auto any_block = [&] { return static_cast<BlockIndex>(random.below(200)); };
  for (int round = 0; round < 20; ++round) {
    const Outlook outlook{any_block(), any_block(), random.chance(0.5)};
    fill(buffer, outlook.playhead, outlook.playhead + 1, outlook);
    for (int arrival = 0; arrival < 200; ++arrival) {
      const BlockIndex index = any_block();
      fill(buffer, index, index + 1, outlook);
    }
    RC_ASSERT(buffer.whole(block(outlook.playhead)) != nullptr);
  }
  int held = 0;
  for (BlockIndex index = 0; index < 200; ++index) held += buffer.reserved(block(index)) ? 1 : 0;
  RC_ASSERT(held * kFilm.block_length() <= buffer.peak());
  RC_ASSERT(buffer.peak() <= budget);
}

}  // namespace
}  // namespace kvod::box
