// What a player's delays and breaks do to its place and its bill.
#include <gtest/gtest.h>

#include "client/box/test_household.h"
#include "client/gateway/test_players.h"
#include "client/gateway/web/transit.h"

namespace kvod::gateway::test {
namespace {

TEST(Transit, TellsHowLongEachMessageOfABatchWasHeldUp) {
  web::Transit transit;
  const Time start(1h);
  EXPECT_EQ(transit.delay_of(start, 5s), 0s);
  EXPECT_EQ(transit.delay_of(start + 60s, 65s), 0s);
  EXPECT_EQ(transit.delay_of(start + 70s, 66s), 9s);
  EXPECT_EQ(transit.delay_of(start + 70s, 71s), 4s);
  EXPECT_EQ(transit.delay_of(start + 71s, 76s), 0s);
}

TEST(Transit, GetsOverAPagesClockThatStoodStillOrLeapt) {
  web::Transit transit;
  const Time start(1h);
  transit.delay_of(start, 0s);
  transit.delay_of(start + 15s, 1s);
  EXPECT_EQ(transit.delay_of(start + 19s, 5s), 0s);
  EXPECT_EQ(transit.delay_of(start + 20s, 500s), 0s);
  EXPECT_EQ(transit.delay_of(start + 21s, 501s), 0s);
}

class LateKey : public box::test::Household {
 protected:
  // Where a box resumes that quit at frame 20,000, `lead` before the page's key arrived.
  FrameIndex resume_after(settop::Press key, Duration delay, Duration lead = 1s) {
    box::Options its = options(0);
    its.token = token(auth::Terms{0, 2});
    PushedPlayer& page = page_.emplace(*this, its, Sabotage::kNone, true);
    const auto play = [&](Duration length) {
      for (const Time until = now + length; now < until; run(40ms)) page.advance(40ms, true);
    };
    page.mode = Device::Mode::kPlaying;
    page.switch_on();
    play(3s);
    switch_on(1, auth::Terms{1, 2}, 20'000, 1s).box.close(now);
    play(lead);
    page.key_delay = delay;
    page.press(key);
    play(25s);
    return switch_on(2, auth::Terms{1, 2}, std::nullopt).frames.at(0).second;
  }

 private:
  std::optional<PushedPlayer> page_;
};

TEST_F(LateKey, ThatPausesUndoesNothing) { EXPECT_GE(resume_after({Button::kPause}, 4s), 20'000); }
TEST_F(LateKey, ThatPlaysLetsWhatIsThenWatchedCount) {
  EXPECT_THAT(resume_after({Button::kPlay}, 12s, 13s),
              testing::AllOf(testing::Gt(700), testing::Lt(1100)));
}
TEST_F(LateKey, ThatPlaysUndoesNothing) { EXPECT_GE(resume_after({Button::kPlay}, 12s), 20'000); }
TEST_F(LateKey, ThatJumpsUndoesNothing) {
  EXPECT_GE(resume_after({Button::kJump, 5000}, 12s), 20'000);
}
TEST_F(LateKey, CountsIfItWasOnlyALittleLate) {
  EXPECT_LT(resume_after({Button::kPause}, 1s), 500);
}

class ShortSleep : public box::test::Household {
 protected:
  // Where a box resumes that quit at frame 20,000, before or during a player's sleep of 6 s.
  FrameIndex resume_after_sleep(bool box_plays_meanwhile) {
    box::Options its = options(0);
    its.token = token(auth::Terms{0, 2});
    HlsPlayer& player = player_.emplace(*this, its, Sabotage::kNone, HlsPlayer::Says::kPlace);
    const auto play = [&](Duration length) {
      for (const Time until = now + length; now < until; run(40ms)) player.advance(40ms, true);
    };
    const auto use_box = [&] { switch_on(1, auth::Terms{1, 2}, 20'000, 3s).box.close(now); };
    if (!box_plays_meanwhile) use_box();
    run(1s);
    player.mode = Device::Mode::kPlaying;
    player.switch_on();
    play(3s);
    player.press({Button::kJump, 100});
    play(5s);
    const Time wakes = now + 6s;
    if (box_plays_meanwhile) use_box();
    run(wakes - now);
    play(25s);
    return switch_on(2, auth::Terms{1, 2}, std::nullopt).frames.at(0).second;
  }

 private:
  std::optional<HlsPlayer> player_;
};

TEST_F(ShortSleep, UndoesNothingThatAnotherScreenDidMeanwhile) {
  EXPECT_GE(resume_after_sleep(true), 20'000);
}
TEST_F(ShortSleep, LetsWhatIsThenWatchedCountOtherwise) {
  EXPECT_THAT(resume_after_sleep(false), testing::AllOf(testing::Gt(500), testing::Lt(1200)));
}

using HlsBill = box::test::Household;

TEST_F(HlsBill, HasOnlyWhatThePlayerTookThoughItPausedAndChangedGateway) {
  box::Options its = options(0);
  its.token = token(auth::Terms{.is_gateways = true});
  HlsPlayer player(*this, its, Sabotage::kNone, HlsPlayer::Says::kCmcd);
  const auto go_on = [&](Device::Mode mode, Duration length) {
    player.mode = mode;
    for (const Time until = now + length; now < until; run(40ms)) player.advance(40ms, true);
  };
  player.switch_on();
  for (int round = 0; round < 3; ++round) {
    go_on(Device::Mode::kPlaying, 10s);
    go_on(Device::Mode::kPaused, 1min);
    if (round == 1) player.lose_gateway();
  }
  ASSERT_EQ(records().size(), 1);
  EXPECT_NEAR(to_seconds(records()[0].sent()), player.taken(), 0.1);
}

}  // namespace
}  // namespace kvod::gateway::test
