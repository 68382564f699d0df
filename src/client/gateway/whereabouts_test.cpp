#include "client/gateway/whereabouts.h"

#include <gtest/gtest.h>

namespace kvod::gateway {
namespace {

TEST(Whereabouts, KeepsABidUntilItsLastRequestIsOver) {
  Whereabouts known;
  const Pass pass{.grant = "one"};
  Whereabouts::Bid for_pictures = known.bid_for(pass);
  Whereabouts::Bid for_sound = known.bid_for(pass);
  EXPECT_FALSE(known.has_bid_for({.grant = "another"}));
  for_pictures.reset();
  EXPECT_TRUE(known.has_bid_for(pass));
  for_sound.reset();
  EXPECT_FALSE(known.has_bid_for(pass));
}

TEST(Whereabouts, ForgetsOnlyTheViewingsThatNobodyAsksFor) {
  Whereabouts known;
  const Pass left{.grant = "left"};
  const Pass watched{.grant = "watched"};
  known.note(Time(), left, 1);
  for (int turn = 0; turn < 6; ++turn) {
    known.note(Time() + turn * Duration(Whereabouts::kRememberedFor) / 2, watched, 2);
  }
  EXPECT_EQ(known.last_holder(left), std::nullopt);
  EXPECT_EQ(known.last_holder(watched), 2);
}

}  // namespace
}  // namespace kvod::gateway
