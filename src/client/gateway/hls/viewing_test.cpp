#include "client/gateway/hls/viewing.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/playout/filler.h"
#include "film/media/frames.h"
#include "film/media/ts/muxer.h"

namespace kvod::gateway::hls {
namespace {

using namespace std::chrono_literals;
using Button = settop::Press::Button;
using Kind = settop::Notice::Kind;
using Outcome = Answer::Outcome;
using ::testing::HasSubstr;

// Blocks of half a second, and so segments of one.
const Title kFilm{TitleId{1}, "film", {.frames = 6000, .frames_per_block = 5, .rate_num = 10}};

Bytes any_block() {
  media::ts::Muxer muxer({});
  muxer.write_picture(0, Bytes{0, 0, 0, 1, 0x65, 1});
  return media::Frames::pack(std::array{muxer.take()});
}

// Plays a block each half second with 2 s in hand, and is never sent twice what it has.
class HlsViewing : public ::testing::Test, Remote {
 protected:
  void run(Duration length) {
    for (const Time until = now + length; now < until; now += 500ms) {
      if (opening && store_down && !first_frame) {
        if (now - Time() >= 15s) {
          tell({.kind = Kind::kRefused, .refusal = box::Refusal::kStoreDown});
        }
      } else if (std::exchange(opening, false)) {
        viewing.tune(kFilm, "folder");
        at = static_cast<BlockIndex>(first_frame.value_or(stored) / 5);
        tell({.kind = Kind::kAdmitted, .frame = at * FrameIndex{5}});
      }
      if (!opening && !paused && !outage) play();
      viewing.advance(now);
    }
  }

  std::optional<Answer> get(Resource resource, std::optional<Seconds> buffered = {}) {
    std::optional<Answer> answer;
    const auto reply =
        std::make_shared<Request::Reply>([&](Answer given) { answer = std::move(given); });
    viewing.ask(now, {.resource = resource,
                      .start = start,
                      .buffered = buffered,
                      .capacity = Capacity::of(player, 6000),
                      .resumed_at = resumed_at,
                      .reply = reply});
    for (const Time until = now + patience; !answer && now < until;) run(500ms);
    return answer;
  }
  Outcome fetch(SegmentIndex first, SegmentIndex end) {
    for (; first < end; ++first) {
      const Outcome outcome = get({Resource::Kind::kSegment, 0, first}).value().outcome;
      if (outcome != Outcome::kOk) return outcome;
    }
    return Outcome::kOk;
  }
  // A player with CMCD fetches these while its picture moves on from `picture` at `speed`.
  void report(SegmentIndex first, SegmentIndex end, Seconds picture, double speed = 1) {
    for (const Time began = now; first < end; ++first) {
      const Seconds held = first - picture - speed * to_seconds(now - began);
      ASSERT_EQ(get({Resource::Kind::kSegment, 0, first}, std::max(0.0, held))->outcome,
                Outcome::kOk);
    }
  }
  void tell(const settop::Notice& notice) { viewing.tell(now, notice); }

  Time now;
  std::optional<Seconds> start;          // in the URL
  std::optional<FrameIndex> resumed_at;  // the same
  std::string player = "Mozilla/5.0";    // which holds up to 82 s
  Duration patience = 1min;
  Cache cache{0};
  Viewing viewing{6000, *this, cache};

  FrameIndex stored = 0;
  std::set<BlockIndex> lost;
  bool outage = false;
  bool store_down = false;
  FrameIndex watched = 0;
  std::optional<FrameIndex> first_frame;
  bool paused = false;
  int jumps = 0;
  Seconds place = -1;
  bool chosen = false;
  Time dated;

  bool opening = false;
  bool starting = false;
  BlockIndex at = 0;
  std::set<BlockIndex> has;

 private:
  void play() {
    for (BlockIndex block = at; block < std::min(at + 4, kFilm.timeline.blocks()); ++block) {
      if (lost.contains(block) || !has.insert(block).second) continue;
      viewing.arrived(now, kFilm.id, block, cache.put(kFilm, block, any_block()));
    }
    if (starting && !has.contains(at)) return;
    if (std::exchange(starting, false)) tell({.kind = Kind::kPlaying, .frame = at * FrameIndex{5}});
    if (at == kFilm.timeline.blocks()) return;
    const FrameIndex frame = at++ * FrameIndex{5};
    if (has.contains(at - 1)) return viewing.presented(now, frame + 4);
    tell({.kind = Kind::kGap, .frame = frame, .count = 5});
  }

  std::optional<Timeline> timeline() const override { return kFilm.timeline; }
  void open(std::optional<FrameIndex> frame) override {
    opening = true;
    first_frame = frame;
  }
  void set_in_last_moments(bool) override {}
  void delivered(FrameIndex frames) override { watched = frames; }
  void press(settop::Press press) override {
    paused = press.button == Button::kPause;
    if (press.button != Button::kJump) return;
    ++jumps;
    starting = true;
    at = static_cast<BlockIndex>(press.amount) / 5;
  }
  void discard_film() override { has.clear(); }
  void reached(FrameIndex frame, bool by_choice, std::optional<Time> since) override {
    dated = since.value_or(now);
    place = kFilm.timeline.time_of(frame);
    chosen = by_choice;
  }
};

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
  EXPECT_TRUE(chosen);
  EXPECT_EQ(place, 10);
}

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

TEST_F(HlsViewing, APlayerThatWasBlockedIsAdmittedAgainIfTheClusterAgrees) {
  EXPECT_EQ(fetch(0, 3), Outcome::kOk);
  tell({.kind = Kind::kClosed, .close_reason = box::CloseReason::kBlocked});
  EXPECT_EQ(fetch(3, 4), Outcome::kForbidden);
  now += 6s;
  has.clear();
  EXPECT_EQ(fetch(3, 4), Outcome::kOk);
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

TEST_F(HlsViewing, APlayerThatSkipsWhatItIsRefusedIsNotLetInFurtherOn) {
  player = "Lavf/59.27.100";
  EXPECT_EQ(fetch(0, 3), Outcome::kOk);
  tell({.kind = Kind::kClosed, .close_reason = box::CloseReason::kBlocked});
  for (SegmentIndex segment = 3; segment < 100; ++segment, now += 100ms) {
    ASSERT_EQ(fetch(segment, segment + 1), Outcome::kForbidden);
  }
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

// Its request is that of a viewer who has sought.
TEST_F(HlsViewing, ExpectedToFailAPlayerThatHasSkippedWhileTheGatewayWasAwayIsTold) {
  player = "Lavf/59.27.100";
  stored = 300;
  const Outcome outcome = fetch(200, 201);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, Outcome::kOk), "outcome");
}

TEST_F(HlsViewing, APurgedTitleIsNotFound) {
  EXPECT_EQ(fetch(0, 3), Outcome::kOk);
  tell({.kind = Kind::kClosed, .close_reason = box::CloseReason::kTitleErased});
  EXPECT_EQ(fetch(3, 4), Outcome::kNotFound);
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
  EXPECT_EQ(fetch(0, 20), Outcome::kOk);
  run(2min);
  viewing.left(now, 9);
  EXPECT_EQ(place, 9);
  EXPECT_LT(dated, now - 100s);
}

TEST_F(HlsViewing, ARequestThatWasAbandonedDoesNotSteer) {
  EXPECT_EQ(fetch(0, 5), Outcome::kOk);
  patience = 0s;
  EXPECT_FALSE(get({Resource::Kind::kSegment, 0, 5}));
  patience = 2s;
  EXPECT_EQ(fetch(300, 310), Outcome::kOk);
  EXPECT_FALSE(viewing.has_walked_away());
  EXPECT_EQ(jumps, 1);
}

}  // namespace
}  // namespace kvod::gateway::hls
