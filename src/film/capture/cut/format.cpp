#include "film/capture/cut/format.h"

#include "film/capture/cut/tracks.h"
#include "film/ingest/plan/frame_rate.h"
#include "film/ingest/read/libav_versions.h"
#include "film/media/ts/muxer.h"

namespace kvod::capture {
namespace {

namespace ts = media::ts;

constexpr std::size_t kPicturesForARate = 9;
// Two of the longest groups that are kept.
constexpr Seconds kSurveyed = 2 * ingest::kLongestUsualBlock + 0.2;
constexpr Seconds kMostBeforeTheStart = 1;
// An encoder that begins each block with a full buffer spends that once a block, and not once a
// second.
constexpr double kShareForOneBlock = 0.78;

// Over this long, 60 and 59.94 a second are further apart than timestamps in milliseconds are off.
constexpr Seconds kEnoughForARate = 2.05;

// The feed's first pictures, as ingest would have surveyed them in a file.
struct Opening {
  ingest::Stream stream;
  std::map<std::int64_t, Ticks> times;  // of each picture, by the number of its packet
  std::optional<Stamp> changeover;      // the first picture, if another encoder's came before it

  Seconds length() const { return stream.stamps.empty() ? 0 : stream.stamps.back().time; }
};

// What shows whether two pictures may be from one encoder.
struct Origin {
  Stamp stamp;
  std::tuple<AVCodecID, int, int> coding;

  explicit Origin(const Picture& picture)
      : stamp(picture.stamp), coding(picture.codec, picture.frame->width, picture.frame->height) {}

  bool goes_on_in(const Origin& next) const {
    constexpr Seconds kMostJitter = 1;
    const Seconds step = seconds_of(ticks_between(stamp.pts, next.stamp.pts));
    const Seconds wait = to_seconds(next.stamp.arrival - stamp.arrival);
    return coding == next.coding && step > std::min(wait, 0.0) - kMostJitter &&
           step < std::max(wait, 0.0) + kMostJitter;
  }
};

// The programme before may have had an encoder of its own, which stops at about `from`.
// A reel of its own decodes the pictures, and keeps none, since seconds of pictures take much
// memory.
Opening survey(std::span<const FeedPacket> packets, Origin last, Date from) {
  constexpr std::size_t kMostPictures = 600;
  PictureReel reel;
  for (const FeedPacket& packet : packets) reel.add(packet);
  Opening opening;
  ingest::Stream& stream = opening.stream;
  std::optional<Ticks> first;
  const bool began_earlier = last.stamp.arrival < from;
  reel.drop_while([&](const Picture& picture) {
    const Origin before = std::exchange(last, Origin(picture));
    if (began_earlier && before.stamp.arrival < after(from, kMostBeforeTheStart) &&
        !before.goes_on_in(last)) {
      opening = {.changeover = picture.stamp};
      first.reset();
    }
    first = first.value_or(picture.stamp.pts);
    opening.times[picture.number] = picture.stamp.pts;
    stream.pictures.captions.add(stream.stamps.size(), ingest::captions_of(*picture.frame));
    stream.stamps.push_back({.time = seconds_of(ticks_between(*first, picture.stamp.pts))});
    // A recorder makes one picture of both fields.
    stream.pictures.scans.push_back(ingest::Scan::kProgressive);
    return opening.length() < 2 * kSurveyed && stream.stamps.size() < kMostPictures;
  });
  stream.pictures.declared_rate = reel.declared_rate();
  return opening;
}

// Seconds of timestamps from a wall clock give only a rough rate, where a whole file gives a true
// one. So a rate that nobody sends gives way to the header's, or to a whole one.
AVRational rate_of(ingest::Stream& stream) {
  constexpr double kRoughness = 0.03;
  const AVRational rate = ingest::natural_rate({&stream});
  const AVRational whole{static_cast<int>(std::lround(av_q2d(rate))), 1};
  const bool is_ntsc = rate.den == 1001 && rate.num % 1000 == 0;
  for (const AVRational usual : {stream.pictures.declared_rate, whole}) {
    if (rate.den != 1 && !is_ntsc && std::abs(av_q2d(usual) / av_q2d(rate) - 1) < kRoughness) {
      return ingest::usable_rate(usual);
    }
  }
  return ingest::usable_rate(rate);
}

// Sets the blocks to the feed's own groups, if those are even, closed and fit a stream.
void try_to_keep(std::span<const FeedPacket> packets, const Opening& opening, const Picture& sample,
                 double stream_kbps, Format& format) {
  constexpr double kMostForPictures = 0.9;
  constexpr double kNtscSlack = 1.0011;
  const auto shape = ingest::PictureFormat::of(*sample.frame);
  if (sample.codec != AV_CODEC_ID_H264 || shape.pixels != AV_PIX_FMT_YUV420P || shape.full_range ||
      shape.is_hdr() || shape.has_wide_gamut() || shape.width > ingest::kMostWidth ||
      shape.height > ingest::kMostCodedHeight ||
      shape.matrix != ingest::usual_matrix(shape.width, shape.height) ||
      ingest::scan_of(*sample.frame) != ingest::Scan::kProgressive) {
    return;
  }
  Cadence cadence{1, format.rate_num(), format.rate_den()};
  std::vector<std::int64_t> keys;
  std::int64_t held_back = 0;
  double bytes = 0;
  for (std::int64_t number = 0; number < std::ssize(packets); ++number) {
    const AVPacket& coded = *packets[number].coded;
    bytes += coded.size;
    if (ts::traits_of({coded.data, coded.data + coded.size}).stands_alone()) keys.push_back(number);
    const auto& times = opening.times;
    if (keys.empty() || !times.contains(keys.back()) || !times.contains(number)) continue;
    const Ticks since_key = ticks_between(times.at(keys.back()), times.at(number));
    const std::int64_t shown_as = std::lround(seconds_of(since_key) / cadence.time_of(1));
    held_back = std::max(held_back, number - keys.back() - shown_as);
  }
  if (keys.size() < 2) return;
  const std::int64_t group = keys[1] - keys[0];
  const auto is_uneven = [group](std::int64_t key, std::int64_t next) {
    return next - key != group;
  };
  cadence.frames_per_block = static_cast<int>(
      group * std::llround(std::ceil(ingest::kShortestBlock / cadence.time_of(group))));
  if (std::ranges::adjacent_find(keys, is_uneven) != keys.end() ||
      cadence.block_length() > ingest::kLongestUsualBlock * kNtscSlack ||
      to_ticks(cadence.time_of(held_back)) > ts::Muxer::kEarliestDecoding ||
      bytes > kMostForPictures * bytes_per_s(stream_kbps) * cadence.time_of(std::ssize(packets))) {
    return;
  }
  format.set_keeps_pictures(true);
  format.set_frames_per_block(cadence.frames_per_block);
  format.set_held_back(static_cast<int>(held_back));
  format.set_width(shape.width);
  format.set_height(shape.height);
}

}  // namespace

std::optional<Format> find_format(PictureReel& reel, const Backlog& sound, Date from,
                                  double stream_kbps) {
  reel.drop_while([&](const Picture& picture) {
    return picture.stamp.arrival < after(from, -kMostBeforeTheStart);
  });
  if (reel.first(1).empty()) return std::nullopt;
  const std::vector<FeedPacket> packets = reel.coded();
  const Date first_arrival = reel.first(1).front().stamp.arrival;
  if (packets.empty() || packets.back().arrival < after(first_arrival, kSurveyed)) {
    return std::nullopt;
  }
  Opening opening = survey(packets, Origin(reel.first(1).front()), from);
  if (const std::optional<Stamp> start = opening.changeover;
      start && start->arrival > first_arrival) {
    reel.drop_while([start = *start](const Picture& picture) {
      return picture.stamp.arrival <= start.arrival && picture.stamp.pts != start.pts;
    });
    if (reel.first(1).empty() || reel.first(1).front().stamp.arrival > first_arrival) {
      return find_format(reel, sound, from, stream_kbps);
    }
  }
  if (opening.stream.stamps.size() < kPicturesForARate ||
      (opening.length() < kEnoughForARate &&
       packets.back().arrival < after(first_arrival, 2 * kSurveyed))) {
    return std::nullopt;
  }

  const Picture& first = reel.first(1).front();
  const AVRational rate = rate_of(opening.stream);
  const auto shape = ingest::PictureFormat::of(*first.frame);
  const ingest::PictureFormat encoded =
      ingest::encoded_format(shape, kShareForOneBlock * stream_kbps, av_q2d(rate));
  Format format;
  format.set_rate_num(rate.num);
  format.set_rate_den(rate.den);
  format.set_frames_per_block(static_cast<int>(av_q2d(rate) * ingest::kUsualBlock));
  format.set_width(encoded.width);
  format.set_height(encoded.height);
  format.set_pixel_aspect(shape.pixel_aspect);
  format.set_cea608(opening.stream.pictures.captions.services().cea608);
  format.set_cea708(opening.stream.pictures.captions.services().cea708);
  // The tracks often change just as a programme begins, so the latest table counts.
  const Date until = after(first_arrival, 2 * kSurveyed);
  const FeedPacket* latest = &packets.front();
  for (const FeedPacket& packet : packets) {
    if (packet.arrival <= until) latest = &packet;
  }
  format.set_programme(latest->programme.number);
  choose_tracks(*latest->lineup, sound, until, format);
  try_to_keep(packets, opening, first, stream_kbps, format);
  if (format.keeps_pictures()) {
    reel.drop_while([](const Picture& picture) { return picture.stamp.since_key != 0; });
    if (reel.first(1).empty()) return std::nullopt;
  }
  format.set_first_pts(reel.first(1).front().stamp.pts);
  format.set_live_since_ms(ms_of(reel.first(1).front().stamp.arrival));
  return format;
}

Format backdated(Format format, Date since) {
  constexpr Seconds kUnevenArrival = 0.15;
  const Cadence cadence{format.frames_per_block(), format.rate_num(), format.rate_den()};
  const Date begins = date_of_ms(format.live_since_ms());
  const double blocks = (to_seconds(begins - since) - kUnevenArrival) / cadence.block_length();
  const Seconds earlier = cadence.start_of(std::max(0, static_cast<BlockIndex>(std::ceil(blocks))));
  format.set_live_since_ms(ms_of(after(begins, -earlier)));
  format.set_first_pts(wrap(static_cast<Ticks>(format.first_pts()) - to_ticks(earlier)));
  return format;
}

Timeline timeline_of(const Order& order) {
  const Format& format = order.format();
  Timeline timeline{
      {format.frames_per_block(), format.rate_num(), format.rate_den()},
      {.live_since = date_of_ms(format.live_since_ms()), .is_planned = !order.stopped()}};
  const double blocks = timeline.on_air(date_of_ms(order.until_ms())) / timeline.block_length();
  timeline.extent.end =
      timeline.first_frame(std::max(1, static_cast<BlockIndex>(std::ceil(blocks))));
  return timeline;
}

Key key_of(const Order& order) {
  Key key{};
  std::copy_n(order.key().begin(), std::min(order.key().size(), key.size()), key.begin());
  return key;
}

Title title_of(const Order& order) {
  const auto& languages = order.format().audio_tracks();
  Title title{.id = TitleId{order.id()},
              .name = order.name(),
              .timeline = timeline_of(order),
              .key = key_of(order),
              .audio_tracks = {languages.begin(), languages.end()},
              .film_id = order.film_id()};
  title.audio_traits.assign(languages.size(), {AudioCodec::kAac, 2});
  const Format& format = order.format();
  for (int track = 0; track < std::min(languages.size(), format.audio_sources_size()); ++track) {
    const std::uint32_t role = format.audio_sources(track).role();
    if (role < kAudioRoleNames.size()) {
      title.audio_traits[track].role = static_cast<AudioRole>(role);
    }
  }
  title.captions = {format.cea608(), format.cea708()};
  title.missing_frames = static_cast<FrameIndex>(order.missing_so_far());
  if (!order.has_programme()) return title;
  const Listing& programme = order.programme();
  const bool is_an_episode = programme.episode() > 0 || !programme.subtitle().empty();
  title.about = {is_an_episode ? programme.title() : "", programme.season(), programme.episode(),
                 programme.rating(), programme.summary()};
  title.airing = {programme.channel(), date_of_ms(programme.starts_ms()),
                  date_of_ms(programme.ends_ms()), title.timeline.extent.live_since,
                  programme.revision()};
  return title;
}

Cursor first_cursor(const Order& order) {
  Cursor cursor;
  cursor.set_offset(order.format().first_pts());
  cursor.set_last_pts(wrap(static_cast<Ticks>(order.format().first_pts()) - 1));
  cursor.set_writer(order.feeds(0).recorder());
  return cursor;
}

ingest::Recipe recipe_of(const Order& order) {
  const Format& format = order.format();
  ingest::Recipe recipe{
      .timeline = timeline_of(order),
      .format = {.width = format.width(),
                 .height = format.height(),
                 .pixel_aspect = format.pixel_aspect(),
                 .matrix = ingest::usual_matrix(format.width(), format.height())}};
  recipe.decoded_early = recipe.timeline.time_of(format.held_back());
  for (int track = 0; track < format.audio_tracks_size(); ++track) {
    recipe.sound.push_back({.track = recipe.sound.size(), .channels = 2});
  }
  ingest::share_out_sound(recipe.sound, order.stream_kbps());
  return recipe;
}

ingest::Recipe encoding(ingest::Recipe recipe, double stream_kbps, double share) {
  recipe.encoding = ingest::encoding_within(recipe.timeline, recipe.sound, stream_kbps,
                                            share * kShareForOneBlock);
  return recipe;
}

}  // namespace kvod::capture
