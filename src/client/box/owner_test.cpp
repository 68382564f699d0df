// What a box does for an owner such as the gateway, whose player is far away and may outlast it.
#include "client/box/place_keeper.h"
#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

TEST_F(Field, ABoxThatWaitsAtTheEndKeepsItsSessionUntilItsOwnerClosesIt) {
  Options waiting = options();
  waiting.waits_at_end = waiting.owner_names_place = true;
  Home& home = watch(waiting, kTimeline.extent.end - 40);
  run(20s);
  ASSERT_EQ(home.box.state(), State::kPaused);
  EXPECT_EQ(home.frames.back().second, kTimeline.extent.last());

  home.frames.clear();
  home.box.jump(now, 120);
  run(2s);
  ASSERT_TRUE(home.unharmed());
  EXPECT_EQ(home.frames.front().second, 120);
  home.box.reached({.frame = 130, .finished = true});
  home.box.close(now, CloseReason::kEnd);
  run(1s);
  EXPECT_EQ(home.ending, CloseReason::kEnd);
  EXPECT_EQ(home.saves.back(), 0);
}

TEST_F(Field, AJumpThatWaitsAsTheFilmEndsTakesEffect) {
  Options waiting = options();
  waiting.waits_at_end = true;
  Home& home = watch(waiting, kTimeline.extent.end - 40);
  run(1s);
  home.line_loss = loses_film;
  home.box.jump(now, 120);
  run(1500ms);
  home.line_loss = nullptr;
  run(4s);
  EXPECT_EQ(home.box.state(), State::kPlaying);
  EXPECT_LT(home.frames.back().second, 300);
}

TEST_F(Field, ANamedPlaceThatLeapsIsSavedSoon) {
  Options named = options();
  named.owner_names_place = true;
  Home& home = watch(named, 1000);
  run(1s);
  home.box.reached({1010});
  run(1s);
  home.box.jump(now, 120);
  run(500ms);
  home.box.reached({120});
  run(2500ms);
  EXPECT_EQ(home.saves.back(), 120);
}

TEST(PlaceKeeper, ClosingAFinishedFilmKeepsTheDateOfItsFinish) {
  PlaceKeeper keeper(kTimeline, true, Opening::kChosen);
  keeper.name({.finished = true}, std::nullopt);
  keeper.advance(Time(1s));
  keeper.name({.finished = true}, Time(100s));
  EXPECT_EQ(keeper.choose({}, std::nullopt)->at, Time(1s));
}

}  // namespace
}  // namespace kvod::box::test
