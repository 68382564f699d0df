// A place that a viewer chose, and that was acknowledged, counts for the household.
#include "client/box/store_clock.h"
#include "client/box/test_saves.h"

namespace kvod::box::test {
namespace {

class ChosenPlace : public Saves {
 protected:
  FrameIndex resumes_at(std::uint8_t number) {
    const Home& home = switch_on(screen(number), std::nullopt);
    return home.frames.empty() ? -1 : home.frames.front().second;
  }
  Home& admit(const Options& its, std::optional<FrameIndex> frame) {
    Home& home = watch(its, frame);
    for (const Time until = now + 5s; home.box.state() == State::kOpening && now < until;) {
      run(100us);
    }
    EXPECT_EQ(home.box.state(), State::kStarting);
    return home;
  }
};

TEST_F(ChosenPlace, OutlastsAnotherScreensQuitBeforeItsFirstPicture) {
  Home& first = admit(screen(0), 1000);
  first.box.pause(now);
  first.box.bookmark(now);
  quit(first);
  ASSERT_TRUE(first.frames.empty());
  run(3s);
  const FrameIndex chosen = quit(switch_on(screen(1), 5000));
  EXPECT_EQ(resumes_at(0), chosen);
}

TEST_F(ChosenPlace, OutlastsAnotherScreensQuitJustAfterItsReboot) {
  switch_on(screen(0), 1000).stopped = true;
  run(5s);
  admit(screen(0), std::nullopt).box.close(now);
  run(3s);
  const FrameIndex chosen = quit(switch_on(screen(1), 5000));
  EXPECT_EQ(resumes_at(0), chosen);
}

TEST_F(ChosenPlace, CountsThoughTheFirstPictureWasLate) {
  quit(switch_on(screen(1), 1000));
  run(3s);
  Home& late = admit(screen(0), std::nullopt);
  late.stopped = true;
  run(12s);
  late.stopped = false;
  run(20s);
  const FrameIndex left_at = quit(late);
  ASSERT_GT(left_at, 1300);
  EXPECT_EQ(resumes_at(1), left_at);
}

TEST_F(ChosenPlace, CountsThoughItWasStillWaitingWhenItsBoxWasDisplaced) {
  quit(switch_on(screen(1), 100));
  Home& home = switch_on(screen(0), 1000, 3s);
  cut_line(home);
  run(200ms);
  home.box.pause(now);
  run(10ms);
  const FrameIndex chosen = home.saves.back();
  ASSERT_GT(chosen, 1000);
  ASSERT_LT(home.saves_acknowledged, home.saves.size());
  cut_line(home, false);
  home.box.close(now, CloseReason::kDisplaced);
  run(3s);
  EXPECT_EQ(home.saves_acknowledged, home.saves.size());
  EXPECT_EQ(resumes_at(1), chosen);
}

TEST_F(ChosenPlace, OutlastsAScreenThatWasPausedBeforeTheStoresClockWentBack) {
  StoreClock clock(now, 7'200'000, {});
  const Time paused_at = now;
  clock.pin(paused_at);
  clock.correct(now + 100s, now + 100s, 7'200'000 + 99'000);
  EXPECT_EQ(clock.date_of_act(paused_at), 7'200'000) << "drift moves no date that was stored";
  clock.correct(now + 200s, now + 200s, 3'600'000 + 200'000);
  EXPECT_EQ(clock.date_of_act(paused_at), 3'600'000);
}

}  // namespace
}  // namespace kvod::box::test
