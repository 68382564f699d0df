#include <gtest/gtest-spi.h>

#include "client/gateway/hls/test_viewing.h"

namespace kvod::gateway::hls::viewing_test {
namespace {

TEST_F(HlsViewing, APlayerThatStopsAskingIsPausedAndItsBufferIsNotTakenForSeen) {
  EXPECT_EQ(fetch(0, 100), Outcome::kOk);
  run(20s);
  EXPECT_TRUE(paused);
  EXPECT_EQ(place, 18);
  EXPECT_EQ(fetch(100, 130), Outcome::kOk);
  EXPECT_EQ(jumps, 0);
  EXPECT_LT(place, 53);
}

TEST_F(HlsViewing, APlayerWithNoReportsIsSavedOnlyAtWhatNoLongerFitsInItsBuffer) {
  stored = 1000;
  get({});
  EXPECT_EQ(fetch(100, 140), Outcome::kOk);  // it may have been paused all along
  viewing.hung_up(now);
  run(8s);
  EXPECT_EQ(place, 100);
  player = "libmpv";
  EXPECT_EQ(fetch(140, 240), Outcome::kOk);
  EXPECT_EQ(place, 100);
  player = "VLC/3.0.24 LibVLC/3.0.24";
  EXPECT_EQ(fetch(240, 241), Outcome::kOk);
  EXPECT_EQ(place, 241 - 35);
}

TEST_F(HlsViewing, APlayerWithNoReportsThatSeeksIntoWhatItHoldsIsNotSavedAtTheEndOfThat) {
  EXPECT_EQ(fetch(0, 1), Outcome::kOk);
  EXPECT_EQ(fetch(100, 140), Outcome::kOk);
  EXPECT_EQ(fetch(300, 303), Outcome::kOk);
  EXPECT_EQ(place, 300);
  EXPECT_EQ(fetch(140, 143), Outcome::kOk);
  EXPECT_EQ(place, 100);
}

TEST_F(HlsViewing, APlayerThatHangsUpOrReportsItsBufferIsSavedWhereItWas) {
  player = "Lavf/59.27.100";
  EXPECT_EQ(fetch(0, 100), Outcome::kOk);
  viewing.hung_up(now);
  run(8s);
  EXPECT_EQ(place, 94);
  get({Resource::Kind::kSegment, 0, 100}, 20);
  run(20s);
  EXPECT_EQ(place, 80);
}

TEST_F(HlsViewing, APlayerThatIgnoresTheSavedPlaceHasNotChosenAnother) {
  stored = 1000;
  get({});
  EXPECT_EQ(fetch(0, 10), Outcome::kOk);
  EXPECT_FALSE(chosen);
}

TEST_F(HlsViewing, AViewingBeginsAgainWithTheStoreDownAndClaimsNoPlaceThatIsOnlyBuffered) {
  store_down = true;
  patience = 5s;
  EXPECT_EQ(fetch(200, 203), Outcome::kOk);
  EXPECT_LT(place, 125);
  EXPECT_FALSE(chosen);
}

TEST_F(HlsViewing, APlayerThatIgnoresTheStartInItsUrlHasNotChosenTheFilmsStart) {
  start = 100;
  get({});
  EXPECT_EQ(fetch(0, 50), Outcome::kOk);
  EXPECT_FALSE(chosen);
}

TEST_F(HlsViewing, ASeekBackIntoWhatThePlayerHoldsIsSavedThere) {
  report(0, 34, 2, 0);
  report(90, 94, 90);
  report(34, 38, 2);
  EXPECT_NEAR(place, 3, 2);
}

TEST_F(HlsViewing, APlayerHasFinishedOnceItHasStayedForAsLongAsWhatItHeld) {
  stored = 5600;
  report(560, 585, 560, 0);
  report(585, 600, 560);
  run(15s);
  EXPECT_FALSE(viewing.has_finished());
  EXPECT_NEAR(place, 574, 2);
  run(15s);
  EXPECT_TRUE(viewing.has_finished());
  EXPECT_EQ(place, 0);

  EXPECT_EQ(fetch(100, 103), Outcome::kOk);
  EXPECT_FALSE(viewing.has_finished());
  EXPECT_NEAR(place, 100, 1);
}

TEST_F(HlsViewing, APlayerThatLeavesWithTheEndInItsBufferHasNotFinished) {
  stored = 5600;
  report(560, 585, 560, 0);
  report(585, 600, 560);
  viewing.hung_up(now);
  run(1min);
  EXPECT_FALSE(viewing.has_finished());
}

TEST_F(HlsViewing, APlayerThatFetchedTheEndInAPauseHasNotFinished) {
  stored = 5800;
  get({});
  report(580, 600, 580, 0);
  run(1min);
  EXPECT_FALSE(viewing.has_finished());
  EXPECT_EQ(place, 580);
}

TEST_F(HlsViewing, AShortPauseDoesNotKeepAPlayerWithNoReportsFromFinishing) {
  stored = 5500;
  EXPECT_EQ(fetch(550, 580), Outcome::kOk);
  run(8s);
  EXPECT_EQ(fetch(580, 600), Outcome::kOk);
  run(3s);
  viewing.hung_up(now);
  run(1s);
  EXPECT_TRUE(viewing.has_finished());
}

TEST_F(HlsViewing, APlayerThatHeldLittleInItsPauseHasFinishedIfItEndsWithTheFilm) {
  stored = 4000;
  player = "libmpv";
  EXPECT_EQ(fetch(400, 580), Outcome::kOk);
  run(20s);
  EXPECT_EQ(fetch(580, 600), Outcome::kOk);
  run(3s);
  viewing.hung_up(now);
  run(1s);
  EXPECT_TRUE(viewing.has_finished());
}

// Its requests are those of a player that has played to the end.
TEST_F(HlsViewing, ExpectedToFailAPlayerWithNoReportsThatFetchedTheEndInAPauseHasNotFinished) {
  stored = 5400;
  EXPECT_EQ(fetch(540, 600), Outcome::kOk);
  run(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(viewing.has_finished()), "has_finished");
}

// Its requests are those of a player that has been paused from the start.
TEST_F(HlsViewing, ExpectedToFailAPlayerWithNoReportsThatPlaysIsSavedWithinSecondsOfItsPicture) {
  get({});
  EXPECT_EQ(fetch(0, 60), Outcome::kOk);
  viewing.hung_up(now);
  run(8s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(place, 50), "place");
}

TEST_F(HlsViewing, APlayerThatIsUnblockedIsNotSavedAtItsBuffersEnd) {
  get({});
  report(0, 40, 0, 0);
  tell({.kind = Kind::kClosed, .close_reason = box::CloseReason::kBlocked});
  now += 6s;
  has.clear();
  EXPECT_EQ(fetch(40, 43), Outcome::kOk);
  EXPECT_EQ(place, 0);
}

TEST_F(HlsViewing, APlayerWithNoReportsThatIsUnblockedIsNotSavedAtItsBuffersEndEither) {
  resumed_at = stored = 1000;
  get({});
  EXPECT_EQ(fetch(100, 140), Outcome::kOk);
  tell({.kind = Kind::kClosed, .close_reason = box::CloseReason::kBlocked});
  now += 6s;
  has.clear();
  EXPECT_EQ(fetch(140, 143), Outcome::kOk);
  EXPECT_EQ(place, 100);
}

TEST_F(HlsViewing, APlayerThatMayHaveSkippedWhileTheGatewayWasAwayIsSavedOnlyAfterAMinute) {
  player = "Lavf/59.27.100";
  resumed_at = 100;
  stored = 300;
  EXPECT_EQ(fetch(200, 260), Outcome::kOk);
  EXPECT_EQ(place, -1);
  EXPECT_EQ(fetch(260, 270), Outcome::kOk);
  EXPECT_EQ(place, 264);
}

TEST_F(HlsViewing, APlayerThatComesBackShortOfTheSavedPlaceHasNotChosenAnother) {
  stored = 2000;
  EXPECT_EQ(fetch(11, 15), Outcome::kOk);
  EXPECT_FALSE(chosen);
}

TEST_F(HlsViewing, APlayerThatNeverMovedTheSavedPlaceLeavesItAfterABreakToo) {
  resumed_at = stored = 2000;
  report(11, 20, 9);
  EXPECT_FALSE(chosen);
}

TEST_F(HlsViewing, ARewindAfterABreakIsSavedOnceThePlayerHasPlayed) {
  resumed_at = 1900;
  stored = 2000;
  player = "Lavf/59.27.100";
  EXPECT_EQ(fetch(40, 45), Outcome::kOk);
  EXPECT_FALSE(chosen);
  EXPECT_EQ(fetch(45, 50), Outcome::kOk);
  EXPECT_TRUE(chosen);
  EXPECT_EQ(place, 44);
}

TEST_F(HlsViewing, APlayerThatComesBackInAPauseSavesNothingUntilItPlays) {
  resumed_at = 100;
  stored = 2000;  // by another screen
  report(40, 50, 20, 0);
  EXPECT_EQ(place, -1);
  report(50, 55, 20);
  EXPECT_TRUE(chosen);
  EXPECT_NEAR(place, 23, 2);
}

TEST_F(HlsViewing, APlayerWithNoReportsThatComesBackSavesNothingUntilItHasSurelyPlayed) {
  resumed_at = 1000;
  stored = 200;  // by another screen
  EXPECT_EQ(fetch(200, 280), Outcome::kOk);
  EXPECT_EQ(place, -1);
  EXPECT_EQ(fetch(280, 290), Outcome::kOk);
  EXPECT_EQ(place, 290 - 82);
  EXPECT_TRUE(chosen);
}

TEST_F(HlsViewing, FillingABufferInAPauseIsNoLaterAct) {
  EXPECT_THAT(get({})->text, HasSubstr("folder~0/0.m3u8"));
  EXPECT_EQ(fetch(0, 100), Outcome::kOk);
  const Time paused_at = now;
  EXPECT_EQ(fetch(100, 178), Outcome::kOk);
  EXPECT_EQ(place, 96);
  EXPECT_LT(dated, paused_at);

  report(300, 305, 298, 0);
  const Time reported_at = now;
  for (SegmentIndex segment = 305; segment < 320; ++segment) {
    get({Resource::Kind::kSegment, 0, segment}, segment - 298 + segment % 2 * 0.1);
  }
  EXPECT_LT(dated, reported_at);
}

TEST_F(HlsViewing, APlayerThatComesBackFarBeyondAStalePlaceIsNotSavedAtItsBuffersEnd) {
  resumed_at = stored = 1000;
  EXPECT_EQ(fetch(190, 195), Outcome::kOk);  // its picture is at 110 s, and it holds 80 s
  EXPECT_NEAR(place, 112, 3);
  EXPECT_EQ(fetch(400, 403), Outcome::kOk);
  EXPECT_NEAR(place, 400, 1);
}

TEST_F(HlsViewing, ALongSeekAsTheFirstRequestAfterABreakIsSavedNoEarlierThanPlayWouldBe) {
  resumed_at = stored = 1000;
  EXPECT_EQ(fetch(400, 410), Outcome::kOk);
  EXPECT_EQ(place, 410 - 82);
}

TEST_F(HlsViewing, APlayerThatSaysWhereItIsIsSavedThere) {
  get({});
  EXPECT_EQ(fetch(0, 20), Outcome::kOk);
  viewing.is_at(now, 9);
  EXPECT_EQ(fetch(20, 40), Outcome::kOk);
  run(20s);
  EXPECT_EQ(place, 9);
}

TEST_F(HlsViewing, AReportThatWaitedForAFrozenGatewayIsNoLaterAct) {
  get({});
  report(0, 20, 0);
  const Time frozen_at = now;
  now += 15s;
  viewing.is_at(now, 21);
  viewing.left(now, 22);
  EXPECT_EQ(place, 22);
  EXPECT_LE(dated, frozen_at);
}

TEST_F(HlsViewing, LeavingAfterALongPauseIsNoLaterAct) {
  get({});
  EXPECT_EQ(fetch(0, 20), Outcome::kOk);
  run(2min);
  viewing.left(now, 9);
  EXPECT_EQ(place, 9);
  EXPECT_LT(dated, now - 100s);
}

// One request waits out the cut, and the next tells where the viewer paused in it.
TEST_F(HlsViewing, WhatAPlayerReportsAfterItsLineWasCutIsNoLaterAct) {
  get({});
  report(0, 20, 0);
  const Seconds picture = place;
  const Time cut_at = now;
  run(17s);
  report(20, 21, picture + 1, 0);
  report(21, 35, picture + 3, 0);
  EXPECT_EQ(place, picture + 3);
  EXPECT_LT(dated, cut_at + 4s);
  report(35, 45, picture + 3);
  EXPECT_GT(dated, now - 3s);
}

TEST_F(HlsViewing, WhatThePageSaysAfterItsLineWasCutIsNoLaterAct) {
  get({});
  EXPECT_EQ(fetch(0, 20), Outcome::kOk);
  viewing.is_at(now, 9);
  const Time cut_at = now;
  run(17s);
  for (const Seconds said : {10, 12, 12, 12, 12}) {
    viewing.is_at(now, said);
    run(2s);
  }
  EXPECT_EQ(place, 12);
  EXPECT_LT(dated, cut_at + 4s);
  viewing.is_at(now, 14);
  EXPECT_EQ(dated, now);
}

TEST_F(HlsViewing, APageThatComesBackInAPauseSavesNothingUntilItPlays) {
  resumed_at = 100;
  stored = 2000;  // by another screen
  EXPECT_EQ(fetch(40, 42), Outcome::kOk);
  for (const Seconds said : {20, 22, 22, 22, 22}) {
    viewing.is_at(now, said);
    run(2s);
  }
  EXPECT_EQ(place, -1);
  viewing.is_at(now, 24);
  EXPECT_EQ(place, 24);
  EXPECT_TRUE(chosen);
}

}  // namespace
}  // namespace kvod::gateway::hls::viewing_test
