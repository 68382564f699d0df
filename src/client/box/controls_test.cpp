// Every control takes effect, from the picture on the screen, and the picture goes on until then.
#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

using access::test::kFilm;

class Pressing : public Field {
 protected:
  void regroup_film(int frames_per_block) {
    Title film = *directory.find(kFilm);
    film.timeline.frames_per_block = frames_per_block;
    directory.put(film);
  }
  Home& watching(FrameIndex frame, Seconds buffer = 8) {
    Options its = options();
    its.buffer = buffer;
    Home& home = watch(its, frame);
    run(3s);
    return home;
  }
  static bool loses_all_but_beacons(Address /*peer*/, ByteView datagram) {
    return wire::kind_of(datagram) != wire::Kind::kBeacon;
  }
};

TEST_F(Pressing, ASkipThatWaitsOutlastsTheEndOfTheFilm) {
  for (const bool scans : {false, true}) {
    Home& home = watching(kTimeline.extent.end - (scans ? 500 : 100));
    if (scans) home.box.scan(now, 32);
    run(200ms);
    home.line_loss = loses_all_but_beacons;
    home.box.skip(now, -120);
    run(1500ms);
    EXPECT_EQ(home.box.state(), scans ? State::kScanning : State::kPlaying);
    home.line_loss = {};
    run(3s);
    EXPECT_FALSE(home.ending);
    EXPECT_LT(home.frames.back().second, kTimeline.extent.end - 2500);
  }
}

TEST_F(Pressing, TheFilmEndsWhenWhatWaitedThereIsCalledOff) {
  Home& home = watching(kTimeline.extent.end - 100);
  home.line_loss = loses_all_but_beacons;
  home.box.scan(now, -8);
  run(1500ms);
  home.box.play(now);
  EXPECT_EQ(home.ending, CloseReason::kEnd);
}

TEST_F(Pressing, AScanThatPlayHasEndedRunsOnToNeitherEnd) {
  for (const int speed : {-32, 32}) {
    Home& home = watching(speed < 0 ? 3600 : kTimeline.extent.end - 3600);
    home.box.scan(now, speed);
    run(600ms);
    home.line_loss = loses_all;
    run(1500ms);
    home.box.play(now);
    const FrameIndex seen = home.frames.back().second;
    run(5s);
    home.box.pause(now);
    EXPECT_FALSE(home.ending);
    EXPECT_EQ(home.saves.back(), seen);
  }
}

TEST_F(Pressing, ARewindThatReachesTheStartUnseenDoesNotSaveIt) {
  Home& home = watching(3600);
  home.box.scan(now, -32);
  run(600ms);
  home.line_loss = loses_all;
  run(7s);
  home.box.pause(now);
  EXPECT_EQ(home.saves.back(), home.frames.back().second);
}

TEST_F(Pressing, PlayGoesOnFromTheLastPictureOfAScanThatRanOutInAnOutage) {
  for (const int speed : {-32, 32}) {
    Home& home = watching(speed < 0 ? 3600 : kTimeline.extent.end - 3600);
    home.box.scan(now, speed);
    run(600ms);
    home.line_loss = loses_all;
    run(7s);
    const FrameIndex last_picture = home.frames.back().second;
    home.box.play(now);
    home.line_loss = {};
    run(5s);
    EXPECT_EQ(home.box.state(), State::kPlaying);
    EXPECT_EQ(home.effects.back().frame, last_picture);
  }
}

TEST_F(Pressing, AFilmIsNotFinishedByAScanWhoseLastPicturesDidNotCome) {
  Home& home = watching(kTimeline.extent.end - 1500);
  home.box.scan(now, 32);
  run(600ms);
  home.line_loss = loses_all;
  run(5s);
  EXPECT_FALSE(home.ending);
  EXPECT_GT(home.lost_frames, 0);
  home.box.close(now);
  EXPECT_EQ(home.saves.back(), home.frames.back().second);
}

TEST_F(Pressing, ARewindThatRunsOutInAnOutageEndsIfThatIsShortAndIsInterruptedIfNot) {
  for (const Duration outage : {6s, 20s}) {
    Home& home = watching(3600);
    home.box.scan(now, -32);
    run(600ms);
    home.line_loss = loses_all;
    run(outage);
    const FrameIndex last_picture = home.frames.back().second;
    home.line_loss = {};
    run(5s);
    EXPECT_EQ(home.box.state(), State::kPlaying);
    EXPECT_EQ(home.interruptions, outage < 10s ? 0 : 1);
    EXPECT_EQ(home.effects.back().frame, outage < 10s ? 0 : last_picture);
  }
}

TEST_F(Pressing, AnOpeningWithNoFilmSaysOnceWithinTwoSecondsThatItWaits) {
  Home& served = watch(options(), 500);
  Home& home = watch(options(), 500);
  home.line_loss = [](Address, ByteView datagram) { return is_film(datagram); };
  for (const Duration time : {2s, 15s}) {
    run(time);
    EXPECT_EQ(home.waits, std::vector<FrameIndex>{500});
  }
  EXPECT_TRUE(served.waits.empty());
}

TEST_F(Pressing, AJumpThatOutlastsTheFilmSaysThatItWaits) {
  Home& home = watching(3600);
  home.box.jump(now, directory.find("film")->timeline.extent.end - 50);
  run(1s);
  home.line_loss = loses_all;
  home.box.jump(now, 100);
  run(2s);
  run(home.frames.back().first + 2s - now);
  EXPECT_EQ(home.waits, std::vector<FrameIndex>{100});
}

TEST_F(Pressing, EachPlayThatWaitsAfterAPauseSaysSoButThePauseDoesNot) {
  Home& home = watching(3000);
  for (const std::size_t waits : {0U, 1U}) {
    home.box.pause(now);
    home.line_loss = loses_all;
    run(3s);
    EXPECT_EQ(home.waits.size(), waits);
    home.box.play(now);
    run(2s);
    EXPECT_EQ(home.waits.size(), waits + 1);
  }
}

TEST_F(Pressing, AScanStartsFromTheSkipBeforeIt) {
  Home& home = watching(3000);
  home.box.skip(now, -60);
  home.box.scan(now, 2);
  run(1s);
  ASSERT_EQ(home.effects.back().kind, CommandKind::kScan);
  EXPECT_NEAR(home.effects.back().frame, 3075 - 1500, 12);
}

TEST_F(Pressing, CallingOffAScanLeavesTheSkipBeforeIt) {
  Home& home = watching(3000);
  home.box.jump(now, 500);
  home.box.scan(now, 2);
  home.box.play(now);
  run(1s);
  EXPECT_EQ(home.effects.back().frame, 500);
  EXPECT_EQ(home.box.state(), State::kPlaying);
}

TEST_F(Pressing, TappingSkipKeepsThePictureGoing) {
  regroup_film(25);
  block_bytes = 12'000;  // nearly all of its stream
  for (const Duration every : {100ms, 130ms, 160ms, 200ms, 250ms}) {
    Home& home = watching(0, 44);
    FrameIndex target = 41 * 25 - 3;
    home.box.jump(now, target);
    for (int tap = 0; tap < 40; ++tap) {
      run(every);
      home.box.jump(now, target += 250);
    }
    run(2s);
    EXPECT_TRUE(home.unharmed()) << to_seconds(every);
    EXPECT_EQ(home.effects.back().frame, target);
    home.box.close(now);
  }
}

class LongGroups : public Pressing, public testing::WithParamInterface<std::tuple<int, Seconds>> {};

TEST_P(LongGroups, AScanShowsEveryPictureInABoxOfAnySize) {
  const auto [frames_per_block, buffer] = GetParam();
  regroup_film(frames_per_block);
  picture_bytes = 2500;  // within what ingest allows
  for (int turn = 0; turn < 4; ++turn) {
    Home& home = watching(10'000 * turn, buffer);
    run(turn * 270ms);
    if (turn % 2 == 0) home.box.pause(now);
    run(1s);
    home.box.scan(now, 16);
    run(1s);
    home.frames.clear();
    run(12s);
    EXPECT_EQ(home.frames.size(), 50) << turn;
    home.box.play(now);
    run(3s);
    EXPECT_EQ(home.box.state(), State::kPlaying);
    EXPECT_EQ(home.lost_frames, 0);
    EXPECT_LE(home.box.counters().buffer_peak, buffer);
    home.box.close(now);
  }
}

INSTANTIATE_TEST_SUITE_P(Films, LongGroups,
                         testing::Combine(testing::Values(25, 50), testing::Values(4.0, 44.0)));

}  // namespace
}  // namespace kvod::box::test
