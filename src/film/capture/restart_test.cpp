// A recorder finds its place in the feed from a cursor alone, however the feed's clock has jumped.

#include "film/capture/test_feed.h"

namespace kvod::capture::test {
namespace {

constexpr Seconds kLeadIn = 10;       // that a spool keeps
constexpr Seconds kLongestSlip = 10;  // of these titles behind the air

// What one block shows. No two pictures of a feed have the same time and arrival.
struct Shown {
  std::vector<bool> frames;  // whether each has a picture
  std::int64_t first_arrival_ms = 0;
  std::uint64_t last_pts = 0;

  bool operator==(const Shown&) const = default;
  friend std::ostream& operator<<(std::ostream& out, const Shown& shown) {
    return out << std::ranges::count(shown.frames, true) << " pictures that came from "
               << shown.first_arrival_ms << ", until " << shown.last_pts;
  }
};

Shown plan(Ear& ear, const Order& order, BlockIndex block, Cursor& cursor) {
  const Layout layout = ear.cutter.plan(order, block, cursor);
  cursor = layout.cursor;
  cursor.clear_pictures();  // so that the clock and the dates alone must do
  Shown shown{.first_arrival_ms = ms_of(ear.cutter.arrival_of(layout).value_or(Date())),
              .last_pts = cursor.last_pts()};
  for (const Layout::Frame& frame : layout.frames) {
    shown.frames.push_back(frame.picture.has_value());
  }
  return shown;
}

// A feed as one recorder that never stops records it.
struct Unbroken {
  // One that is behind the air has late pictures in time for their frames.
  Unbroken(const Feed& feed, Seconds lag) : behind(lag) {
    Ear ear(feed);
    ear.hear_until(to_date(kBegins + 3));
    order.add_feeds();
    order.set_until_ms(ms_of(to_date(kBegins + feed.back().at + kLongestSlip)));
    *order.mutable_format() = ear.cutter.survey(to_date(kBegins), kStreamKbps).value();
    timeline = timeline_of(order);
    Cursor cursor = first_cursor(order);
    for (BlockIndex block = 0; block < timeline.blocks(); ++block) {
      hear_for(block, ear);
      cursors.push_back(cursor);
      blocks.push_back(plan(ear, order, block, cursor));
    }
  }

  void hear_for(BlockIndex block, Ear& ear) const {
    ear.hear_until(after(air_date(timeline, timeline.first_frame(block + 1)), behind), order);
  }

  // As a take does: it reads the stored cursors from the first on, and may skip most of them.
  void expect_the_same_from(BlockIndex next, Ear& ear, bool skips) const {
    hear_for(next, ear);
    for (BlockIndex block = 0; block < next; ++block) {
      if (skips && block > 0 && block < next - 2) continue;
      ear.cutter.plan(order, block, cursors.at(skips && block == next - 2 ? 0 : block));
    }
    Cursor cursor = cursors.at(next);
    for (BlockIndex block = next; block < timeline.blocks(); ++block) {
      hear_for(block, ear);
      ASSERT_EQ(plan(ear, order, block, cursor), blocks.at(block))
          << "block " << block << ", after " << next << (skips ? " were skipped" : " were read");
    }
  }

  Seconds behind;
  Order order;
  Timeline timeline;
  std::vector<Cursor> cursors;  // before each block
  std::vector<Shown> blocks;
};

Feed since(Feed feed, Seconds time) {
  std::erase_if(feed, [time](const Burst& burst) { return burst.at < time; });
  return feed;
}

// The parameter is the feed's group of pictures: one that can be kept, and one that is too long.
class ACutter : public testing::TestWithParam<int> {
 protected:
  // The encoder starts again, with its clock so far from where it would have been.
  void send(int pictures, Seconds jump = 0, Seconds pause = 0) {
    clock += to_ticks(pause + jump);
    now += pause;
    const auto clock_of = [this](int number) {
      return kLap + wrap(clock) + to_ticks(kCadence.time_of(number));
    };
    coding.first_number = static_cast<int>(feed.size());  // or its packets would pass for copies
    Feed part = make_feed(GetParam(), clock_of, coding);
    if (has_few_timestamps) drop_most_timestamps(part);
    part.resize(pictures);
    for (const Burst& burst : part) feed.push_back({now + burst.at, burst.bytes});
    clock += to_ticks(kCadence.time_of(pictures));
    now += kCadence.time_of(pictures);
  }

  Coding coding{.grainy = true};
  bool has_few_timestamps = false;
  Feed feed;
  Seconds now = 0;
  Ticks clock = kLap - to_ticks(12);
};

TEST_P(ACutter, ThatRestartsFromItsSpoolAnywhereRecordsTheSamePictures) {
  constexpr std::array kJumps{-3600.0, -25.0, -12.0, -7.013, -5.0, -2.0, -0.4, 3.0, 25.0, 3600.0};
  constexpr std::array kPauses{0.0, 0.0, 0.2, 2.0, 5.0, 12.0};
  for (std::uint64_t seed = 1; seed <= 7; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    feed.clear();
    now = 0;
    coding.b_frames = seed % 3 == 1 ? 2 : 0;
    has_few_timestamps = seed % 3 == 2;
    send(kPictures);
    for (int part = 0; part < 5; ++part) {
      const int pictures = 24 + static_cast<int>(random.below(kPictures - 24));
      const Seconds jump = kJumps.at(random.below(kJumps.size()));
      send(pictures, jump, kPauses.at(random.below(kPauses.size())));
    }
    const Unbroken whole(feed, seed % 2 == 0 ? 1 : 60);
    std::ptrdiff_t recorded = 0;
    for (const Shown& shown : whole.blocks) recorded += std::ranges::count(shown.frames, true);
    EXPECT_EQ(recorded, std::ssize(feed));
    for (int restart = 0; restart < 8; ++restart) {
      const auto next = static_cast<BlockIndex>(
          random.below(static_cast<std::uint64_t>(now / whole.timeline.block_length())));
      const Date stored = heard_until(whole.timeline, next, whole.cursors.at(next));
      const Seconds kept = to_seconds(stored - to_date(kBegins)) - kLeadIn;
      Ear ear(since(feed, kept), kept);
      whole.expect_the_same_from(next, ear, restart % 2 == 0);
    }
  }
}

TEST_P(ACutter, ThatWasAwayAsTheClockWentBackRecordsNoOldPictureAgain) {
  send(kPictures);
  send(kPictures, -5);
  const Unbroken whole(feed, 1);
  std::erase_if(feed, [](const Burst& burst) { return burst.at > 7 && burst.at < 8; });
  for (const bool skips : {false, true}) {
    Ear ear(feed);
    whole.expect_the_same_from(22, ear, skips);
  }
}

TEST_P(ACutter, ThatWasHeldUpFromTheStartOrAcrossAJumpGoesOnWhereItsTwinLeftOff) {
  send(kPictures);
  send(kPictures, -5);
  const Unbroken whole(feed, 1);
  for (const Seconds from : {0, 3}) {
    Feed held_up = feed;
    for (Burst& burst : held_up) burst.at = burst.at < from ? burst.at : std::max(burst.at, 14.0);
    Ear ear(held_up);
    ear.hear_until(Date::max(), whole.order);
    for (BlockIndex block = 0; block < whole.timeline.blocks(); ++block) {
      Cursor cursor = whole.cursors.at(block);
      const Shown shown = plan(ear, whole.order, block, cursor);
      // The first picture after the jump has no place but by its arrival.
      if (whole.timeline.first_frame(block) == kPictures) continue;
      EXPECT_EQ(shown.frames, whole.blocks.at(block).frames) << from << " " << block;
      EXPECT_EQ(shown.last_pts, whole.blocks.at(block).last_pts) << from << " " << block;
    }
  }
}

TEST_P(ACutter, ThatHearsTheFeedLongBeforeItsTwinGoesOnWhereThatLeftOff) {
  send(kPictures);
  send(kPictures);
  const Unbroken whole(feed, 1);
  for (const Seconds sooner : {2, 4, 8}) {
    SCOPED_TRACE(sooner);
    Feed early = feed;
    for (Burst& burst : early) burst.at -= sooner;
    Ear ear(early);
    for (BlockIndex block = 0; block < whole.timeline.blocks(); ++block) {
      whole.hear_for(block, ear);
      Cursor cursor = whole.cursors.at(block);
      ASSERT_EQ(plan(ear, whole.order, block, cursor).frames, whole.blocks.at(block).frames)
          << block;
    }
  }
}

TEST_P(ACutter, WhoseShorterPathOpensLateKeepsWhatItsTwinHasYetToHear) {
  for (int part = 0; part < 3; ++part) send(kPictures);
  const Unbroken whole(feed, 1);
  Feed early = since(feed, 6);
  for (Burst& burst : early) burst.at -= 4;
  Ear ear(early);
  for (BlockIndex block = 0; block < whole.timeline.blocks(); ++block) {
    whole.hear_for(block, ear);
    Cursor cursor = whole.cursors.at(block);
    const Shown shown = plan(ear, whole.order, block, cursor);
    if (whole.timeline.time_of(whole.timeline.first_frame(block)) < 9) continue;
    ASSERT_EQ(shown.last_pts, whole.blocks.at(block).last_pts) << block;
  }
}

TEST_P(ACutter, FollowsCursorsOfTheFourthReleaseThoughTheTitleIsBehindTheAir) {
  send(kPictures);
  send(kPictures);
  send(kPictures);
  for (Burst& burst : feed) burst.at = burst.at < 4 ? burst.at : std::max(burst.at, 10.0);
  Unbroken whole(feed, 1);
  for (Cursor& cursor : whole.cursors) {
    Cursor old;
    old.set_offset(cursor.offset());
    old.set_last_pts(cursor.last_pts());
    cursor = old;
  }
  Ear ear(since(feed, 11), 11);
  whole.expect_the_same_from(43, ear, true);
}

INSTANTIATE_TEST_SUITE_P(Groups, ACutter, testing::Values(12, 40));

}  // namespace
}  // namespace kvod::capture::test
