// Hours of a feed whose clock does not keep to the cluster's.

#include "film/capture/cut/layout.h"

#include <gmock/gmock.h>

#include "base/core/random.h"
#include "film/capture/turn.h"

namespace kvod::capture {
namespace {

constexpr Seconds kLength = 6 * 3600;

struct Outcome {
  std::int64_t pictures = 0;  // that were shown, each after the one before
  int repeats = 0;
  int longest_repeat = 0;
  double kept_share = 0;  // of the blocks, which are each one of the feed's groups
  Ticks worst_slip = 0;   // of the sound, from one frame to the next
  Ticks worst_skew = 0;   // of the sound from its picture
};

// `lateness` gives how long after its own time each picture arrives.
Outcome lay_out_all(Cadence cadence, bool keeps_groups,
                    const std::function<Seconds(Seconds)>& lateness) {
  const Timeline timeline{cadence, {.end = cadence.frame_at(kLength), .live_since = Date()}};
  const Ticks first = kLap - to_ticks(kLength / 2);
  const auto stamp_of = [&](std::int64_t picture) {
    const Seconds time = cadence.time_of(picture);
    return Stamp{wrap(first + to_ticks(time)), to_date(time + lateness(time)),
                 picture % cadence.frames_per_block};
  };
  Outcome outcome;
  Cursor cursor;
  cursor.set_offset(first);
  Ticks sound_offset = first;
  int repeated = 0;
  for (BlockIndex block = 0; block < timeline.blocks(); ++block) {
    const Date cut_at = to_date(timeline.start_of(block + 1) + Turn::kPatience);
    std::vector<Stamp> heard;
    while (std::ssize(heard) <= cadence.frames_per_block) {
      const Stamp next = stamp_of(outcome.pictures + std::ssize(heard));
      if (next.arrival > cut_at) break;
      heard.push_back(next);
    }
    const Layout layout = lay_out(timeline, block, cursor, heard, keeps_groups);
    cursor = layout.cursor;
    if (!cursor.flawed() && heard[0].since_key == 0) outcome.kept_share += 1.0 / timeline.blocks();
    FrameIndex number = timeline.first_frame(block);
    std::size_t shown = 0;
    for (const Layout::Frame& frame : layout.frames) {
      const Ticks time = to_ticks(cadence.time_of(number++));
      const Ticks before = std::exchange(sound_offset, frame.offset.value_or(0));
      outcome.worst_slip =
          std::max(outcome.worst_slip, std::abs(ticks_between(before, sound_offset)));
      repeated = frame.picture ? 0 : repeated + 1;
      outcome.longest_repeat = std::max(outcome.longest_repeat, repeated);
      outcome.repeats += frame.picture ? 0 : 1;
      if (!frame.picture) continue;
      if (*frame.picture != shown++) return outcome;
      ++outcome.pictures;
      const Ticks skew = ticks_between(sound_offset + time, heard[*frame.picture].pts);
      outcome.worst_skew = std::max(outcome.worst_skew, std::abs(skew));
    }
  }
  return outcome;
}

std::function<Seconds(Seconds)> drifting(double parts_per_million) {
  return [parts_per_million, random = Random(1)](Seconds time) mutable {
    return time * parts_per_million / 1e6 + random.between(0, 0.3);
  };
}

constexpr std::array kCadences{Cadence{12, 25, 1}, Cadence{30, 30'000, 1001},
                               Cadence{12, 24'000, 1001}};

TEST(Layout, ASlowFeedIsStretchedWithNoGapAndItsSoundInStep) {
  for (const Cadence& cadence : kCadences) {
    for (const double parts_per_million : {60, 400}) {
      for (const bool keeps_groups : {false, true}) {
        SCOPED_TRACE(testing::Message() << cadence.rate_num << " " << parts_per_million);
        const Outcome outcome = lay_out_all(cadence, keeps_groups, drifting(parts_per_million));
        EXPECT_NEAR(cadence.time_of(outcome.pictures), kLength * (1 - parts_per_million / 1e6), 2);
        EXPECT_EQ(outcome.longest_repeat, 1);
        EXPECT_LE(outcome.worst_slip, 2);
        EXPECT_LE(seconds_of(outcome.worst_skew), 0.55 * cadence.time_of(1));
      }
    }
  }
}

TEST(Layout, TheGroupsOfASlowFeedAreKeptAgainAfterEachStretch) {
  for (const Cadence& cadence : kCadences) {
    EXPECT_GT(lay_out_all(cadence, true, drifting(60)).kept_share, 0.8);
  }
}

// Each clip has a clock of its own, and ends within a group.
std::vector<Stamp> spliced_clips(const Cadence& cadence) {
  constexpr int kClip = 57;
  std::vector<Stamp> stamps;
  for (int picture = 0; picture < 40 * kClip; ++picture) {
    const Seconds time = cadence.time_of(picture);
    const int clip = picture / kClip;
    stamps.push_back(
        {to_ticks(time + 1000 * clip), to_date(time), picture % kClip % cadence.frames_per_block});
  }
  return stamps;
}

TEST(Layout, TheWaitsAtSplicesDoNotAddUp) {
  const Timeline timeline{{25, 25, 1}, {.end = 2000, .live_since = Date()}};
  const std::vector<Stamp> stamps = spliced_clips(timeline);
  std::span<const Stamp> left = stamps;
  Cursor cursor;
  for (BlockIndex block = 0; block < timeline.blocks(); ++block) {
    const Layout layout = lay_out(timeline, block, cursor, left, true);
    cursor = layout.cursor;
    std::size_t shown = 0;
    for (const Layout::Frame& frame : layout.frames) {
      ASSERT_TRUE(!frame.picture || frame.picture == shown++);
    }
    left = left.subspan(shown);
  }
  EXPECT_GE(stamps.size() - left.size(), 2000 - 38);
}

TEST(Layout, AClipThatFollowsAHoleIsNotPulledIntoItThoughTheTitleIsBehindTheAir) {
  const Timeline timeline{{25, 25, 1}, {.end = 2000, .live_since = Date()}};
  const std::vector<Stamp> stamps = spliced_clips(timeline);
  Cursor cursor;
  cursor.set_lead_ms(3000);
  EXPECT_TRUE(lay_out(timeline, 10, cursor, std::span(stamps).subspan(228), false).cursor.blank());
  EXPECT_TRUE(
      lay_out(timeline, 10, cursor, std::span(stamps).subspan(175), false).frames[0].picture);
}

TEST(Layout, AFastFeedLosesNothing) {
  const Outcome outcome = lay_out_all({}, true, drifting(-400));
  EXPECT_EQ(outcome.pictures, Cadence().frame_at(kLength));
  EXPECT_EQ(outcome.worst_slip, 0);
}

TEST(Layout, AFeedThatIsLateOnlyForAWhileIsNotStretched) {
  const Outcome outcome =
      lay_out_all({}, true, [](Seconds time) { return std::fmod(time, 60) < 50 ? 0.9 : 0; });
  EXPECT_EQ(outcome.repeats, 0);
  EXPECT_EQ(outcome.worst_slip, 0);
}

}  // namespace
}  // namespace kvod::capture
