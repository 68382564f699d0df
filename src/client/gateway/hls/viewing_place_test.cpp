#include <gtest/gtest-spi.h>

#include "client/gateway/hls/test_viewing.h"

namespace kvod::gateway::hls::viewing_test {
namespace {

TEST_F(HlsViewing, APlayerThatStopsAskingIsPausedAndItsBufferIsNotTakenForSeen) {
  get({});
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
  get({});
  EXPECT_EQ(fetch(0, 1), Outcome::kOk);
  EXPECT_EQ(fetch(100, 140), Outcome::kOk);
  EXPECT_EQ(fetch(300, 303), Outcome::kOk);
  EXPECT_EQ(place, 300);
  EXPECT_EQ(fetch(140, 143), Outcome::kOk);
  EXPECT_EQ(place, 100);
}

TEST_F(HlsViewing, APlayerThatHangsUpOrReportsItsBufferIsSavedWhereItWas) {
  player = "Lavf/59.27.100";
  get({});
  EXPECT_EQ(fetch(0, 100), Outcome::kOk);
  run(8s);
  EXPECT_EQ(place, 94);
  EXPECT_EQ(named.evidence, Evidence::kFetched);
  get({Resource::Kind::kSegment, 0, 100}, 20);
  run(20s);
  EXPECT_EQ(named, (Place{800, false, Evidence::kReported}));
}

TEST_F(HlsViewing, APlayerThatIgnoresTheSavedPlaceHasNotChosenAnother) {
  stored = 1000;
  get({});
  EXPECT_EQ(fetch(0, 10), Outcome::kOk);
  EXPECT_EQ(place, -1);
}

TEST_F(HlsViewing, AViewingBeginsAgainWithTheStoreDownAndClaimsNoPlaceThatIsOnlyBuffered) {
  store_down = true;
  patience = 5s;
  EXPECT_EQ(fetch(200, 203), Outcome::kOk);
  EXPECT_EQ(place, -1);
}

TEST_F(HlsViewing, APlayerThatIgnoresTheStartInItsUrlHasNotChosenTheFilmsStart) {
  start = 100;
  stored = 2000;
  get({});
  EXPECT_EQ(fetch(0, 50), Outcome::kOk);
  EXPECT_EQ(place, -1);
}

TEST_F(HlsViewing, ASeekBackIntoWhatThePlayerHoldsIsSavedThere) {
  get({});
  report(0, 34, 2, 0);
  report(90, 94, 90);
  report(34, 38, 2);
  EXPECT_NEAR(place, 3, 2);
}

TEST_F(HlsViewing, APlayerHasFinishedOnceItHasStayedForAsLongAsWhatItHeld) {
  stored = 5600;
  get({});
  report(560, 585, 560, 0);
  report(585, 600, 560);
  beats(15s);
  EXPECT_FALSE(named.finished);
  EXPECT_NEAR(place, 574, 2);
  beats(15s);
  EXPECT_TRUE(named.finished);
  EXPECT_EQ(named.evidence, Evidence::kFetched);

  EXPECT_EQ(fetch(100, 103), Outcome::kOk);
  EXPECT_FALSE(named.finished);
  EXPECT_NEAR(place, 100, 1);
}

TEST_F(HlsViewing, APlayerThatLeavesWithTheEndInItsBufferHasNotFinished) {
  stored = 5600;
  get({});
  report(560, 585, 560, 0);
  report(585, 600, 560);
  run(1min);
  EXPECT_FALSE(named.finished);
  get({Resource::Kind::kPlaylist});
  run(5s);
  EXPECT_FALSE(named.finished);
}

TEST_F(HlsViewing, APlayerThatHeldOnlySecondsAtItsLastRequestHasFinished) {
  stored = 5800;
  get({});
  report(580, 600, 580);
  run(1min);
  EXPECT_TRUE(named.finished);
  EXPECT_EQ(named.evidence, Evidence::kFetched);
}

TEST_F(HlsViewing, APlayerThatFetchedTheEndInAPauseHasNotFinished) {
  stored = 5800;
  get({});
  report(580, 600, 580, 0);
  beats(1min);
  EXPECT_FALSE(named.finished);
  EXPECT_EQ(place, 580);
}

TEST_F(HlsViewing, AShortPauseDoesNotKeepAPlayerWithNoReportsFromFinishing) {
  stored = 5500;
  get({});
  EXPECT_EQ(fetch(550, 580), Outcome::kOk);
  run(8s);
  EXPECT_EQ(fetch(580, 600), Outcome::kOk);
  run(3s);
  run(1s);
  EXPECT_TRUE(named.finished);
}

TEST_F(HlsViewing, APlayerThatHeldLittleInItsPauseHasFinishedIfItEndsWithTheFilm) {
  stored = 4000;
  player = "libmpv";
  get({});
  EXPECT_EQ(fetch(400, 580), Outcome::kOk);
  run(20s);
  EXPECT_EQ(fetch(580, 600), Outcome::kOk);
  run(3s);
  run(1s);
  EXPECT_TRUE(named.finished);
  session.suspend();
  EXPECT_EQ(closed, box::CloseReason::kSuspended);
}

// Its requests are those of a player that has played to the end.
TEST_F(HlsViewing, APlayerWithNoReportsThatFetchedTheEndInAPauseKeepsItsFrame) {
  stored = 5400;
  get({});
  EXPECT_EQ(fetch(540, 600), Outcome::kOk);
  run(10s);
  EXPECT_EQ(named, (Place{5400, true, Evidence::kFetched}));
}

TEST_F(HlsViewing, APlayerWithSeveralRequestsOpenIsNotSavedPastItsPicture) {
  get({});
  report(0, 20, 2, 0);
  std::vector<std::shared_ptr<Request::Reply>> unanswered;
  outage = true;
  SegmentIndex held_until = 20;
  for (patience = 0s; get({Resource::Kind::kSegment, 0, held_until}, held_until - 2);) ++held_until;
  for (const SegmentIndex more : {0, 1, 2, 3, 4, 5}) {
    unanswered.push_back(leave_open(held_until + more, held_until - 2));
    run(1s);
  }
  EXPECT_LE(place, 2.5);
}

// Its requests are those of a player that has been paused from the start.
TEST_F(HlsViewing, ExpectedToFailAPlayerWithNoReportsThatPlaysIsSavedWithinSecondsOfItsPicture) {
  get({});
  EXPECT_EQ(fetch(0, 60), Outcome::kOk);
  run(8s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(place, 50), "place");
}

TEST_F(HlsViewing, APlayerThatMayHaveSkippedWhileTheGatewayWasAwayLeavesOnlyAnEstimate) {
  player = "Lavf/59.27.100";
  resumed_at = 100;
  stored = 300;
  EXPECT_EQ(fetch(200, 270), Outcome::kOk);
  EXPECT_EQ(named, (Place{2640, false, Evidence::kFetched}));
  EXPECT_FALSE(attended);
}

TEST_F(HlsViewing, APlayerThatComesBackShortOfTheSavedPlaceHasNotChosenAnother) {
  stored = 2000;
  EXPECT_EQ(fetch(11, 15), Outcome::kOk);
  EXPECT_EQ(place, -1);
}

TEST_F(HlsViewing, APlayerThatNeverMovedTheSavedPlaceLeavesItAfterABreakToo) {
  resumed_at = stored = 2000;
  report(11, 20, 9);
  EXPECT_EQ(place, -1);
}

TEST_F(HlsViewing, ARewindAfterABreakIsSavedOnceThePlayerHasPlayed) {
  resumed_at = 1900;
  stored = 2000;
  player = "Lavf/59.27.100";
  EXPECT_EQ(fetch(40, 45), Outcome::kOk);
  EXPECT_EQ(place, -1);
  EXPECT_EQ(fetch(45, 50), Outcome::kOk);
  EXPECT_EQ(place, 44);
}

TEST_F(HlsViewing, APlayerThatComesBackInAPauseSavesNothingUntilItPlays) {
  resumed_at = 100;
  stored = 2000;  // by another screen
  report(40, 50, 20, 0);
  EXPECT_EQ(place, -1);
  report(50, 55, 20);
  EXPECT_TRUE(attended);
  EXPECT_NEAR(place, 23, 2);
}

TEST_F(HlsViewing, APlayerWithNoReportsThatComesBackSavesNothingUntilItHasSurelyPlayed) {
  resumed_at = 1000;
  stored = 200;  // by another screen
  EXPECT_EQ(fetch(200, 280), Outcome::kOk);
  EXPECT_EQ(place, -1);
  EXPECT_EQ(fetch(280, 290), Outcome::kOk);
  EXPECT_EQ(place, 290 - 82);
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
  EXPECT_EQ(place, -1);
  EXPECT_EQ(fetch(400, 403), Outcome::kOk);
  EXPECT_NEAR(place, 400, 1);
}

TEST_F(HlsViewing, ALongSeekAsTheFirstRequestAfterABreakIsSavedOnceThePlayerHasSurelyPlayed) {
  resumed_at = stored = 1000;
  EXPECT_EQ(fetch(400, 490), Outcome::kOk);
  EXPECT_EQ(place, 490 - 82);
}

TEST_F(HlsViewing, APlayerThatSaysWhereItIsIsSavedThere) {
  get({});
  EXPECT_EQ(fetch(0, 20), Outcome::kOk);
  says(9);
  EXPECT_EQ(fetch(20, 40), Outcome::kOk);
  run(20s);
  EXPECT_EQ(place, 9);
}

TEST_F(HlsViewing, AReportThatWaitedForAFrozenGatewayIsNoLaterAct) {
  get({});
  report(0, 20, 0);
  const Time frozen_at = now;
  now += 15s;
  says(21);
  viewing.hear(now, {.place = 22, .leaves = true});
  EXPECT_EQ(place, 22);
  EXPECT_EQ(dated, frozen_at + 4s) << "which is as soon as play could have got there";
}

TEST_F(HlsViewing, LeavingAfterALongPauseIsNoLaterAct) {
  get({});
  EXPECT_EQ(fetch(0, 20), Outcome::kOk);
  beats(2min);
  viewing.hear(now, {.place = 9, .leaves = true});
  EXPECT_EQ(place, 9);
  EXPECT_EQ(closed, box::CloseReason::kQuit);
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
  says(9);
  const Time cut_at = now;
  run(17s);
  for (const Seconds said : {10, 12, 12, 12, 12}) {
    says(said);
    run(2s);
  }
  EXPECT_EQ(place, 12);
  EXPECT_LT(dated, cut_at + 4s);
  says(14);
  EXPECT_EQ(dated, now - 2s) << "the last report of the pause may have been that old";
}

TEST_F(HlsViewing, APageThatComesBackInAPauseSavesNothingUntilItPlays) {
  resumed_at = 100;
  stored = 2000;  // by another screen
  EXPECT_EQ(fetch(40, 42), Outcome::kOk);
  for (const Seconds said : {20, 22, 22, 22, 22}) {
    says(said);
    run(2s);
  }
  EXPECT_EQ(place, -1);
  says(24);
  EXPECT_EQ(place, 24);
  EXPECT_FALSE(attended);
  viewing.hear(now, {24, PageReport::Key::kOther});
  EXPECT_TRUE(attended);
}

TEST_F(HlsViewing, APlayerThatFetchesInFitsAfterAPauseIsDatedAsItPlays) {
  get({});
  report(0, 20, 0);
  const Seconds paused_at = place;
  report(20, 36, paused_at, 0);
  run(45s);
  const Time resumed = now;
  for (SegmentIndex segment = 36; segment < 60; segment += 8) {
    run(resumed + 1s * (segment - 28) - now);
    report(segment, segment + 8, paused_at + to_seconds(now - resumed));
  }
  EXPECT_GT(dated, now - 3s);
  EXPECT_TRUE(attended);
}

TEST_F(HlsViewing, WhatPlaysOnAfterALongStallIsUnattendedUntilTheViewerSeeks) {
  get({});
  report(0, 20, 0);
  run(17s);
  starved = true;
  report(20, 40, 20);
  EXPECT_FALSE(attended);
  report(100, 101, 100);
  EXPECT_TRUE(attended);
}

TEST_F(HlsViewing, APageThatSaysItHasSeenTheEndHasFinishedForAFact) {
  start = 595;
  get({});
  EXPECT_EQ(fetch(595, 600), Outcome::kOk);
  viewing.hear(now, {.place = 600, .leaves = true});
  EXPECT_EQ(named, (Place{5999, true, Evidence::kReported}));
  EXPECT_EQ(closed, box::CloseReason::kEnd);
}

TEST_F(HlsViewing, APictureThatMovesTakesTheViewingUpThoughNoFilmIsAskedFor) {
  for (int beat = 0; beat < 5; ++beat, run(1s)) says(590);
  EXPECT_FALSE(session.is_open()) << "it is paused";
  for (int picture = 590; picture <= 600; ++picture, run(1s)) says(picture);
  EXPECT_EQ(named, (Place{5999, true, Evidence::kReported}));
  EXPECT_TRUE(paused) << "the player holds the film, so none is sent again";
}

TEST_F(HlsViewing, APauseThatTakesTheViewingUpIsDatedByItsKey) {
  const Time pressed = now;
  viewing.hear(now, {.place = 20, .key = PageReport::Key::kOther});
  run(1s);
  EXPECT_EQ(place, 20);
  EXPECT_GE(dated, pressed - 10s);
}

TEST_F(HlsViewing, AGoodbyeThatFindsNoSessionStillEndsTheViewing) {
  viewing.hear(now, {.place = 20, .leaves = true});
  run(1s);
  EXPECT_EQ(closed, box::CloseReason::kQuit);
}

TEST_F(HlsViewing, APictureThatMovesKeepsItsSessionHoweverMuchThePlayerHolds) {
  get({});
  beats(5min);
  for (int picture = 0; picture < 400; ++picture, run(1s)) says(picture);
  EXPECT_FALSE(closed);
}

TEST_F(HlsViewing, APlayerThatTakesOnlyKeyFramesIsOnRecord) {
  get({});
  EXPECT_EQ(signs_of_play, 0);
  get({Resource::Kind::kSegment, kKeyFrames, 0});
  EXPECT_GT(signs_of_play, 0);
}

TEST_F(HlsViewing, APlayerThatComesBackForAPlaylistNeedsNoStore) {
  store_down = true;
  EXPECT_EQ(get({Resource::Kind::kPlaylist}).value().outcome, Outcome::kOk);
}

TEST_F(HlsViewing, ADisplacedSessionMakesWayThoughItsPlayerKeepsAsking) {
  get({});
  box_says({.kind = Kind::kClosed, .close_reason = box::CloseReason::kDisplaced});
  for (int second = 0; second < 2; ++second, run(1s)) {
    EXPECT_TRUE(get({Resource::Kind::kSegment, 0, 0}).value().next_session_decides);
  }
  EXPECT_FALSE(viewing.is_held());
  EXPECT_EQ(fetch(0, 1), Outcome::kOk);
}

// Another gateway, which this one cannot reach, gets every other request.
TEST_F(HlsViewing, APlayerThatTakesTurnsWithAnotherGatewayStillCountsAsPlaying) {
  player = "Lavf/59.27.100";
  for (SegmentIndex segment = 40; segment < 56; segment += 4, run(2s)) {
    EXPECT_EQ(fetch(segment, segment + 1), Outcome::kOk);
    box_says({.kind = Kind::kClosed, .close_reason = box::CloseReason::kDisplaced});
  }
  EXPECT_GT(proofs_of_play, 0);
  EXPECT_FALSE(attended) << "the segments that it left out are no seeks";
}

TEST_F(HlsViewing, WhatWasWatchedAtAnotherGatewayIsNotCountedHere) {
  get({});
  report(0, 20, 0);
  box_says({.kind = Kind::kClosed, .close_reason = box::CloseReason::kDisplaced});
  const Seconds picture = place;
  run(8s);
  report(28, 29, picture + 8);
  EXPECT_EQ(figures.value().frames_watched, 0);
}

TEST_F(HlsViewing, AViewingThatIsGivenUpToAnotherGatewayIsForgotten) {
  get({});
  report(0, 20, 0);
  viewing.give_up(now);
  EXPECT_EQ(closed, box::CloseReason::kSuspended);
  EXPECT_FALSE(viewing.is_held());
  EXPECT_TRUE(get({Resource::Kind::kSegment, 0, 20}).value().next_session_decides);
}

TEST_F(HlsViewing, ASilentPlayerGivesUpItsSessionAndIsRememberedForAWhile) {
  get({});
  report(0, 20, 0);
  run(11s);
  EXPECT_EQ(closed, box::CloseReason::kSuspended);
  EXPECT_TRUE(viewing.is_held());
  run(5min);
  report(100, 102, 100);
  EXPECT_TRUE(attended) << "its first request was a seek";
  EXPECT_EQ(watched, 20) << "each session counts only its own film";
  run(11min);
  EXPECT_EQ(viewing.state(), State::kGone);
}

// FFmpeg and mpv would skip each segment that was refused.
TEST_F(HlsViewing, APlayerThatPlaysOnFromAPauseWaitsOutAnOutage) {
  get({});
  EXPECT_EQ(fetch(0, 20), Outcome::kOk);
  run(1min);
  refuses_until = now + 12min;
  patience = 13min;
  EXPECT_EQ(fetch(20, 22), Outcome::kOk);
  EXPECT_NEAR(to_seconds(now - refuses_until), 0, 2);
}

// It has only CMCD, and takes the last segment with 25 s in hand.
class HlsPlayOut : public HlsViewing {
 protected:
  void SetUp() override {
    stored = 5600;
    get({});
    report(560, 585, 560, 0);
    report(585, 600, 560);
  }
};

TEST_F(HlsPlayOut, IsFinishedIfThePlayersOwnConnectionLastsToTheEnd) {
  is_connected = true;
  run(1min);
  EXPECT_EQ(named, (Place{5999, true, Evidence::kFetched}));
  EXPECT_EQ(closed, box::CloseReason::kEnd) << "the connection keeps no session beyond the end";
}

TEST_F(HlsPlayOut, IsUnfinishedIfThePlayerHangsUpBeforeTheEnd) {
  is_connected = true;
  run(15s);
  is_connected = false;
  run(1min);
  EXPECT_FALSE(named.finished);
}

// Its requests are those of a player whose viewer has left. Only heartbeats would tell them apart.
TEST_F(HlsPlayOut, ExpectedToFailIsFinishedBehindAProxy) {
  run(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(named.finished), "finished");
}

// The app's HTTP pool, or a proxy that shows no sign of itself, keeps the socket.
TEST_F(HlsPlayOut, ExpectedToFailIsUnfinishedIfTheConnectionOutlastsAViewerWhoLeft) {
  is_connected = true;
  run(15s);
  ASSERT_FALSE(named.finished);
  run(1min);  // The viewer has left or paused, of which the gateway hears nothing.
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(named.finished), "finished");
}

TEST_F(HlsViewing, AConnectionKeepsNoSessionInMidFilm) {
  is_connected = true;
  get({});
  report(0, 20, 0);
  run(12s);
  EXPECT_EQ(closed, box::CloseReason::kSuspended);
}

TEST_F(HlsViewing, OnlyWhatThePlayerTookIsCountedAcrossAPause) {
  get({});
  EXPECT_EQ(fetch(0, 20), Outcome::kOk);
  run(1min);
  EXPECT_EQ(fetch(20, 25), Outcome::kOk);
  EXPECT_EQ(watched_earlier + watched, 250);
}

TEST_F(HlsViewing, ASeekThatWaitedForAFrozenGatewayIsNoLaterAct) {
  get({});
  EXPECT_EQ(fetch(0, 5), Outcome::kOk);
  says(1);
  const Time pressed = now;
  now += 15s;
  viewing.hear(now, {.place = 100, .key = PageReport::Key::kSeek, .pressed_at = pressed});
  EXPECT_EQ(place, 100);
  EXPECT_EQ(dated, pressed);
  EXPECT_EQ(fetch(100, 102), Outcome::kOk);
  EXPECT_FALSE(attended) << "the request for its film is as old";
  EXPECT_EQ(attended_until, pressed);
  viewing.hear(now, {.place = 101, .key = PageReport::Key::kOther, .pressed_at = now - 1s});
  EXPECT_TRUE(attended);
}

TEST_F(HlsViewing, AReportThatWakesAViewingHasNoFilmSentAgain) {
  get({});
  EXPECT_EQ(fetch(0, 60), Outcome::kOk);
  run(1min);
  for (int picture = 10; picture < 15; ++picture, run(1s)) says(picture);
  EXPECT_EQ(place, 14);
  EXPECT_TRUE(paused);
}

TEST_F(HlsViewing, AGoodbyeThatCrossesTheCloseOfASilentSessionIsHeard) {
  get({});
  EXPECT_EQ(fetch(0, 20), Outcome::kOk);
  while (!std::exchange(closed, std::nullopt)) run(500ms);
  viewing.hear(now, {.place = 9, .leaves = true});
  run(1s);
  EXPECT_EQ(closed, box::CloseReason::kQuit);
}

TEST_F(HlsViewing, APlayerWithCmcdThatStartsLongAfterItsManifestIsAttended) {
  get({});
  run(15s);
  report(0, 20, 0);
  EXPECT_GT(place, 5);
  EXPECT_TRUE(attended);
}

TEST_F(HlsViewing, APlayerThatComesBackAndSaysThatItSeeksIsAttended) {
  stored = 300;
  seeking = true;
  report(100, 120, 100);
  EXPECT_TRUE(attended);
}

TEST_F(HlsViewing, APlayerThatStartsAfterItsSessionHasEndedIsAttended) {
  get({});
  run(1min);
  ASSERT_EQ(closed, box::CloseReason::kSuspended);
  report(0, 20, 0);
  EXPECT_GT(place, 5);
  EXPECT_TRUE(attended);
}

// Version 1 of CMCD has no word for a seek.
TEST_F(HlsViewing, ExpectedToFailAPlayerWithCmcdThatComesBackWithASeekIsAttended) {
  stored = 300;
  report(100, 120, 100);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(attended), "attended");
}

TEST_F(HlsViewing, WhatPlaysOnAfterAShortSleepIsAttendedOnlyUntilThatSleep) {
  get({});
  says(1);
  const Time slept = now;
  run(6s);
  says(2);
  EXPECT_FALSE(attended);
  EXPECT_EQ(attended_until, slept);
}

TEST_F(HlsViewing, AKeyThatComesOutOfALongOutageProvesNoViewer) {
  get({});
  session.was_cut_off(12s);
  session.key_pressed();
  EXPECT_FALSE(attended);
  session.was_cut_off(0s);
  session.key_pressed();
  EXPECT_TRUE(attended);
}

}  // namespace
}  // namespace kvod::gateway::hls::viewing_test
