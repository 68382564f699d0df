#include "service/sharing/access/film.h"

#include <gtest/gtest.h>

#include "base/core/random.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

class Holds : public testing::Test {
 protected:
  Phase passing(BlockIndex block) const {
    return Phase::passing(film.timeline.start_of(block), now);
  }

  Time now{1h};
  Film film{.id = TitleId{1}, .timeline = {.extent = {.end = 25 * 900}}, .rate = kOneStream};
};

TEST_F(Holds, OfACrowdThatLandsAtOnePlaceAreOne) {
  for (int viewer = 0; viewer < 1000; ++viewer, now += 1ms) {
    film.hold_in_case(BlockRange{100, 200}, Phase::already(), passing(96));
  }
  EXPECT_EQ(film.holds.size(), 1);
  EXPECT_EQ(film.held(now), BlockSet({100, 200}));
}

TEST_F(Holds, ThatALaterStartSharesDoNotBringBackWhatHasLeftTheBuffer) {
  film.hold_in_case(BlockRange{100, 200}, Phase::already(), passing(100));
  now += 10s;
  const BlockSet left = film.held(now);
  ASSERT_GT(left.hull().from, 110);
  film.hold_in_case(BlockRange{150, 200}, Phase::already(), passing(90));
  EXPECT_EQ(film.held(now), left);
  now += 45s;
  EXPECT_TRUE(film.held(now).contains(190)) << "the later start has yet to read it";
}

// The model has a hold of its own for each run of each start.
TEST_F(Holds, KeepJustWhatSeparateOnesWouldThroughStartsAndEvictions) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    Random random(seed, 0);
    const auto draw = [&](BlockIndex least, BlockIndex span) {
      return least + static_cast<BlockIndex>(random.below(span));
    };
    film.holds.clear();
    Film model{.timeline = film.timeline};
    const std::array sources{Phase::already(), passing(120), passing(150)};
    for (int step = 0; step < 300; ++step, now += 100ms) {
      const BlockIndex from = draw(100, 100);
      const BlockRange run{from, draw(from + 1, 60)};
      if (random.below(10) == 0) {
        film.forget(BlockRange{from, from + 1});
        model.forget(BlockRange{from, from + 1});
      } else {
        const Phase source = sources.at(random.below(sources.size()));
        const Phase leaves = passing(from - draw(0, 20));
        film.hold_in_case(run, source, leaves);
        model.holds.push_back(Hold::in_case(run, source, leaves));
      }
      for (const Duration later : {0s, 3s, 20s}) {
        ASSERT_EQ(film.held(now + later), model.held(now + later)) << seed << ", " << step;
      }
    }
    EXPECT_LT(film.holds.size(), model.holds.size());
  }
}

}  // namespace
}  // namespace kvod::sharing
