// A box that was asleep or cut off, and whose viewer may have gone to another screen.
#include <ranges>

#include "client/box/test_saves.h"

namespace kvod::box::test {
namespace {

TEST_F(Saves, APauseThatWaitedOutACutLineUndoesNothing) {
  Home& first = switch_on(screen(0), 100);
  cut_line(first);
  first.box.pause(now);
  run(3s);
  const FrameIndex later = quit(switch_on(screen(1, 1), 2000));
  cut_line(first, false);
  run(5s);
  EXPECT_EQ(first.saves_acknowledged, first.saves.size());
  EXPECT_EQ(stored().frame, later);
}

class Laptop : public Saves {
 protected:
  Laptop() {
    Options its = screen(0);
    its.time_asleep = [this] { return laptop == nullptr ? Duration() : laptop->slept; };
    laptop = &switch_on(its, 100, 3s);
  }
  FrameIndex sleep_through_another_screens_evening() {
    const Time since = now;
    laptop->stopped = true;
    run(10s);
    const FrameIndex later = quit(switch_on(screen(1, 1), 5000));
    run(10s);
    laptop->slept += now - since;
    laptop->stopped = false;
    return later;
  }

  Home* laptop = nullptr;
};

TEST_F(Laptop, APauseThatWasNotSavedBeforeItSleptUndoesNothing) {
  cut_line(*laptop);
  laptop->box.pause(now);
  const FrameIndex later = sleep_through_another_screens_evening();
  cut_line(*laptop, false);
  run(3s);
  EXPECT_EQ(laptop->saves_acknowledged, laptop->saves.size());
  EXPECT_EQ(stored().frame, later);
  laptop->box.jump(laptop->clock(), 700);
  run(1s);
  EXPECT_EQ(stored().frame, 700);
}

TEST_F(Laptop, ItsRecordEndsWhenItWasClosed) {
  sleep_through_another_screens_evening();
  run(2s);
  laptop->box.close(laptop->clock());
  run(1s);
  const auto record = std::ranges::min(memory().reports() | std::views::values, {},
                                       [](const auto& one) { return one.name.began; });
  EXPECT_GT(record.date().time_since_epoch(), now.time_since_epoch() - 2s);
}

TEST_F(Laptop, PlayingOnAsItWakesUndoesNothingUntilItsViewerActs) {
  const FrameIndex later = sleep_through_another_screens_evening();
  run(25s);
  ASSERT_EQ(laptop->box.state(), State::kPlaying);
  EXPECT_EQ(stored().frame, later);
  laptop->box.pause(laptop->clock());
  run(1s);
  EXPECT_EQ(stored().frame, laptop->saves.back());
}

TEST_F(Saves, ABoxThatPlaysOnByItselfYieldsToWhatWasDoneMeanwhile) {
  Home& first = switch_on(screen(0), 100);
  cut_line(first);
  run(20s);
  const FrameIndex later = quit(switch_on(screen(1, 1), 5000));
  cut_line(first, false);
  run(25s);
  ASSERT_EQ(first.box.state(), State::kPlaying);
  EXPECT_EQ(stored().frame, later);
  first.box.pause(now);
  run(1s);
  EXPECT_EQ(stored().frame, first.saves.back());
}

TEST_F(Saves, AScanThatWaitedOutACutLineCountsOnlyForItsScreen) {
  Home& first = switch_on(screen(0), 100);
  cut_line(first);
  run(20s);
  first.box.scan(now, 32);
  run(3s);
  const FrameIndex later = quit(switch_on(screen(1, 1), 1000));
  cut_line(first, false);
  run(6s);
  ASSERT_GT(first.frames.back().second, 2000);
  first.box.close(now);
  run(1s);
  EXPECT_EQ(stored().frame, later);
}

TEST_F(Saves, ADistantPlayerThatPlaysOnByItselfYieldsToo) {
  Options its = screen(0);
  its.owner_names_place = true;
  Home& first = switch_on(its, 100);
  cut_line(first);
  run(20s);
  const FrameIndex later = quit(switch_on(screen(1, 1), 5000));
  cut_line(first, false);
  run(10s);
  ASSERT_EQ(first.box.state(), State::kPlaying);
  first.box.reached({first.frames.back().second});
  first.box.close(now);
  run(1s);
  EXPECT_EQ(stored().frame, later);
}

TEST_F(Saves, AFrameThatIsNamedLateDatesFromWhenItCouldBeShown) {
  Options its = screen(0);
  its.decoder = Decoder{};
  Home& first = switch_on(its, 100);
  first.stopped = true;
  run(10s);
  const FrameIndex later = quit(switch_on(screen(1, 1), 5000));
  first.stopped = false;
  first.box.showing(now, first.frames.back().second);
  first.box.close(now);
  run(1s);
  EXPECT_EQ(first.saves.size(), 1);
  EXPECT_EQ(stored().frame, later);
}

TEST_F(Saves, APressThatWaitedOutACutLineCountsOnlyForItsScreen) {
  for (const bool other_screen_acts : {true, false}) {
    Home& tv = switch_on(screen(0), 100);
    cut_line(tv);
    run(20s);
    tv.box.jump(now, 700);
    run(3s);
    const FrameIndex expected =
        other_screen_acts ? quit(switch_on(screen(1, 1), 5000)) : tv.saves.back();
    run(3s);
    cut_line(tv, false);
    run(5s);
    ASSERT_EQ(tv.effects.back().frame, 700);
    EXPECT_EQ(stored().frame, expected);
    EXPECT_EQ(stored(0).frame, 700);
    tv.box.close(now);
    run(1s);
  }
}

class Returning : public Saves {
 protected:
  Returning() : tv(switch_on(screen(0), 100)) {
    cut_line(tv);
    run(20s);
    others_place = quit(switch_on(screen(1, 1), 50));
    cut_line(tv, false);
    run(15s);
  }

  Home& tv;
  FrameIndex others_place = 0;
};

TEST_F(Returning, WhatABoxPlayedByItselfIsStoredForItsOwnScreen) {
  run(12s);
  const FrameIndex last = quit(tv);
  EXPECT_EQ(stored().frame, others_place);
  EXPECT_EQ(stored(1).frame, others_place);
  EXPECT_EQ(stored(0).frame, last);
}

TEST_F(Returning, AKeyThatChangesNothingShowsThatSomebodyWatches) {
  tv.box.play(now);
  const FrameIndex on_screen = tv.box.position(now);
  EXPECT_EQ(stored().frame, on_screen);
}

TEST_F(Returning, AFilmThatABoxFinishedByItselfIsStillUnfinishedElsewhere) {
  tv.box.close(now, CloseReason::kEnd);
  run(1s);
  EXPECT_EQ(stored(0).frame, 0);
  Home& phone = homes.back();
  phone.box.list_unfinished(now);
  tv.box.list_unfinished(now);
  run(1s);
  EXPECT_EQ(phone.lists.at(0).value().at(0).frame, others_place);
  EXPECT_TRUE(tv.lists.at(0).value().empty());
}

TEST_F(Returning, ABookmarkShowsThatSomebodyWatches) {
  tv.box.bookmark(now);
  run(11s);
  EXPECT_EQ(stored().frame, tv.saves.back());
}

TEST_F(Returning, NoLengthOfPlayCountsUntilAKeyIsPressed) {
  run(90s);
  EXPECT_EQ(stored().frame, others_place);
  EXPECT_EQ(stored(0).frame, tv.saves.back());
}

TEST_F(Saves, ABoxThatPlaysOnByItselfUndoesNothingThatIsDoneLater) {
  Home& first = switch_on(screen(0), 100);
  cut_line(first);
  run(20s);
  cut_line(first, false);
  run(5s);
  const FrameIndex later = quit(switch_on(screen(1, 1), 5000));
  run(11s);
  EXPECT_EQ(stored().frame, later);
}

TEST_F(Saves, ALateSeekThatEndsAFreezeCountsIfNoOtherScreenHasPlayed) {
  Home& first = switch_on(screen(0), 100);
  first.stopped = true;
  run(6s);
  first.stopped = false;
  first.box.set_keys({.late_by = 6s});
  first.box.jump(now, 5000);
  run(15s);
  EXPECT_GE(stored().frame, 5000);
}

TEST_F(Saves, TheLastPictureBeforeAFreezeCountsForTheHousehold) {
  Home& tv = switch_on(screen(0), 100, 5s);
  const FrameIndex seen = tv.frames.back().second;
  tv.stopped = true;
  run(5s);
  tv.stopped = false;
  run(12s);
  EXPECT_EQ(stored().frame, seen + 1);
}

TEST_F(Saves, AQuitAfterAFreezeCountsUnlessAnotherScreenHasPlayedSince) {
  for (const bool another_plays : {false, true}) {
    quit(switch_on(screen(1, 1), 3000));
    Home& tv = switch_on(screen(0), 100, 2s);
    tv.stopped = true;
    run(3s);
    tv.stopped = false;
    run(5s);
    const FrameIndex others = another_plays ? quit(switch_on(screen(1, 1), 5000)) : 0;
    run(15s);
    const FrameIndex left_at = quit(tv);
    EXPECT_EQ(stored(0).frame, left_at);
    EXPECT_EQ(stored(1).frame, another_plays ? others : left_at);
    EXPECT_EQ(stored().frame, another_plays ? others : left_at);
  }
}

TEST_F(Saves, ASessionThatCameBackByItselfCountsOnlyIfItsViewerEndsIt) {
  for (const bool viewer_leaves : {false, true}) {
    Home& tab = switch_on(screen(0), 100, 15s);
    tab.box.close(now, CloseReason::kSuspended);
    const FrameIndex cut_off_at = tab.saves.back();
    tab.box.open(now, "film", cut_off_at, Opening::kReconnect);
    run(15s);
    if (viewer_leaves) tab.box.viewer_leaves();
    tab.box.close(now, CloseReason::kSuspended);
    ASSERT_GT(tab.saves.back(), cut_off_at);
    EXPECT_EQ(stored().frame, viewer_leaves ? tab.saves.back() : cut_off_at);
  }
}

TEST_F(Saves, ADistantPlayersControlsAreNoKeys) {
  Options its = screen(0);
  its.owner_names_place = true;
  Home& gateway = switch_on(its, 100);
  gateway.box.reached({110});
  run(1s);
  gateway.box.left_alone();
  gateway.box.reached({150});
  gateway.box.pause(now);
  EXPECT_EQ(stored().frame, 110);
  gateway.box.key_pressed(now);
  EXPECT_EQ(stored().frame, 150);
}

TEST_F(Saves, ReconnectingMovesNoPlaceUntilTheViewerWatches) {
  const FrameIndex later = quit(switch_on(screen(1), 2000));
  Home& home = homes.emplace_back(*this, screen(0));
  home.box.open(now, "film", 100, Opening::kReconnect);
  run(1s);
  home.box.pause(now);
  run(3s);
  home.box.close(now);
  run(1s);
  EXPECT_EQ(stored().frame, later);
  home.box.open(now, "film", 100, Opening::kReconnect);
  run(3s);
  EXPECT_EQ(stored(0).frame, 150);
  EXPECT_EQ(stored().frame, later);
}

}  // namespace
}  // namespace kvod::box::test
