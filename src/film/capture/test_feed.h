#pragma once

#include <gmock/gmock.h>

extern "C" {
#include <libavutil/crc.h>
}

#include <boost/endian/conversion.hpp>
#include <numbers>
#include <numeric>

#include "base/core/random.h"
#include "film/capture/captions.h"
#include "film/capture/cut/cutter.h"
#include "film/capture/cut/format.h"
#include "film/ingest/write/encoder.h"
#include "film/ingest/write/pictures.h"
#include "film/ingest/write/sounds.h"
#include "film/media/ts/muxer.h"

// A feed of numbered pictures and a tone, and recorders that hear it in virtual time.
namespace kvod::capture::test {

namespace ts = media::ts;

constexpr Cadence kCadence;
constexpr int kSide = 64;
constexpr int kBits = 8;
constexpr int kPictures = 192;
constexpr int kSlate = -1;
constexpr int kLeadIn = 255;
constexpr double kStreamKbps = 1000;
constexpr double kToneHz = 437;  // so that no frame or block holds whole periods
constexpr Seconds kBegins = 1'800'000'000;

inline double tone_at(std::int64_t sample) {
  return 0.5 *
         std::sin(2 * std::numbers::pi * kToneHz * static_cast<double>(sample) / SoundReel::kRate);
}

// Its upper half has a cell for each bit, and its lower half is white, which the slate is not.
inline av::Owned<AVFrame> draw(int number) {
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

inline int number_on(const AVFrame& frame) {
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
  std::optional<int> captions_from;  // the first picture that has some
  bool grainy = false;               // so that each picture takes several transport packets
  int first_number = 0;              // that is drawn
  int pictures = kPictures;
  int lead_in = 0;  // the first so many of them are all drawn as kLeadIn
};

// Plain pictures are coded as ingest codes them, under a cap. The rate only sets the feed's clock.
inline av::Owned<AVCodecContext> open_encoder(int group, const Coding& coding) {
  if (coding.codec == VideoCodec::kH264 && coding.b_frames == 0 && !coding.grainy &&
      !coding.captions_from) {
    const ingest::Recipe recipe{
        .timeline = {{.frames_per_block = group}},
        .format = {.width = kSide, .height = kSide, .matrix = AVCOL_SPC_SMPTE170M},
        .encoding = {{300, 100}}};
    return ingest::open_encoder(recipe, "veryfast", "threads=1:");
  }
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
inline void add_grain(AVFrame& frame) {
  Random random(frame.pts);
  for (std::ptrdiff_t y = kSide / 2; y < kSide * 3 / 4; ++y) {
    for (int x = 0; x < kSide; ++x) frame.data[0][y * frame.linesize[0] + x] = random.next();
  }
}

// Rolls up a word in CC1. Each byte has odd parity.
inline void add_caption(AVFrame& frame) {
  constexpr std::array<std::array<std::uint8_t, 3>, 3> kConstructs{
      {{0xFC, 0x94, 0x25}, {0xFC, 0xC8, 0x49}, {0xFC, 0x94, 0xAD}}};
  std::ranges::copy(kConstructs.at(frame.pts % 3),
                    av_frame_new_side_data(&frame, AV_FRAME_DATA_A53_CC, 3)->data);
}

// `clock_of` gives what the feed's clock reads at a picture.
inline Feed make_feed(int group, const std::function<Ticks(int)>& clock_of,
                      const Coding& coding = {}) {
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
    const int number =
        drawn < coding.lead_in ? kLeadIn : coding.first_number + drawn - coding.lead_in;
    picture = drawn < coding.pictures ? draw(number) : nullptr;
    if (picture && coding.grainy) add_grain(*picture);
    if (picture) picture->pts = drawn++;
    if (picture && picture->pts >= coding.captions_from.value_or(drawn)) add_caption(*picture);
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
inline Feed steady_feed(int group, Ticks first = to_ticks(10)) {
  return make_feed(group,
                   [first](int number) { return first + to_ticks(kCadence.time_of(number)); });
}

inline Ticks steady_clock(int number) { return to_ticks(10 + kCadence.time_of(number)); }

inline Feed grainy_feed(int group, VideoCodec codec = VideoCodec::kH264) {
  return make_feed(group, steady_clock, {.codec = codec, .b_frames = 2, .grainy = true});
}

constexpr std::size_t kPacketBytes = 188;

inline int pid_of(ByteView packet) { return boost::endian::load_big_u16(&packet[1]) & 0x1FFF; }

constexpr int kPicturePid = 0x100;

// A burst for each transport packet.
inline Feed in_packets(const Feed& feed) {
  Feed packets;
  for (const Burst& burst : feed) {
    for (auto at = burst.bytes.begin(); at != burst.bytes.end(); at += kPacketBytes) {
      packets.push_back({burst.at, Bytes(at, at + kPacketBytes)});
    }
  }
  return packets;
}

// The first transport packet of the picture that is sent as that number.
inline Feed::iterator find_picture(Feed& packets, int number) {
  return std::ranges::find_if(packets, [number](const Burst& packet) {
    return packet.at >= kCadence.time_of(number) && pid_of(packet.bytes) == kPicturePid;
  });
}

// `burst_of` gives the burst to which each one's sound moves, or nothing if that sound is lost.
inline Feed move_sound(const Feed& feed, const std::function<std::optional<int>(int)>& burst_of) {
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
inline void edit_tables(Burst& burst, const std::function<void(std::span<std::uint8_t>)>& edit) {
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
inline std::span<std::uint8_t> picture_header_in(Burst& burst) {
  constexpr std::array<std::uint8_t, 4> kPictureBegins{0, 0, 1, 0xE0};
  const std::size_t at =
      std::ranges::search(burst.bytes, kPictureBegins).begin() - burst.bytes.begin();
  return std::span(burst.bytes).subspan(at, kPacketBytes - at % kPacketBytes);
}

inline void drop_most_timestamps(Feed& feed) {
  for (int number = 0; number < kPictures; ++number) {
    if (number % 15 == 0) continue;
    const std::span header = picture_header_in(feed[number]);
    header[7] = 0;
    std::ranges::fill(header.subspan(9, header[8]), 0xFF);
  }
}

// One recorder's view of a feed.
class Ear {
 public:
  explicit Ear(const Feed& feed, Seconds listens_from = 0) {
    constexpr Seconds kSilence = 0.5;
    Seconds now = std::min(listens_from, feed.front().at);
    std::size_t next = 0;
    ByteView unread;
    FeedReader reader(
        [&](std::span<std::uint8_t> out) -> std::size_t {
          while (unread.empty()) {
            if (next == feed.size() || feed[next].at > now + kSilence) return now += kSilence, 0;
            now = std::max(now, feed[next].at);
            unread = feed[next++].bytes;
          }
          return give_from(unread, out);
        },
        [&] { return to_date(kBegins + now); });
    do {
      packets_.push_back(reader.next());
    } while (packets_.back().coded || now < feed.back().at + kSilence || next < feed.size());
  }

  void hear_until(Date date, const Order& order = {}) {
    Backlog heard;
    for (; !packets_.empty() && packets_.front().arrival <= date; packets_.pop_front()) {
      heard.push(packets_.front());
    }
    cutter.add(std::move(heard), order);
  }

  const std::deque<FeedPacket>& unheard() const { return packets_; }
  std::ptrdiff_t unheard(AVCodecID codec) const {
    return std::ranges::count(packets_, codec, &FeedPacket::codec);
  }

  Cutter cutter;

 private:
  std::deque<FeedPacket> packets_;
};

struct Recording {
  std::vector<int> pictures;
  std::map<std::size_t, std::vector<float>> sounds;  // the left channel of each track
  Title title;
  ingest::CaptionReader captions;
  std::set<std::string> unrecorded;
  int kept = 0;
  int flawed = 0;  // but for the last block, in which the feed ends
  Format format;
};

// The recorders take turns at the blocks, but for one that lacks some of the feed.
inline Recording record(const std::vector<Feed>& feeds, Seconds length, Ticks to_stretch = 0,
                        Seconds first_cut = 0) {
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

  Recording recording{.title = title_of(order), .format = *format};
  ingest::Decoder pictures(AV_CODEC_ID_H264);
  std::map<std::size_t, ingest::Decoder> tracks;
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
      for (Date now = std::max(after(air_date(timeline, timeline.first_frame(block + 1)), 1),
                               to_date(kBegins + first_cut));
           ; now = after(now, 0.1)) {
        ear.hear_until(now, order);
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
    if (const auto name = ears[writer].cutter.unrecorded_sound()) {
      recording.unrecorded.insert(*name);
    }
    const std::vector<ts::Frame> frames = ts::unwrap_block(made.play);
    read_captions(frames, recording.captions);
    for (const ts::Frame& frame : frames) {
      decode(av::to_packet(frame.picture).get());
      for (const ts::Sound& sound : frame.sounds) {
        ingest::Decoder& sounds = tracks.try_emplace(sound.track, AV_CODEC_ID_AAC).first->second;
        sounds.send(av::to_packet(sound.bytes).get());
        const av::Owned<AVFrame> samples = sounds.receive();
        const auto* first = reinterpret_cast<const float*>(samples->data[0]);
        std::copy_n(first, samples->nb_samples, std::back_inserter(recording.sounds[sound.track]));
      }
    }
  }
  decode(nullptr);
  EXPECT_EQ(std::ssize(recording.pictures), timeline.extent.end);
  return recording;
}

inline std::vector<int> numbers(int from, int until) {
  std::vector<int> all(until - from);
  std::iota(all.begin(), all.end(), from);
  return all;
}

}  // namespace kvod::capture::test
