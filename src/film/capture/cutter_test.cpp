// A feed of numbered pictures and a tone, in virtual time, through the reader and the cutter.

#include "film/capture/cut/cutter.h"

#include <gmock/gmock.h>

extern "C" {
#include <libavutil/crc.h>
}

#include <boost/endian/conversion.hpp>
#include <numbers>
#include <numeric>

#include "base/core/random.h"
#include "film/capture/cut/format.h"
#include "film/ingest/write/encoder.h"
#include "film/ingest/write/pictures.h"
#include "film/ingest/write/sounds.h"
#include "film/media/ts/muxer.h"

namespace kvod::capture {
namespace {

namespace ts = media::ts;

constexpr Cadence kCadence;
constexpr int kSide = 64;
constexpr int kBits = 8;
constexpr int kPictures = 192;
constexpr int kSlate = -1;
constexpr double kStreamKbps = 1000;
constexpr double kToneHz = 437;  // so that no frame or block holds whole periods
constexpr Seconds kBegins = 1'800'000'000;

double tone_at(std::int64_t sample) {
  return 0.5 *
         std::sin(2 * std::numbers::pi * kToneHz * static_cast<double>(sample) / SoundReel::kRate);
}

// Its upper half has a cell for each bit, and its lower half is white, which the slate is not.
av::Owned<AVFrame> draw(int number) {
  av::Owned<AVFrame> frame(av_frame_alloc());
  frame->format = AV_PIX_FMT_YUV420P;
  frame->width = frame->height = kSide;
  frame->pts = number;
  av::check(av_frame_get_buffer(frame.get(), 0), "draw");
  for (std::ptrdiff_t y = 0; y < kSide; ++y) {
    for (int x = 0; x < kSide; ++x) {
      const bool is_lit = y >= kSide / 2 || (number >> (x * kBits / kSide) & 1) != 0;
      frame->data[0][y * frame->linesize[0] + x] = is_lit ? 220 : 30;
      for (const int plane : {1, 2}) {
        frame->data[plane][y / 2 * frame->linesize[plane] + x / 2] = 128;
      }
    }
  }
  return frame;
}

int number_on(const AVFrame& frame) {
  const auto is_lit = [&](int x, std::ptrdiff_t y) {
    return frame.data[0][y * frame.linesize[0] + x] > 128;
  };
  int number = 0;
  for (int bit = 0; bit < kBits; ++bit) {
    number |= int{is_lit((2 * bit + 1) * kSide / kBits / 2, 8)} << bit;
  }
  return is_lit(1, kSide - 2) ? number : kSlate;
}

// What is sent in one picture's time.
struct Burst {
  Seconds at = 0;
  Bytes bytes;
};
using Feed = std::vector<Burst>;

struct Coding {
  AVRational rate{25, 1};  // the headers always say 25
  VideoCodec codec = VideoCodec::kH264;
  int b_frames = 0;
  bool grainy = false;  // so that each picture takes several transport packets
};

av::Owned<AVCodecContext> open_encoder(int group, const Coding& coding) {
  av::Owned<AVCodecContext> encoder = ts::make_encoder(coding.codec);
  encoder->width = encoder->height = kSide;
  encoder->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder->time_base = {1, 25};
  encoder->framerate = {25, 1};
  encoder->thread_count = 1;
  ts::open_encoder(
      *encoder, {{"preset", "veryfast"}},
      fmt::format("keyint={}:scenecut=0:bframes={}:b-adapt=0:crf=18", group, coding.b_frames));
  return encoder;
}

// In the rows between those that `number_on` reads.
void add_grain(AVFrame& frame) {
  Random random(frame.pts);
  for (std::ptrdiff_t y = kSide / 2; y < kSide * 3 / 4; ++y) {
    for (int x = 0; x < kSide; ++x) frame.data[0][y * frame.linesize[0] + x] = random.next();
  }
}

// `clock_of` gives what the feed's clock reads at a picture.
Feed make_feed(int group, const std::function<Ticks(int)>& clock_of, const Coding& coding = {}) {
  const Cadence cadence{group, coding.rate.num, coding.rate.den};
  const av::Owned<AVCodecContext> encoder = open_encoder(group, coding);
  std::int64_t samples = 0;
  const auto sounds = ingest::encode_sounds({.channels = 1, .kbps = 96}, [&] {
    av::Owned<AVFrame> frame(av_frame_alloc());
    frame->format = AV_SAMPLE_FMT_FLTP;
    frame->nb_samples = ts::SoundFormat::kAacSamples;
    av_channel_layout_default(&frame->ch_layout, 1);
    av::check(av_frame_get_buffer(frame.get(), 0), "hum");
    for (float& sample : std::span(reinterpret_cast<float*>(frame->data[0]), frame->nb_samples)) {
      sample = static_cast<float>(tone_at(samples++));
    }
    return frame;
  });
  int drawn = 0;
  av::Owned<AVFrame> picture;
  const auto next_picture = [&] {
    picture = drawn < kPictures ? draw(drawn++) : nullptr;
    if (picture && coding.grainy) add_grain(*picture);
    return picture.get();
  };
  const std::array streams{ts::AudioStream{"eng", {}}};
  std::optional<ts::Muxer> muxer;
  ingest::Sounds::Timed sound = sounds->next().value();
  Feed feed;
  for (int number = 0; const auto coded = ingest::next_packet(*encoder, next_picture); ++number) {
    if (number == 0 || clock_of(number) < clock_of(number - 1)) {
      muxer.emplace(streams, coding.codec);
    }
    muxer->write_picture(clock_of(static_cast<int>(coded->pts)),
                         clock_of(static_cast<int>(coded->dts)), av::to_bytes(*coded));
    for (; sound.time < cadence.time_of(number + 1); sound = sounds->next().value()) {
      const Ticks into = to_ticks(sound.time - cadence.time_of(number));
      if (into >= 0) muxer->write_sound(0, clock_of(number) + into, sound.bytes);
    }
    feed.push_back({kCadence.time_of(number), muxer->take()});
  }
  return feed;
}

// From a clock that is between two samples, all the sound would be a sample early or late.
Feed steady_feed(int group, Ticks first = to_ticks(10)) {
  return make_feed(group,
                   [first](int number) { return first + to_ticks(kCadence.time_of(number)); });
}

Feed grainy_feed(int group, VideoCodec codec = VideoCodec::kH264) {
  return make_feed(group, [](int number) { return to_ticks(10 + kCadence.time_of(number)); },
                   {.codec = codec, .b_frames = 2, .grainy = true});
}

constexpr std::size_t kPacketBytes = 188;

int pid_of(ByteView packet) { return boost::endian::load_big_u16(&packet[1]) & 0x1FFF; }

constexpr int kPicturePid = 0x100;

// A burst for each transport packet.
Feed in_packets(const Feed& feed) {
  Feed packets;
  for (const Burst& burst : feed) {
    for (auto at = burst.bytes.begin(); at != burst.bytes.end(); at += kPacketBytes) {
      packets.push_back({burst.at, Bytes(at, at + kPacketBytes)});
    }
  }
  return packets;
}

// The first transport packet of the picture that is sent as that number.
Feed::iterator find_picture(Feed& packets, int number) {
  return std::ranges::find_if(packets, [number](const Burst& packet) {
    return packet.at >= kCadence.time_of(number) && pid_of(packet.bytes) == kPicturePid;
  });
}

// `burst_of` gives the burst to which each one's sound moves, or nothing if that sound is lost.
Feed move_sound(const Feed& feed, const std::function<std::optional<int>(int)>& burst_of) {
  constexpr std::array<std::uint8_t, 4> kSoundBegins{0, 0, 1, 0xC0};
  Feed moved;
  int sound_pid = -1;
  for (int number = 0; number < std::ssize(feed); ++number) {
    for (std::size_t at = 0; at < feed[number].bytes.size(); at += kPacketBytes) {
      const ByteView packet = ByteView(feed[number].bytes).subspan(at, kPacketBytes);
      if (sound_pid < 0 && !std::ranges::search(packet, kSoundBegins).empty()) {
        sound_pid = pid_of(packet);
      }
      const std::optional<int> to = pid_of(packet) == sound_pid ? burst_of(number) : number;
      if (!to) continue;
      while (std::ssize(moved) <= *to) moved.push_back({kCadence.time_of(std::ssize(moved))});
      std::ranges::copy(packet, std::back_inserter(moved[*to].bytes));
    }
  }
  return moved;
}

// Changes each PMT, but for its CRC, which is then made right.
void edit_tables(Burst& burst, const std::function<void(std::span<std::uint8_t>)>& edit) {
  for (std::size_t at = 0; at < burst.bytes.size(); at += kPacketBytes) {
    const std::span packet = std::span(burst.bytes).subspan(at, kPacketBytes);
    if ((packet[1] & 0x40) == 0) continue;
    const std::span section = packet.subspan((packet[3] & 0x20) != 0 ? 6 + packet[4] : 5);
    if (section[0] != 2) continue;
    const std::size_t size = section[2] - 1;
    edit(section.first(size));
    boost::endian::store_little_u32(
        &section[size], av_crc(av_crc_get_table(AV_CRC_32_IEEE), UINT32_MAX, section.data(), size));
  }
}

// The header of the picture's PES packet, and what follows it in that transport packet.
std::span<std::uint8_t> picture_header_in(Burst& burst) {
  constexpr std::array<std::uint8_t, 4> kPictureBegins{0, 0, 1, 0xE0};
  const std::size_t at =
      std::ranges::search(burst.bytes, kPictureBegins).begin() - burst.bytes.begin();
  return std::span(burst.bytes).subspan(at, kPacketBytes - at % kPacketBytes);
}

// One recorder's view of a feed.
class Ear {
 public:
  explicit Ear(const Feed& feed) {
    constexpr Seconds kSilence = 0.5;
    Seconds now = 0;
    std::size_t next = 0;
    ByteView unread;
    FeedReader reader(
        [&](std::span<std::uint8_t> out) -> std::size_t {
          while (unread.empty()) {
            if (next == feed.size() || feed[next].at > now + kSilence) return now += kSilence, 0;
            now = std::max(now, feed[next].at);
            unread = feed[next++].bytes;
          }
          const std::size_t count = std::min(out.size(), unread.size());
          std::ranges::copy(unread.first(count), out.begin());
          unread = unread.subspan(count);
          return count;
        },
        [&] { return to_date(kBegins + now); });
    do {
      packets_.push_back(reader.next());
    } while (packets_.back().coded || now < feed.back().at + kSilence || next < feed.size());
  }

  void hear_until(Date date) {
    Backlog heard;
    for (; !packets_.empty() && packets_.front().arrival <= date; packets_.pop_front()) {
      heard.push(packets_.front());
    }
    cutter.add(std::move(heard));
  }

  std::ptrdiff_t unheard(AVCodecID codec) const {
    return std::ranges::count(packets_, codec, &FeedPacket::codec);
  }

  Cutter cutter;

 private:
  std::deque<FeedPacket> packets_;
};

struct Recording {
  std::vector<int> pictures;
  std::vector<float> sound;
  int kept = 0;
  int flawed = 0;  // but for the last block, in which the feed ends
  Format format;
};

// The recorders take turns at the blocks, but for one that lacks some of the feed.
Recording record(const std::vector<Feed>& feeds, Seconds length, Ticks to_stretch = 0) {
  std::deque<Ear> ears(feeds.begin(), feeds.end());
  Order order;
  order.set_stream_kbps(kStreamKbps);
  order.set_until_ms(ms_of(to_date(kBegins + length)));
  order.add_feeds();
  ears[0].hear_until(to_date(kBegins + 3));
  const std::optional<Format> format = ears[0].cutter.survey(to_date(kBegins), kStreamKbps);
  if (!format) return {};
  *order.mutable_format() = *format;
  const Timeline timeline = timeline_of(order);

  Recording recording{.format = *format};
  ingest::Decoder pictures(AV_CODEC_ID_H264);
  ingest::Decoder sounds(AV_CODEC_ID_AAC);
  const auto decode = [&](const AVPacket* picture) {
    pictures.send(picture);
    while (const auto frame = pictures.receive()) recording.pictures.push_back(number_on(*frame));
  };
  Cursor cursor = first_cursor(order);
  cursor.set_to_stretch(to_stretch);
  for (BlockIndex block = 0; block < timeline.blocks(); ++block) {
    std::vector<Layout> layouts;
    for (Ear& ear : ears) {
      Layout& layout = layouts.emplace_back();
      for (Date now = after(air_date(timeline, timeline.first_frame(block + 1)), 1);;
           now = after(now, 0.1)) {
        ear.hear_until(now);
        layout = ear.cutter.plan(order, block, cursor);
        if (!ear.cutter.awaits_feed(order, block, layout, now)) break;
      }
    }
    std::size_t writer = block % ears.size();
    if (layouts[writer].cursor.flawed()) writer = (writer + 1) % ears.size();
    const Cutter::Block made = ears[writer].cutter.cut(order, block, layouts[writer]);
    cursor = made.cursor;
    recording.flawed += cursor.flawed() && block + 1 < timeline.blocks() ? 1 : 0;
    recording.kept += made.kept ? 1 : 0;
    for (const ts::Frame& frame : ts::unwrap_block(made.play)) {
      decode(av::to_packet(frame.picture).get());
      for (const ts::Sound& sound : frame.sounds) {
        sounds.send(av::to_packet(sound.bytes).get());
        const av::Owned<AVFrame> samples = sounds.receive();
        const auto* first = reinterpret_cast<const float*>(samples->data[0]);
        recording.sound.insert(recording.sound.end(), first, first + samples->nb_samples);
      }
    }
  }
  decode(nullptr);
  EXPECT_EQ(std::ssize(recording.pictures), timeline.extent.end);
  return recording;
}

std::vector<int> numbers(int from, int until) {
  std::vector<int> all(until - from);
  std::iota(all.begin(), all.end(), from);
  return all;
}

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
    worst = std::max(worst, std::abs(recording.sound.at(sample + shift) -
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

TEST_P(AFeed, ThatIsHeldUpAndThenComesInABurstLosesNoFrame) {
  Feed feed = steady_feed(GetParam());
  for (int number = 90; number < 165; ++number) feed[number].at = feed[165].at;
  const Recording recording = record({feed}, kLength + 4);
  EXPECT_EQ(distinct(recording.pictures), numbers(0, kPictures));
  EXPECT_LT(worst_of_sound(recording, 100, kPictures - 5), kInaudible);
}

TEST_P(AFeed, ThatIsStretchedRepeatsOnePictureAndItsSoundHasNoBreak) {
  const Feed feed = steady_feed(GetParam());
  const Recording recording =
      record({feed, feed}, kLength, to_ticks(kCadence.time_of(1)) / 2 + 200);
  std::vector<int> expected = numbers(0, kPictures - 1);
  expected.insert(expected.begin() + 100, 99);
  EXPECT_EQ(recording.pictures, expected);
  const std::span sound = std::span(recording.sound).subspan(SoundReel::kRate).first(280'000);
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
  for (int number = 0; number < kPictures; ++number) {
    if (number % 15 == 0) continue;
    const std::span header = picture_header_in(feed[number]);
    header[7] = 0;
    std::ranges::fill(header.subspan(9, header[8]), 0xFF);
  }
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

INSTANTIATE_TEST_SUITE_P(Groups, AFeed, testing::Values(12, 40));

}  // namespace
}  // namespace kvod::capture
