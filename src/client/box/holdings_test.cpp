#include "client/box/holdings.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/core/random.h"

namespace kvod::box {
namespace {

constexpr Timeline kFilm{.frames = 12'000};
constexpr Seconds kTenBlocks = 4.9;

Piece block(BlockIndex index) { return {wire::Track::kPlay, index}; }

void fill(Holdings& holdings, BlockIndex from, BlockIndex until, const Outlook& outlook) {
  for (BlockIndex index = from; index < until; ++index) {
    if (Holdings::Slot* slot = holdings.reserve(block(index), outlook)) slot->whole = true;
  }
}

TEST(Holdings, FilmBehindStaysUntilFilmAheadNeedsItsRoom) {
  Holdings holdings(kFilm, kTenBlocks);
  fill(holdings, 0, 10, {0});
  fill(holdings, 10, 13, {8});
  EXPECT_EQ(holdings.whole(block(2)), nullptr);
  EXPECT_EQ(holdings.runs_from(3).first.until, 13);
}

TEST(Holdings, RefusesFilmOutsideItsWindow) {
  Holdings holdings(kFilm, kTenBlocks);
  EXPECT_EQ(holdings.reserve(block(19), {20}), nullptr);
  EXPECT_EQ(holdings.reserve(block(30), {20}), nullptr);
  EXPECT_NE(holdings.reserve(block(29), {20}), nullptr);
}

TEST(Holdings, AGrantedJumpLeavesThePictureEnoughToGoOn) {
  Holdings holdings(kFilm, kTenBlocks);
  fill(holdings, 0, 10, {0});
  fill(holdings, 500, 510, {0, 500, true});
  EXPECT_EQ(holdings.runs_from(0).first.until, 3);
  EXPECT_EQ(holdings.runs_from(500).first.until, 507);
}

TEST(Holdings, ReportsTheRunBeyondAHole) {
  Holdings holdings(kFilm, kTenBlocks);
  fill(holdings, 4, 6, {4});
  fill(holdings, 8, 11, {4});
  fill(holdings, 12, 13, {4});
  const auto [in_hand, kept] = holdings.runs_from(4);
  EXPECT_EQ(in_hand.until, 6);
  EXPECT_EQ(kept.from, 8);
  EXPECT_EQ(kept.until, 11);
}

TEST(Holdings, GoingBackKeepsTheFarEndOfTheFilmAhead) {
  Holdings holdings(kFilm, 9.7);
  fill(holdings, 100, 120, {100});
  holdings.keep_ahead_of(70);
  for (BlockIndex picture = 70; picture < 100; ++picture) {
    const Holdings::Run kept = holdings.runs_from(picture).second;
    EXPECT_EQ(kept.from, 108);
    EXPECT_EQ(kept.until, 120);
    fill(holdings, picture, picture + 6, {picture});
  }
  fill(holdings, 100, 108, {100});
  EXPECT_EQ(holdings.runs_from(100).first.until, 120);
}

RC_GTEST_PROP(Holdings, KeepsItsBudgetAndThePicturesBlock, (std::uint64_t seed)) {
  Random random(seed);
  const Seconds budget = random.between(4, 44);
  Holdings holdings(kFilm, budget);
  const auto any_block = [&] { return static_cast<BlockIndex>(random.below(200)); };
  for (int round = 0; round < 20; ++round) {
    const Outlook outlook{any_block(), any_block(), random.chance(0.5)};
    fill(holdings, outlook.picture, outlook.picture + 1, outlook);
    for (int arrival = 0; arrival < 200; ++arrival) {
      const BlockIndex index = any_block();
      fill(holdings, index, index + 1, outlook);
    }
    RC_ASSERT(holdings.whole(block(outlook.picture)) != nullptr);
  }
  int held = 0;
  for (BlockIndex index = 0; index < 200; ++index) held += holdings.reserved(block(index)) ? 1 : 0;
  RC_ASSERT(held * kFilm.block_length() <= holdings.peak());
  RC_ASSERT(holdings.peak() <= budget);
}

}  // namespace
}  // namespace kvod::box
