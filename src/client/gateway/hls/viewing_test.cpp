#include <gtest/gtest-spi.h>

#include "client/gateway/hls/test_viewing.h"
#include "client/playout/filler.h"

namespace kvod::gateway::hls::viewing_test {
namespace {

TEST_F(HlsViewing, APlayerThatGoesOnInOrderCostsNoControlAndLittleMemory) {
  stored = 1000;
  EXPECT_THAT(get({})->text, HasSubstr("#EXT-X-START:TIME-OFFSET=100.000"));
  EXPECT_EQ(fetch(100, 200), Outcome::kOk);
  EXPECT_EQ(jumps, 0);
  EXPECT_EQ(place, 200 - 82);
  EXPECT_EQ(cache.counters().bytes, 0);
}

TEST_F(HlsViewing, FilmInTheCacheComesNoSoonerThanAdmissionAndTheBoxsClockAllow) {
  std::vector<Cache::Ref> others(100);
  for (BlockIndex block = 0; block < 100; ++block) {
    others[block] = cache.put(kFilm, block, any_block());
  }
  EXPECT_EQ(fetch(0, 40), Outcome::kOk);
  EXPECT_GT(now - Time(), 30s);
  EXPECT_EQ(cache.counters().packaged, 100);
}

TEST_F(HlsViewing, AStepBackBringsAgainWhatTheCacheHasDropped) {
  EXPECT_EQ(fetch(0, 20), Outcome::kOk);
  patience = 2s;
  EXPECT_EQ(fetch(10, 15), Outcome::kOk);
  EXPECT_TRUE(attended);
  EXPECT_EQ(place, 10);
}

TEST_F(HlsViewing, OnlyAProgrammesRecordedEndEndsItsPlaylistAndFinishesIt) {
  stored = 5950;
  get({});
  EXPECT_EQ(fetch(595, 599), Outcome::kOk);
  for (const bool is_planned : {true, false}) {
    const Extent extent{.end = 6000, .live_since = Date(), .is_planned = is_planned};
    box_says({.kind = Kind::kResized, .live = {{6100, now, extent}}});
    const std::string playlist = get({Resource::Kind::kPlaylist})->text;
    EXPECT_EQ(playlist.find("#EXT-X-ENDLIST") == std::string::npos, is_planned);
    says(599);
    EXPECT_NE(named.finished, is_planned);
  }
}

TEST_F(HlsViewing, SegmentsFromAPlannedEndOnWaitUntilItIsMovedOrRecorded) {
  const auto end_at = [&](FrameIndex end, bool is_planned) {
    const Extent extent{.end = end, .live_since = Date(), .is_planned = is_planned};
    box_says({.kind = Kind::kResized, .live = {{3050, now, extent}}});
  };
  stored = 2980;
  get({});
  end_at(3005, true);
  EXPECT_EQ(fetch(298, 300), Outcome::kOk);
  std::vector<Answer> answers;
  const auto reply =
      std::make_shared<Request::Reply>([&](const Answer& given) { answers.push_back(given); });
  for (const SegmentIndex segment : {300, 301, 302}) {
    viewing.ask(now, {.resource = {Resource::Kind::kSegment, 0, segment}, .reply = reply});
  }
  run(20s);
  EXPECT_TRUE(answers.empty());
  EXPECT_EQ(jumps, 0);
  EXPECT_EQ(fetch(500, 501), Outcome::kNotFound);
  EXPECT_EQ(fetch(100, 102), Outcome::kOk);
  end_at(3020, false);
  run(5s);
  ASSERT_EQ(answers.size(), 3);
  EXPECT_EQ(answers[0].outcome, Outcome::kNotFound);
  EXPECT_EQ(answers[1].film.size(), 2);
  EXPECT_EQ(answers[2].outcome, Outcome::kOk);
}

// An open bug: Shaka Player repeats a request that gets 404, and so never comes to the end.
TEST_F(HlsViewing, ExpectedToFailASegmentThatTheManifestOfferedBeyondAPlannedEndIsNoError) {
  const auto end_is = [&](bool planned) {
    const Extent extent{.end = 3005, .live_since = Date(), .is_planned = planned};
    box_says({.kind = Kind::kResized, .live = {{3050, now, extent}}});
  };
  stored = 2980;
  get({});
  end_is(true);
  const std::string manifest = get({Resource::Kind::kManifest}).value().text;
  ASSERT_THAT(manifest, HasSubstr("dynamic"));
  const bool is_offered = manifest.find("mediaPresentationDuration") == std::string::npos;
  std::optional<Outcome> outcome;
  const auto reply =
      std::make_shared<Request::Reply>([&](const Answer& given) { outcome = given.outcome; });
  viewing.ask(now, {.resource = {Resource::Kind::kSegment, 0, 301}, .reply = reply});
  end_is(false);
  run(5s);
  ASSERT_TRUE(outcome);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_offered && outcome == Outcome::kNotFound), "is_offered");
}

TEST_F(HlsViewing, AFilmThatNoServerCanMendEndsTheViewingWithAReason) {
  EXPECT_EQ(fetch(0, 10), Outcome::kOk);
  outage = true;
  viewing.hear_of_copies(now, false);
  const auto request = leave_open(10, 0);
  run(15s);
  viewing.hear_of_copies(now, true);
  EXPECT_FALSE(closed);
  run(6s);
  viewing.hear_of_copies(now, true);
  EXPECT_EQ(closed, box::CloseReason::kSuspended);
  EXPECT_THAT(get({Resource::Kind::kSegment, 0, 11}).value().text, HasSubstr("whole copy"));
  run(1s);
  EXPECT_EQ(viewing.state(), State::kRuined);
  viewing.hear_of_copies(now, false);
  run(1s);
  EXPECT_EQ(viewing.state(), State::kGone)
      << "once the film is mended, a player that has kept trying gets a new session";
}

TEST_F(HlsViewing, AnOutageIsWaitedOut) {
  EXPECT_EQ(fetch(0, 10), Outcome::kOk);
  outage = true;
  EXPECT_FALSE(get({Resource::Kind::kSegment, 0, 10}));
  outage = false;
  EXPECT_EQ(fetch(10, 20), Outcome::kOk);
}

TEST_F(HlsViewing, ABlockThatNeverComesIsASlateUntilTheViewerTriesAgain) {
  lost = {21};
  patience = 8s;
  EXPECT_EQ(fetch(0, 10), Outcome::kOk);
  const std::optional<Answer> gap = get({Resource::Kind::kSegment, 0, 10});
  ASSERT_EQ(gap->outcome, Outcome::kGap);
  ASSERT_EQ(gap->film.size(), 2);
  EXPECT_GT(gap->film[1].size(), 5 * playout::slate_picture(1).size());
  EXPECT_EQ(fetch(11, 20), Outcome::kOk);
  EXPECT_EQ(watched, 190);
  EXPECT_THAT(get({Resource::Kind::kPlaylist})->text, ::testing::Not(HasSubstr("GAP")));
  lost.clear();
  EXPECT_EQ(fetch(10, 11), Outcome::kOk);
}

TEST_F(HlsViewing, FilmThatWasOnItsWayDoesNotMakeAGapOfAJumpThatWaitsItsTurn) {
  stored = 1005;  // in the second block of its segment
  outage = true;
  get({});
  std::optional<Outcome> outcome;
  const auto reply =
      std::make_shared<Request::Reply>([&](const Answer& given) { outcome = given.outcome; });
  viewing.ask(now, {.resource = {Resource::Kind::kSegment, 0, 100}, .reply = reply});
  viewing.arrived(now, kFilm.id, 201, cache.put(kFilm, 201, any_block()));
  run(10s);
  outage = false;
  run(2s);
  EXPECT_EQ(outcome, Outcome::kOk);
}

TEST_F(HlsViewing, FilmThatKeepsComingFromTheOldPlaceMakesNoGapOfAStepBackThatWaitsItsTurn) {
  EXPECT_EQ(fetch(101, 102), Outcome::kOk);
  outage = true;
  std::optional<Outcome> outcome;
  const auto reply =
      std::make_shared<Request::Reply>([&](const Answer& given) { outcome = given.outcome; });
  viewing.ask(now, {.resource = {Resource::Kind::kSegment, 0, 100}, .reply = reply});
  for (int second = 0; second < 12; ++second, run(1s)) {
    viewing.arrived(now, kFilm.id, 204, cache.put(kFilm, 204, any_block()));
  }
  outage = false;
  run(2s);
  EXPECT_EQ(outcome, Outcome::kOk);
}

TEST_F(HlsViewing, AJumpBackToABlockThatNeverComesIsASlate) {
  lost = {20};
  EXPECT_EQ(fetch(50, 55), Outcome::kOk);
  patience = 8s;
  EXPECT_EQ(fetch(10, 11), Outcome::kGap);
  EXPECT_EQ(fetch(11, 15), Outcome::kOk);
}

TEST_F(HlsViewing, ALostLastBlockIsASlateToo) {
  lost = {1199};
  start = 590;
  get({});
  EXPECT_EQ(fetch(590, 599), Outcome::kOk);
  EXPECT_EQ(fetch(599, 600), Outcome::kGap);
}

TEST_F(HlsViewing, WithTheStoreDownAResumeIsRefusedAndNothingIsSaved) {
  store_down = true;
  EXPECT_EQ(get({})->outcome, Outcome::kUnavailable);
  EXPECT_EQ(place, -1);
}

TEST_F(HlsViewing, AStartInTheUrlIsWhereTheBoxOpens) {
  store_down = true;
  start = 60;
  patience = 1s;
  EXPECT_THAT(get({}).value().text, HasSubstr("TIME-OFFSET=60.000"));
  EXPECT_EQ(fetch(60, 63), Outcome::kOk);
  EXPECT_EQ(jumps, 0);
  EXPECT_FALSE(has.contains(0));
}

TEST_F(HlsViewing, ABlockEndsTheViewingForGood) {
  get({});
  EXPECT_EQ(fetch(0, 40), Outcome::kOk);
  box_says({.kind = Kind::kClosed, .close_reason = box::CloseReason::kBlocked});
  now += 6s;
  EXPECT_EQ(fetch(40, 43), Outcome::kForbidden);
  EXPECT_FALSE(opening);
  EXPECT_EQ(place, 0);
}

TEST_F(HlsViewing, APlayerThatSkipsWhatItIsRefusedIsNotLetInFurtherOn) {
  player = "Lavf/59.27.100";
  EXPECT_EQ(fetch(0, 3), Outcome::kOk);
  box_says({.kind = Kind::kClosed, .close_reason = box::CloseReason::kBlocked});
  for (SegmentIndex segment = 3; segment < 100; ++segment, now += 100ms) {
    ASSERT_EQ(fetch(segment, segment + 1), Outcome::kForbidden);
  }
}

TEST_F(HlsViewing, APurgedTitleIsNotFound) {
  EXPECT_EQ(fetch(0, 3), Outcome::kOk);
  box_says({.kind = Kind::kClosed, .close_reason = box::CloseReason::kTitleErased});
  EXPECT_EQ(fetch(3, 4), Outcome::kNotFound);
}

TEST_F(HlsViewing, ARequestThatWasAbandonedDoesNotSteer) {
  EXPECT_EQ(fetch(0, 5), Outcome::kOk);
  patience = 0s;
  EXPECT_FALSE(get({Resource::Kind::kSegment, 0, 5}));
  patience = 2s;
  EXPECT_EQ(fetch(300, 310), Outcome::kOk);
  EXPECT_EQ(jumps, 1);
  run(1min);
  EXPECT_TRUE(viewing.is_held());
}

TEST_F(HlsViewing, APlayerThatComesBackInAPauseTakesNoScreen) {
  report(40, 80, 20, 0);
  EXPECT_EQ(signs_of_play, 0);
  report(80, 85, 20);
  EXPECT_GT(proofs_of_play, 0);
}

TEST_F(HlsViewing, APlayerWithNoReportsThatComesBackTakesAScreenOnceItHasTakenMoreThanItHolds) {
  EXPECT_EQ(fetch(40, 122), Outcome::kOk);
  EXPECT_EQ(signs_of_play, 0);
  EXPECT_EQ(fetch(122, 123), Outcome::kOk);
  EXPECT_EQ(signs_of_play, 1);
  EXPECT_EQ(proofs_of_play, 1);
}

TEST_F(HlsViewing, ANewViewingTakesAScreenAtItsFirstSegment) {
  get({});
  get({Resource::Kind::kPlaylist});
  run(5s);
  EXPECT_EQ(signs_of_play, 0);
  report(0, 1, 0);
  EXPECT_EQ(signs_of_play, 1);
}

TEST_F(HlsViewing, ARecordHasOnlyTheFiguresThatThePlayerReported) {
  get({});
  EXPECT_EQ(fetch(0, 10), Outcome::kOk);
  EXPECT_FALSE(figures);
  report(10, 20, 8);
  starved = true;
  report(300, 312, 300);
  EXPECT_EQ(figures.value().stalls, 1);
  EXPECT_NEAR(kFilm.timeline.time_of(figures->frames_watched), 19, 2);
}

TEST_F(HlsViewing, ARewindByKeyFramesHoldsBackNoSoundThatIsHere) {
  film.audio_tracks = {"eng", "fre"};
  stored = 1000;
  get({});
  fetch(100, 104);
  const std::array kept{cache.put(film, 204, any_block()), cache.put(film, 205, any_block())};
  ASSERT_TRUE(get({Resource::Kind::kSegment, kKeyFrames, 93}));
  patience = 0s;
  EXPECT_EQ(get({Resource::Kind::kSegment, 1, 102}).value().outcome, Outcome::kOk);
}

TEST_F(HlsViewing, KeyFramesThatAreAskedForTogetherDoNotWaitForPlay) {
  stored = 1000;
  get({});
  int answered = 0;
  const auto reply = std::make_shared<Request::Reply>([&](const Answer& /*given*/) { ++answered; });
  for (const SegmentIndex segment : {90, 82}) {
    viewing.ask(now, {.resource = {Resource::Kind::kSegment, kKeyFrames, segment}, .reply = reply});
  }
  run(2s);
  EXPECT_EQ(answered, 2);
}

TEST_F(HlsViewing, ASeekDoesNotWaitBehindRequestsThatWereLeftOpen) {
  get({});
  fetch(0, 20);
  std::vector<std::shared_ptr<Request::Reply>> unanswered;
  for (const SegmentIndex each : {20, 21, 22, 23, 24, 25}) {
    unanswered.push_back(leave_open(each, 0));
  }
  patience = 2s;
  EXPECT_TRUE(get({Resource::Kind::kSegment, 0, 300}));
}

TEST_F(HlsViewing, HeartbeatsKeepAPausedViewingsSession) {
  get({});
  for (int beat = 0; beat < 20; ++beat) {
    viewing.hear(now, {});
    run(4s);
    ASSERT_FALSE(closed);
  }
  run(8s);
  EXPECT_EQ(closed, box::CloseReason::kSuspended);
}

TEST_F(HlsViewing, ASlateComesWhenTheBoxGivesUpThoughTheFilmAfterItWasHeldUp) {
  lost = {20, 21, 22, 23};
  EXPECT_EQ(fetch(0, 10), Outcome::kOk);
  while (at < 20) run(500ms);
  lost = {20};
  patience = 500ms;
  EXPECT_EQ(get({Resource::Kind::kSegment, 0, 10}).value_or(Answer{}).outcome, Outcome::kGap);
}

TEST_F(HlsViewing, SilenceThatWasGivenGetsItsSlateThoughTheFilmHasComeSince) {
  film.audio_tracks = {"eng", "fra"};
  lost = {20};
  EXPECT_EQ(fetch(0, 10), Outcome::kOk);
  EXPECT_EQ(get({Resource::Kind::kSegment, 1, 10}).value().outcome, Outcome::kGap);
  const Cache::Ref another_viewers = cache.put(film, 20, any_block());
  EXPECT_EQ(fetch(10, 11), Outcome::kGap);
}

TEST_F(HlsViewing, AHeaderIsMadeFromTheFilmAfterARunOfLostBlocks) {
  get({});
  for (BlockIndex block = 200; block < 216; ++block) lost.insert(block);
  leave_open(100, 0);
  patience = 15s;
  const Resource header{.kind = Resource::Kind::kHeader, .form = Form::mp4_of(film)};
  EXPECT_TRUE(get(header));
}

TEST(HlsCache, ForgetsTheFormatsOnlyOfTitlesThatItHoldsNothingOf) {
  Cache cache(0);
  media::ts::Muxer muxer({});
  muxer.write_picture(9000, 0, Bytes{0, 0, 0, 1, 0x65, 1});
  const Bytes block = media::Frames::pack(std::array{muxer.take()});
  const auto numbered = [](std::uint32_t id) { return Title{TitleId{id}, "film", kFilm.timeline}; };
  const Cache::Ref held = cache.put(numbered(1), 0, block);
  for (std::uint32_t id = 2; id < Cache::kMostIdleEncodings + 2; ++id) {
    cache.put(numbered(id), 0, block);
  }
  EXPECT_EQ(cache.encoding_of(numbered(1)).decoded_early, 9000);
  EXPECT_EQ(cache.encoding_of(numbered(2)).decoded_early, 0);
}

}  // namespace
}  // namespace kvod::gateway::hls::viewing_test
