// The faults of a feed, through the reader and the cutter.

#include "film/capture/test_feed.h"
#include "film/media/ts/packet.h"

namespace kvod::capture::test {
namespace {

// In the order in which they first show.
std::vector<int> distinct(std::vector<int> pictures) {
  std::erase(pictures, kSlate);
  pictures.erase(std::ranges::unique(pictures).begin(), pictures.end());
  return pictures;
}

std::ptrdiff_t frame_of(const Recording& recording, int picture) {
  return std::ranges::find(recording.pictures, picture) - recording.pictures.begin();
}

// The greatest difference from the sound that was sent with these pictures. A slip of one sample
// would make it 0.02. Mono is 3 dB lower in each of two channels.
double worst_of_sound(const Recording& recording, int from, int until) {
  constexpr std::int64_t kEach = SoundReel::kRate / 25;
  const std::int64_t shift = (frame_of(recording, from) - from) * kEach;
  double worst = 0;
  for (std::int64_t sample = from * kEach; sample < until * kEach; ++sample) {
    worst = std::max(worst, std::abs(recording.sounds.at(0).at(sample + shift) -
                                     tone_at(sample) / std::numbers::sqrt2));
  }
  return worst;
}
constexpr double kInaudible = 0.02;

// The parameter is the feed's group of pictures: one that can be kept, and one that is too long.
class AFeed : public testing::TestWithParam<int> {
 protected:
  static constexpr Seconds kLength = 7.6;
};

TEST_P(AFeed, IsRecordedWholeByTwoRecordersInTurnAcrossAWrapOfItsClock) {
  const Feed feed = steady_feed(GetParam(), kLap - to_ticks(4));
  const Recording recording = record({feed, feed}, kLength);
  EXPECT_EQ(recording.pictures, numbers(0, kPictures));
  EXPECT_EQ(recording.kept, GetParam() == 12 ? 16 : 0);
  EXPECT_LT(worst_of_sound(recording, 5, kPictures - 5), kInaudible);
}

TEST_P(AFeed, LosesNothingThatEitherRecorderHeard) {
  Feed first = steady_feed(GetParam());
  Feed second = first;
  first.erase(first.begin() + 90, first.begin() + 110);
  second.erase(second.begin() + 20, second.begin() + 25);
  const Recording recording = record({first, second}, kLength);
  EXPECT_EQ(recording.pictures, numbers(0, kPictures));
  EXPECT_LT(worst_of_sound(recording, 5, kPictures - 5), kInaudible);
}

TEST_P(AFeed, ThatDropsOutLeavesAGapOfTheTrueLength) {
  Feed feed = steady_feed(GetParam());
  feed.erase(feed.begin() + 80, feed.begin() + 120);
  const Recording recording = record({feed}, kLength);
  EXPECT_EQ(frame_of(recording, 79), 79);
  EXPECT_EQ(recording.pictures.at(100), kSlate);
  EXPECT_EQ(frame_of(recording, 120), 120);
  EXPECT_LT(worst_of_sound(recording, 125, kPictures - 5), kInaudible);
}

TEST_P(AFeed, ThatDropsOutAnywhereShowsNoEarlierPictureAfterItsSlates) {
  const Feed whole = in_packets(grainy_feed(GetParam()));
  for (const int cut : {0, 4, 9, 34}) {
    Feed feed = whole;
    feed.erase(find_picture(feed, 60) + cut, find_picture(feed, 150) + cut * 7 % 16);
    const std::vector<int> pictures = record({feed}, kLength).pictures;
    const auto after_the_slates = std::find(pictures.rbegin() + 12, pictures.rend(), kSlate).base();
    EXPECT_GE(*after_the_slates, 140) << cut;
  }
}

TEST_P(AFeed, ThatDropsOutWithinAPictureShowsItNoMoreThoughTheCountFits) {
  Feed feed = in_packets(grainy_feed(GetParam()));
  const auto goes_on = [](const Burst& packet) {
    return pid_of(packet.bytes) == kPicturePid && !ts::begins_unit(packet.bytes);
  };
  const auto first_lost = std::find_if(find_picture(feed, 62), feed.end(), goes_on);
  feed.erase(first_lost,
             std::find_if(find_picture(feed, 146), feed.end(), [&](const Burst& packet) {
               return goes_on(packet) && packet.bytes[3] % 16 == first_lost->bytes[3] % 16;
             }));
  const std::vector<int> pictures = record({feed}, kLength).pictures;
  EXPECT_THAT(std::vector(pictures.begin() + 100, pictures.end()),
              testing::Each(testing::AnyOf(kSlate, testing::Ge(146))));
}

TEST_P(AFeed, WhoseClockJumpsGoesOnInStep) {
  for (const Seconds jump : {3600.0, 5.0, -2.0, -3600.0}) {
    SCOPED_TRACE(jump);
    const Feed feed = make_feed(GetParam(), [jump](int number) {
      return to_ticks(7200 + kCadence.time_of(number) + (number >= 120 ? jump : 0));
    });
    const Recording recording = record({feed, feed}, kLength + 1);
    EXPECT_EQ(distinct(recording.pictures), numbers(0, kPictures));
    EXPECT_LE(frame_of(recording, 120), 120 + 12);
    EXPECT_LT(worst_of_sound(recording, 125, kPictures - 5), kInaudible);
  }
}

TEST_P(AFeed, WhoseClockGoesBackALittleKeepsTheSoundOfBothSidesInABacklog) {
  for (const Seconds jump : {-0.4, -2.2}) {
    const Feed feed = make_feed(GetParam(), [jump](int number) {
      return to_ticks(7200 + kCadence.time_of(number) + (number >= 120 ? jump : 0));
    });
    const Recording recording = record({feed}, kLength + 1, 0, 2 * kLength);
    EXPECT_LT(worst_of_sound(recording, 5, 115), kInaudible) << jump;
    EXPECT_LT(worst_of_sound(recording, 125, kPictures - 5), kInaudible) << jump;
  }
}

TEST_P(AFeed, WithFewTimestampsKeepsItsSoundWhenItsClockGoesBackALittle) {
  Feed feed = make_feed(GetParam(), [](int number) {
    return to_ticks(7200 + kCadence.time_of(number) - (number >= 120 ? 0.4 : 0));
  });
  drop_most_timestamps(feed);
  const Recording recording = record({feed}, kLength + 1, 0, 2 * kLength);
  EXPECT_LT(worst_of_sound(recording, 5, 115), kInaudible);
  EXPECT_LT(worst_of_sound(recording, 140, kPictures - 5), kInaudible);
  EXPECT_LT(worst_of_sound(recording, 125, 140), kInaudible);
}

TEST_P(AFeed, ThatIsHeldUpAndThenComesInABurstLosesNoFrame) {
  Feed feed = steady_feed(GetParam());
  for (int number = 90; number < 165; ++number) feed[number].at = feed[165].at;
  const Recording recording = record({feed}, kLength + 4);
  EXPECT_EQ(distinct(recording.pictures), numbers(0, kPictures));
  EXPECT_LT(worst_of_sound(recording, 100, kPictures - 5), kInaudible);
}

TEST_P(AFeed, ThatWasHeardLongBeforeARestartIsNotRecordedAgain) {
  Ear ear(steady_feed(GetParam()));
  ear.hear_until(to_date(kBegins + kLength));
  Order order;
  order.add_feeds();
  order.set_until_ms(ms_of(to_date(kBegins + 200)));
  *order.mutable_format() = ear.cutter.survey(to_date(kBegins), kStreamKbps).value();
  constexpr BlockIndex kNext = 250;
  Cursor twins = first_cursor(order);
  twins.set_last_pts(steady_clock(timeline_of(order).first_frame(kNext) - 1));
  EXPECT_TRUE(ear.cutter.plan(order, kNext, twins).cursor.blank());
}

TEST_P(AFeed, ThatOverfillsItsBacklogLosesOneRunOfPictures) {
  const Ear ear(grainy_feed(GetParam()));
  Backlog backlog(60'000);
  PictureReel reel;
  for (const FeedPacket& packet : ear.unheard()) {
    if (!packet.sound_track) backlog.push(packet);
    while (packet.arrival > to_date(kBegins + 4) && !backlog.empty()) reel.add(backlog.pop());
  }
  std::vector<int> kept;
  for (const Picture& picture : reel.first(kPictures)) kept.push_back(number_on(*picture.frame));
  ASSERT_TRUE(std::ranges::is_sorted(kept));
  const auto after_the_gap = std::ranges::upper_bound(kept, 90);
  EXPECT_EQ(std::vector(kept.begin(), kept.begin() + 12), numbers(0, 12));
  EXPECT_EQ(std::vector(after_the_gap, kept.end()),
            numbers(GetParam() == 12 ? 108 : 120, kPictures));
}

TEST_P(AFeed, ThatWasAwaySaysHowLongItHasNothingFor) {
  Feed feed = steady_feed(GetParam());
  feed.erase(feed.begin() + 60, feed.begin() + 160);
  Ear ear(feed);
  ear.hear_until(to_date(kBegins + kLength));
  Order order;
  order.add_feeds();
  order.set_until_ms(ms_of(to_date(kBegins + kLength)));
  *order.mutable_format() = ear.cutter.survey(to_date(kBegins), kStreamKbps).value();
  Cursor cursor = first_cursor(order);
  BlockIndex promised = 0;
  for (BlockIndex block = 0; block < timeline_of(order).blocks(); ++block) {
    const Layout layout = ear.cutter.plan(order, block, cursor);
    cursor = layout.cursor;
    promised = std::max(promised, layout.blank_until);
    EXPECT_TRUE(cursor.blank() || block >= promised) << block;
  }
  EXPECT_GE(promised, 11);
}

TEST_P(AFeed, ThatIsStretchedRepeatsOnePictureAndItsSoundHasNoBreak) {
  const Feed feed = steady_feed(GetParam());
  const Recording recording =
      record({feed, feed}, kLength, to_ticks(kCadence.time_of(1)) / 2 + 200);
  std::vector<int> expected = numbers(0, kPictures - 1);
  expected.insert(expected.begin() + 100, 99);
  EXPECT_EQ(recording.pictures, expected);
  const std::span sound =
      std::span(recording.sounds.at(0)).subspan(SoundReel::kRate).first(280'000);
  const auto clicks = [](float one, float next) { return std::abs(next - one) > 2 * kInaudible; };
  const auto is_quiet = [](float sample, float most) { return std::abs(sample) < most; };
  EXPECT_EQ(std::ranges::adjacent_find(sound, clicks), sound.end());
  EXPECT_TRUE(std::ranges::search_n(sound, 48, 0.1F, is_quiet).empty());
}

TEST_P(AFeed, WithOneWildTimestampKeepsItsLength) {
  const Feed feed = make_feed(GetParam(), [](int number) {
    return to_ticks(10 + kCadence.time_of(number) + (number == 119 ? 20'000 : 0));
  });
  const Recording recording = record({feed}, kLength + 1);
  EXPECT_EQ(distinct(recording.pictures), numbers(0, kPictures));
  EXPECT_LE(frame_of(recording, kPictures - 1), kPictures + 12);
}

TEST_P(AFeed, WhoseSoundTrailsItsPicturesLosesNoneOfIt) {
  for (const int lag : {33, 42}) {
    const Feed feed = move_sound(steady_feed(GetParam()), [lag](int burst) { return burst + lag; });
    const Recording recording = record({feed, feed}, kLength - 2);
    EXPECT_EQ(recording.pictures, numbers(0, static_cast<int>(recording.pictures.size())));
    EXPECT_LT(worst_of_sound(recording, 5, 120), kInaudible) << lag;
  }
}

TEST_P(AFeed, LosesNoSoundThatEitherRecorderHeard) {
  const Feed whole = steady_feed(GetParam());
  const Feed muted = move_sound(whole, [](int burst) {
    return burst >= 90 && burst < 126 ? std::nullopt : std::optional(burst);
  });
  EXPECT_LT(worst_of_sound(record({muted, whole}, kLength), 5, kPictures - 5), kInaudible);
}

TEST_P(AFeed, IsReadByTheCodecsInItsLatestTable) {
  constexpr int kRestart = 120;
  Feed feed = make_feed(
      GetParam(), [](int number) { return to_ticks(10 + kCadence.time_of(number % kRestart)); });
  const std::ptrdiff_t sounds =
      Ear(Feed(feed.begin() + kRestart, feed.end())).unheard(AV_CODEC_ID_AAC);
  for (Burst& burst : std::span(feed).first(kRestart)) {
    edit_tables(burst, [](std::span<std::uint8_t> table) {
      const std::span streams = table.subspan(12 + table[11]);
      streams[0] = 0x24;               // HEVC
      streams[5 + streams[4]] = 0x81;  // AC-3
    });
  }
  const Ear ear(feed);
  EXPECT_EQ(ear.unheard(AV_CODEC_ID_H264), kPictures - kRestart);
  EXPECT_EQ(ear.unheard(AV_CODEC_ID_AAC), sounds);
}

TEST_P(AFeed, WithAnyTablesStillGivesAWholeTitle) {
  const Feed sound = steady_feed(GetParam());
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Random random(seed);
    Feed feed = sound;
    for (Burst& burst : std::span(feed).subspan(80)) {
      Burst tables = sound.front();
      edit_tables(tables, [&](std::span<std::uint8_t> table) {
        table[random.below(table.size())] = random.next();
      });
      burst.bytes.insert(burst.bytes.begin(), tables.bytes.begin(), tables.bytes.end());
    }
    EXPECT_EQ(frame_of(record({feed}, 5), 70), 70) << seed;
  }
}

// `record` checks that every frame of the title is there, and decodes.
TEST_P(AFeed, OfAnyDamagedBytesStillGivesAWholeTitle) {
  const Feed sound = steady_feed(GetParam());
  int recorded = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Feed feed = sound;
    for (int damage = 0; damage < 10 << seed % 6; ++damage) {
      Bytes& bytes = feed[random.below(feed.size())].bytes;
      // Headers are where the parsers decide most.
      const std::size_t at =
          random.below(bytes.size() / 188) * 188 + random.below(seed % 2 == 0 ? 188 : 24);
      bytes[at] = random.next();
    }
    recorded += record({feed}, 5).pictures.empty() ? 0 : 1;
  }
  EXPECT_GE(recorded, 9);
}

TEST_P(AFeed, WithFewTimestampsKeepsEveryPicture) {
  Feed feed = steady_feed(GetParam());
  drop_most_timestamps(feed);
  const Recording recording = record({feed, feed}, kLength);
  EXPECT_EQ(recording.pictures, numbers(0, kPictures));
  EXPECT_EQ(recording.kept, GetParam() == 12 ? 16 : 0);
}

TEST_P(AFeed, StampedInMillisecondsHasItsTrueRate) {
  for (const AVRational rate : {AVRational{60, 1}, {60'000, 1001}, {30'000, 1001}, {24, 1}}) {
    Feed feed = make_feed(GetParam(),
                          [rate](int number) {
                            return to_ticks(10 + std::round(1000 * number / av_q2d(rate)) / 1000);
                          },
                          {.rate = rate});
    for (int number = 0; number < kPictures; ++number) feed[number].at = number / av_q2d(rate);
    const Recording recording = record({feed}, 2);
    EXPECT_EQ(recording.format.rate_num(), rate.num);
    EXPECT_EQ(recording.format.rate_den(), rate.den);
    EXPECT_EQ(recording.pictures, numbers(0, static_cast<int>(recording.pictures.size())));
  }
}

TEST_P(AFeed, ThatDropsOutAfterADelayLeavesAGapOfTheTrueLength) {
  Feed feed = steady_feed(GetParam());
  for (int number = 70; number < 190; ++number) feed[number].at = feed[190].at;
  const Feed later = steady_feed(GetParam(), to_ticks(10 + kCadence.time_of(kPictures + 60)));
  for (Burst burst : later) {
    burst.at += kCadence.time_of(kPictures + 60);
    feed.push_back(burst);
  }
  const Recording recording = record({feed}, 17);
  const std::ptrdiff_t last = frame_of(recording, kPictures - 1);
  EXPECT_EQ(recording.pictures.at(last + 30), kSlate);
  EXPECT_EQ(recording.pictures.at(last + 62), 1);
}

void expect_flawless(const Recording& recording) {
  EXPECT_EQ(recording.pictures, numbers(0, kPictures));
  EXPECT_EQ(recording.flawed, 0);
  EXPECT_LT(worst_of_sound(recording, 5, kPictures - 5), kInaudible);
}

TEST_P(AFeed, WhosePacketsComeTwiceIsFlawless) {
  const Feed packets = in_packets(grainy_feed(GetParam()));
  for (const std::ptrdiff_t together : {1, 7}) {
    Feed feed;
    for (auto at = packets.begin(); at != packets.end(); ++at) {
      if ((at - packets.begin()) % 50 == 49) feed.insert(feed.end(), at - together, at);
      feed.push_back(*at);
    }
    expect_flawless(record({feed}, kLength));
  }
}

TEST_P(AFeed, ThatStallsInOrBetweenPicturesIsFlawless) {
  const Feed packets = in_packets(grainy_feed(GetParam()));
  for (const auto& [number, into] : {std::pair(120, 2), {119, 1}, {121, 1}, {122, 0}}) {
    SCOPED_TRACE(number);
    Feed feed = packets;
    for (Burst& packet : std::span(find_picture(feed, number) + into, feed.end())) {
      packet.at = std::max(packet.at, kCadence.time_of(number) + 0.7);
    }
    expect_flawless(record({feed}, kLength));
  }
}

TEST_P(AFeed, ThatMovesToOtherPidsIsFlawless) {
  Feed feed = grainy_feed(GetParam());
  for (Burst& burst : std::span(feed).subspan(120)) {
    edit_tables(burst, [](std::span<std::uint8_t> table) {
      const std::span streams = table.subspan(12 + table[11]);
      table[5] += 2;  // the version
      table[8] = streams[1] = streams[6 + streams[4]] = 0xE2;
    });
    for (std::size_t at = 0; at < burst.bytes.size(); at += kPacketBytes) {
      if ((burst.bytes[at + 1] & 0x1F) == 1) ++burst.bytes[at + 1];
    }
  }
  expect_flawless(record({feed}, kLength));
}

TEST_P(AFeed, WithBytesBetweenItsPacketsIsFlawless) {
  for (const std::size_t size : {192, 204}) {
    Feed feed = in_packets(steady_feed(GetParam()));
    for (Burst& packet : feed) packet.bytes.resize(size);
    expect_flawless(record({feed}, kLength));
  }
}

// HEVC's decoder reports no damage, so only the counters can tell.
TEST_P(AFeed, ThatLosesPartOfAKeyFrameIsFlawedForThatWholeGroup) {
  Feed feed = in_packets(grainy_feed(GetParam(), VideoCodec::kHevc));
  const Feed whole = feed;
  feed.erase(find_picture(feed, 120) + 2);
  EXPECT_EQ(record({feed}, kLength).flawed, (GetParam() + 11) / 12);
  expect_flawless(record({feed, whole}, kLength));
}

TEST_P(AFeed, WhosePicturesAloneDropOutShowsNoOldOneAfterTheSlate) {
  Feed feed = in_packets(grainy_feed(GetParam()));
  const int first = 120 - (GetParam() == 12 ? 48 : 40);
  std::erase_if(feed, [first](const Burst& packet) {
    return pid_of(packet.bytes) == kPicturePid && packet.at >= kCadence.time_of(first) &&
           packet.at < kCadence.time_of(120);
  });
  const Recording recording = record({feed}, kLength);
  EXPECT_EQ(frame_of(recording, first - 1), first - 1);
  EXPECT_EQ(recording.pictures.at(119), kSlate);
  EXPECT_EQ(frame_of(recording, 120), 120);
}

TEST_P(AFeed, WhoseCaptionsBeginLateHasThemFoundInItsBlocks) {
  const Feed feed = make_feed(GetParam(), steady_clock, {.b_frames = 2, .captions_from = 120});
  const Recording recording = record({feed}, kLength);
  EXPECT_EQ(recording.title.captions.cea608, 0);
  EXPECT_EQ(recording.captions.services().cea608, 1);
}

TEST_P(AFeed, WhoseEncoderChangesAtTheStartHasTheNewOnesFormat) {
  Feed feed = steady_feed(GetParam(), to_ticks(500));
  feed.resize(20);
  for (Burst& burst : feed) burst.at -= 0.8;
  const auto clock_of = [](int number) { return to_ticks(10 + number / 30.0); };
  int sent = 0;
  for (const Burst& burst : make_feed(GetParam(), clock_of, {.rate = {30, 1}})) {
    feed.push_back({sent++ / 30.0, burst.bytes});
  }
  const Recording recording = record({feed}, 4);
  EXPECT_EQ(recording.format.rate_num(), 30);
  EXPECT_EQ(recording.pictures, numbers(0, static_cast<int>(recording.pictures.size())));
}

TEST_P(AFeed, ThatAlsoComesByASlowerPathIsFlawless) {
  const Feed packets = in_packets(grainy_feed(GetParam()));
  Feed feed;
  std::deque<Bytes> slower;
  for (const Burst& packet : packets) {
    feed.push_back(packet);
    if (pid_of(packet.bytes) == kPicturePid) slower.push_back(packet.bytes);
    if (slower.size() < 16) continue;  // so that each copy has the next counter
    feed.push_back({packet.at, slower.front()});
    slower.pop_front();
  }
  expect_flawless(record({feed}, kLength));
}

TEST_P(AFeed, WhoseCounterLeapsWhereItSaysSoIsFlawless) {
  Feed feed = in_packets(grainy_feed(GetParam()));
  const auto splice = find_picture(feed, 120);
  splice->bytes[5] |= 0x80;
  for (Burst& packet : std::span(splice, feed.end())) {
    if (pid_of(packet.bytes) == kPicturePid) packet.bytes[3] ^= 8;
  }
  expect_flawless(record({feed}, kLength));
}

INSTANTIATE_TEST_SUITE_P(Groups, AFeed, testing::Values(12, 40));

}  // namespace
}  // namespace kvod::capture::test
