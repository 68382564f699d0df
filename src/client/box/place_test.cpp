// The viewer's place: nothing is saved, and no control acts, beyond what reached the screen.
#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

using testing::Each;
using testing::Le;

class BehindADecoder : public Field {
 protected:
  void open(FrameIndex frame) {
    Options with_decoder = options();
    with_decoder.decoder = Decoder{};
    home = &watch(with_decoder, frame);
  }

  // Shows its first frame 300 ms after it was handed over, and the rest by a clock of its own.
  void decode(Duration length, Duration frame_time = 40ms) {
    for (const Time until = now + length; now < until; run(1ms)) {
      if (home->frames.empty()) continue;
      const auto [handed_at, frame] = home->frames.front();
      if (!next_show) next_show = std::max(now, handed_at + 300ms);
      if (now < *next_show) continue;
      delay = now - handed_at;
      *next_show += frame_time;
      home->frames.pop_front();
      home->box.showing(now, on_screen = frame);
    }
  }
  void flush() {
    home->frames.clear();
    next_show.reset();
  }

  Home* home = nullptr;
  std::optional<Time> next_show;
  FrameIndex on_screen = 0;
  Duration delay{};
};

TEST_F(BehindADecoder, ControlsAndSavesActOnTheFrameOnTheScreen) {
  open(100);
  decode(3s);
  ASSERT_GE(home->frames.size(), 7);
  home->box.bookmark(now);
  EXPECT_EQ(home->saves.back(), on_screen);
  home->box.pause(now);
  EXPECT_EQ(home->effects.back().frame, on_screen + 1);

  flush();
  run(1s);
  home->box.play(now);
  run(200ms);
  EXPECT_EQ(home->frames.front().second, on_screen + 1);

  decode(2s);
  home->box.skip(now, 10);
  run(300ms);
  EXPECT_EQ(home->effects.back().frame, on_screen + 251);
  home->box.showing(now, on_screen + 1);  // a late report of the old picture
  home->box.close(now);
  EXPECT_EQ(home->saves.back(), on_screen + 251);
}

TEST_F(BehindADecoder, TheLibraryKeepsToAClockThatRunsSlowOrFast) {
  open(0);
  for (const Duration frame_time : {40'020us, 39'980us}) {
    decode(200s, frame_time);  // 100 ms adrift, if nothing were done
    EXPECT_NEAR(to_seconds(delay), 0.3, 0.02);
  }
  EXPECT_EQ(home->stalls + home->lost_frames, 0);
}

TEST_F(BehindADecoder, APlayerThatStopsIsNeitherPlayedToNorSavedFurther) {
  open(0);
  decode(3s);
  run(10s);
  const std::uint64_t sent = home->film_packets;
  run(30s);
  EXPECT_EQ(home->film_packets, sent);
  EXPECT_LE(home->frames.size(), 50);
  EXPECT_THAT(home->saves, Each(Le(on_screen)));
  EXPECT_EQ(home->box.state(), State::kPlaying);

  const FrameIndex stopped_at = on_screen;
  next_show.reset();
  decode(10s);
  EXPECT_EQ(on_screen, stopped_at + 250);
  EXPECT_EQ(home->stalls + home->lost_frames, 0);
  EXPECT_THAT(home->effects, testing::IsEmpty());
}

TEST_F(BehindADecoder, APlayerThatGoesOnInAnOutageIsToldOfItAndMissesNothing) {
  open(0);
  decode(3s);
  run(10s);
  home->line_loss = [](Address, ByteView) { return true; };
  next_show.reset();
  decode(13s);
  EXPECT_EQ(home->interruptions, 1);

  const FrameIndex stopped_at = on_screen;
  home->line_loss = {};
  run(5s);
  ASSERT_FALSE(home->frames.empty());
  EXPECT_EQ(home->frames.front().second, stopped_at + 1);
  EXPECT_EQ(home->lost_frames, 0);
}

TEST_F(BehindADecoder, APauseAfterAnInterruptionActsOnTheFrameOnTheScreen) {
  for (const Duration later : {0ms, 300ms}) {
    open(1000);
    flush();
    decode(3s);
    home->stopped = true;
    run(5s);
    home->stopped = false;
    run(later);
    home->box.pause(now);
    ASSERT_EQ(home->interruptions, 1);
    EXPECT_EQ(home->effects.back().frame, on_screen + 1);
    EXPECT_LE(home->saves.back(), on_screen + 1);
  }
}

TEST_F(BehindADecoder, TheFilmEndsOnlyWhenTheScreenHasReachedItsEnd) {
  open(kTimeline.extent.end - 40);
  run(5s);
  EXPECT_FALSE(home->ending);
  decode(2s);
  EXPECT_EQ(home->ending, CloseReason::kEnd);
  EXPECT_EQ(home->saves.back(), 0);
}

TEST_F(BehindADecoder, WhatItNeverShowedIsNotRecordedAsWatched) {
  open(0);
  for (int pauses = 0; pauses < 10; ++pauses) {
    decode(1s);
    home->box.pause(now);
    flush();
    home->box.play(now);
  }
  home->box.close(now);
  run(1s);
  EXPECT_EQ(memory().reports().begin()->second.watched, (on_screen + 1) * 40ms);
}

class ForADistantPlayer : public Field {
 protected:
  ForADistantPlayer() { named.owner_names_place = true; }

  // Plays for 12 s, with the owner naming `place`, and returns where the next box resumes.
  FrameIndex saved_after(FrameIndex first, std::optional<Place> place) {
    ++named.seed;
    Home& home = watch(named, first);
    run(1s);
    if (place) home.box.reached(*place);
    run(11s);
    home.box.close(now);
    run(1s);
    home.frames.clear();
    home.box.open(now, "film", std::nullopt);
    run(1s);
    home.box.close(now);
    run(1s);
    return home.frames.front().second;
  }

  Options named = options();
};

TEST_F(ForADistantPlayer, OnlyWhatTheOwnerNamesIsSaved) {
  EXPECT_EQ(saved_after(1000, Place{1010}), 1010);
  EXPECT_EQ(saved_after(0, std::nullopt), 1010);
  EXPECT_EQ(saved_after(0, Place{200}), 200);
  EXPECT_EQ(saved_after(0, Place{.frame = 250, .evidence = Evidence::kFetched}), 250);
  EXPECT_EQ(memory().viewings().begin()->second.places.frame(), 200);
}

TEST_F(ForADistantPlayer, TheEndCountsOnlyIfTheOwnerSaysSo) {
  const FrameIndex near_the_end = kTimeline.extent.end - 50;
  EXPECT_EQ(saved_after(kTimeline.extent.end - 100, Place{near_the_end}), near_the_end);
  EXPECT_EQ(saved_after(kTimeline.extent.end - 100, Place{near_the_end, true}), 0);
}

TEST_F(ForADistantPlayer, APlaceThatIsNamedDuringAPauseIsSavedOnce) {
  Home& home = watch(named, 1000);
  run(1s);
  home.box.pause(now);
  home.box.reached({900});
  run(30s);
  EXPECT_THAT(home.saves, testing::ElementsAre(900));
}

TEST_F(Field, FilmThatWasDiscardedComesAgain) {
  Home& home = watch(options());
  run(3s);
  home.box.pause(now);
  run(3s);
  const std::uint64_t before = home.film_packets;
  home.frames.clear();
  home.box.discard_film();
  home.box.jump(now, 0);
  run(300ms);
  EXPECT_GT(home.film_packets, before);
  run(5s);
  EXPECT_TRUE(home.unharmed());
}

TEST_F(Field, FilmThatTheOwnerHasNeedsOnlyItsFirstPacket) {
  Options sharing = options();
  sharing.keep_bytes = false;
  sharing.borrows = true;
  Home& home = watch(sharing);
  home.has_all_film = true;
  run(2s);
  home.line_loss = [](Address, ByteView datagram) {
    return is_film(datagram) && wire::read_header(datagram)->index == 1;
  };
  const Counters before = home.box.counters();
  run(5s);
  EXPECT_TRUE(home.unharmed());
  EXPECT_EQ(home.box.counters().fetches + home.box.counters().mended,
            before.fetches + before.mended);
}

TEST_F(Field, FilmThatTheOwnerLendsIsNotSentAtAllAndPlayGoesOnPastIt) {
  Options sharing = options();
  sharing.keep_bytes = false;
  sharing.borrows = true;
  Home& home = watch(sharing);
  home.lends_until = kTimeline.block_from(7);
  run(2s);
  EXPECT_GT(home.frames.size(), 25);
  EXPECT_EQ(home.film_packets, 0);
  run(10s);
  EXPECT_TRUE(home.unharmed());
  EXPECT_GT(home.frames.back().second, kTimeline.frame_at(11));
}

class TrailingBox : public Field, public testing::WithParamInterface<bool> {};

TEST_P(TrailingBox, IsSentFilmBeyondItsWindowUnlessItBorrows) {
  watch(options(), kTimeline.frame_at(45));
  run(2s);
  Options trailing = options();
  trailing.buffer = 30;
  trailing.keep_bytes = false;
  trailing.borrows = GetParam();
  BlockIndex furthest = 0;
  watch(trailing).line_loss = [&](Address, ByteView datagram) {
    if (is_film(datagram)) furthest = std::max(furthest, wire::read_header(datagram)->block.index);
    return false;
  };
  run(8s);
  EXPECT_EQ(kTimeline.start_of(furthest) > 45, !GetParam());
}

INSTANTIATE_TEST_SUITE_P(Borrows, TrailingBox, testing::Bool());

TEST_F(Field, AFrozenBoxPlaysOnFromWhereItWas) {
  Home& home = watch(options(), kTimeline.extent.end - 500);
  run(3s);
  const FrameIndex last = home.frames.back().second;
  home.frames.clear();
  home.stopped = true;
  run(30s);
  home.stopped = false;
  run(2s);
  EXPECT_FALSE(home.ending);
  ASSERT_TRUE(home.unharmed());
  EXPECT_EQ(home.frames.front().second, last + 1);
  EXPECT_EQ(home.saves.back(), last + 1);
}

TEST_F(Field, AnEndingThatWasLostIsNotTakenForSeen) {
  Home& home = watch(options(), kTimeline.extent.end - 250);
  run(2s);
  home.line_loss = loses_film;
  run(12s);
  ASSERT_EQ(home.ending, CloseReason::kEnd);
  EXPECT_EQ(home.saves.back(), home.frames.back().second);
}

}  // namespace
}  // namespace kvod::box::test
