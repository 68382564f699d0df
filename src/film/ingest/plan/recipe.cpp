#include "film/ingest/plan/recipe.h"

#include <algorithm>
#include <bit>

#include "base/core/limits.h"
#include "film/ingest/plan/appetite.h"
#include "film/media/ts/muxer.h"

namespace kvod::ingest {
namespace {

constexpr double kKbpsPerChannel = 64;
constexpr double kLeastKbpsPerChannel = 16;
constexpr double kMostAudioShare = 0.25;
// Beyond this, the picture would suffer more than the sound gains.
constexpr double kMostShareWithDolby = 0.4;
constexpr double kLeastVideoKbps = 50;

// What MPEG-TS adds. Each picture and each frame of sound ends with a padded packet.
constexpr double kPacketPayloadShare = 184.0 / 188;
constexpr double kKilobitsPerUnit = 1.6;
constexpr double kSoundFramesPerSecond = 48'000.0 / 1024;
constexpr double kTablesKbps = 20;

constexpr Seconds kMostSoundDrift = 0.015;

// The most that the track has for longer than a damaged frame could claim it.
int channels_kept(const SoundTrack& track) {
  int most = std::max(1, std::popcount(track.speakers()));
  for (const Stream* stream : track.is_routed() ? Track() : track.streams()) {
    const Seconds enough = std::min(1.0, total_duration(stream->stamps) / 4);
    for (const auto& [channels, time] : stream->sound.channels) {
      if (time >= enough) most = std::max(most, channels);
    }
  }
  return most > 2 ? 6 : most;
}

// Players take sound frame after frame, so only sound with no gap or drift stays in step uncut.
bool sound_can_be_copied(const SoundTrack& track) {
  const Stream& stream = *track.streams()[0];
  if (track.is_routed() || track.streams().size() > 1 || !stream.plain || stream.errors > 0 ||
      stream.sound.channels.size() > 1 || stream.sound.sample_rates.size() > 1 ||
      stream.stamps[0].time > kUsualBlock ||
      stream.sound.frame_samples != media::ts::SoundFormat{.codec = stream.sound.codec}.samples()) {
    return false;
  }
  Seconds expected = stream.stamps[0].time;
  return std::ranges::all_of(stream.stamps, [&expected](const Stamp& stamp) {
    return std::abs(stamp.time - std::exchange(expected, expected + stamp.duration)) <
           kMostSoundDrift;
  });
}

// With what MPEG-TS adds.
double total_kbps(const std::vector<Recipe::Sound>& sound) {
  double kbps = 0;
  for (const Recipe::Sound& each : sound) {
    kbps += each.kbps + kSoundFramesPerSecond * kKilobitsPerUnit;
  }
  return kbps;
}

std::vector<Recipe::Sound> plan_sound(const Film& film, double stream_kbps, bool copy_aac,
                                      bool copy_dolby) {
  std::vector<Recipe::Sound> streams;
  std::vector<Recipe::Sound> twins;
  for (const SoundTrack& track : film.tracks.sound) {
    const Stream& source = *track.streams()[0];
    const bool dolby = source.sound.codec != AudioCodec::kAac;
    Recipe::Sound& sound = streams.emplace_back(
        Recipe::Sound{.track = streams.size(), .channels = channels_kept(track)});
    if (!(dolby ? copy_dolby : copy_aac) || !sound_can_be_copied(track)) continue;
    sound.copied = true;
    sound.codec = source.sound.codec;
    sound.channels = source.sound.channels.begin()->first;
    sound.kbps = static_cast<int>(std::ceil(static_cast<double>(source.bytes) / bytes_per_s(1) /
                                            total_duration(source.stamps)));
    if (dolby) twins.push_back({.track = sound.track, .channels = std::min(sound.channels, 2)});
  }
  streams.insert(streams.end(), twins.begin(), twins.end());
  share_out_sound(streams, stream_kbps);
  return streams;
}

std::vector<Recipe::Sound> plan_sound(const Film& film, double stream_kbps, bool copy_aac) {
  std::vector<Recipe::Sound> sound = plan_sound(film, stream_kbps, copy_aac, true);
  if (total_kbps(sound) <= stream_kbps * kMostShareWithDolby) return sound;
  return plan_sound(film, stream_kbps, copy_aac, false);
}

double video_kbps(const std::vector<Recipe::Sound>& sound, double fps, double stream_kbps) {
  return stream_kbps * kPacketPayloadShare - kTablesKbps - fps * kKilobitsPerUnit -
         total_kbps(sound);
}

FrameIndex frames_of(const Film& film) {
  return std::max<FrameIndex>(1, std::llround(film.length * av_q2d(film.rate)));
}

// A film that is shot upright may be as tall as another is wide.
double shrink_to_hd(const PictureFormat& format) {
  const auto [shorter, longer] = std::minmax(format.width, format.height);
  if (longer <= kMostWidth && shorter <= kMostCodedHeight) return 1;
  return std::min<double>(1.0 * kMostWidth / longer, 1.0 * kMostHeight / shorter);
}

double shrink_to_uhd(const PictureFormat& format) {
  const auto [shorter, longer] = std::minmax(format.width, format.height);
  return std::min({1.0, 1.0 * kMostUhdWidth / longer, 1.0 * kMostUhdHeight / shorter});
}

PictureFormat upright_format(const Film& film) {
  PictureFormat upright = film.format;
  if (film.turn.transpose) {
    std::swap(upright.width, upright.height);
    upright.pixel_aspect = 1 / upright.pixel_aspect;
  }
  return upright;
}

// It is tagged with the matrix that is usual at its size, so that players which ignore tags are
// right too.
PictureFormat scaled_format(const PictureFormat& from, double scale, VideoCodec codec) {
  const bool hevc = codec == VideoCodec::kHevc;
  const auto scaled = [scale](int side) {
    return 2 * std::max(1, static_cast<int>(std::lround(side * scale / 2)));
  };
  const bool beyond_709 = from.is_hdr() || from.has_wide_gamut();
  const bool remapped = beyond_709 && !hevc;
  PictureFormat to{
      .width = scaled(from.width),
      .height = scaled(from.height),
      .pixels = hevc && (beyond_709 || from.is_deep()) ? AV_PIX_FMT_YUV420P10 : AV_PIX_FMT_YUV420P,
      .pixel_aspect = from.pixel_aspect,
      .primaries = remapped ? AVCOL_PRI_BT709 : from.primaries,
      .transfer = remapped ? AVCOL_TRC_BT709 : from.transfer};
  to.matrix = hevc && beyond_709 ? AVCOL_SPC_BT2020_NCL : usual_matrix(to.width, to.height);
  return to;
}

bool is_hevc(const Film& film) {
  return film.tracks.picture[0]->pictures.codec == AV_CODEC_ID_HEVC;
}

// An operator who has made room for titles of over one stream has boxes that can play them.
VideoCodec codec_to_encode(const Film& film, const Limits& limits) {
  const bool would_lose = is_hevc(film) || film.format.is_hdr() || film.format.has_wide_gamut() ||
                          shrink_to_hd(film.format) < 1;
  const bool has_room = limits.most_kbps() > limits.stream_kbps;
  return limits.choices.codec.value_or(would_lose && has_room ? VideoCodec::kHevc
                                                              : VideoCodec::kH264);
}

void require(bool holds, std::string_view otherwise) {
  if (!holds) throw DoesNotFit("{}", otherwise);
}

void require_plain_pictures(const Film& film, const Limits& limits) {
  const std::optional<VideoCodec> chosen = limits.choices.codec;
  const Stream& stream = *film.tracks.picture[0];
  require(
      stream.plain,
      "it is not 8-bit 4:2:0 H.264 in Baseline, Main or High profile, or HEVC in Main or Main 10");
  require(!chosen || is_hevc(film) == (chosen == VideoCodec::kHevc),
          "--codec asks for another codec");
  require(film.tracks.picture.size() == 1 && stream.pictures.formats.size() == 1,
          "its format changes");
  require(stream.errors == 0 && film.gaps.empty(), "it has damage");
  require(!stream.pictures.has_fields && !stream.pictures.marks_fields, "it is interlaced");
  require(!stream.pictures.tags.crop, "its container crops it");
  require(film.turn == Turn(), "it is not upright");
  require(is_hevc(film) || (!film.format.is_hdr() && !film.format.has_wide_gamut()),
          "its colours are beyond BT.709");
  const bool may_be_large = is_hevc(film) || codec_to_encode(film, limits) == VideoCodec::kHevc;
  require(may_be_large || shrink_to_hd(film.format) >= 1, "it is larger than HD");
  require(shrink_to_uhd(film.format) >= 1, "it is larger than 4K");
  // Trimming a file without encoding it leaves pictures that are decoded but never shown.
  require(stream.packets == std::ssize(stream.stamps), "it has hidden pictures");
  double number = 0;
  const auto is_on_time = [&](const Stamp& stamp) {
    return std::abs(stamp.time * av_q2d(film.rate) - number++) < 0.5;
  };
  require(frames_of(film) == stream.packets && std::ranges::all_of(stream.stamps, is_on_time),
          "its pictures do not fill its length at one rate");
}

// With the shortest blocks that each begin on a key frame. There may be others in between.
Timeline divide_at_key_frames(const Film& film, Seconds longest_block) {
  constexpr double kNtscSlack = 1.0011;
  const std::vector<bool>& keys = film.tracks.picture[0]->pictures.keys;
  Timeline timeline{{1, film.rate.num, film.rate.den}, {.end = std::ssize(keys)}};
  for (; timeline.block_length() <= kLongestBlock * kNtscSlack; ++timeline.frames_per_block) {
    BlockIndex block = 0;
    while (block < timeline.blocks() && keys[timeline.first_frame(block)]) ++block;
    if (block < timeline.blocks() || timeline.block_length() < kShortestBlock) continue;
    if (timeline.block_length() <= longest_block * kNtscSlack) return timeline;
    throw DoesNotFit("its key frames are {:.2f} s apart, which --longest-group {} would allow",
                     timeline.block_length(), kLongestBlock);
  }
  throw DoesNotFit("it has no key frames at even steps of {} s or less", longest_block);
}

}  // namespace

Recipe copying(const Film& film, const Limits& limits) {
  require_plain_pictures(film, limits);
  const Timeline timeline = divide_at_key_frames(film, limits.longest_block);
  const Seconds decoded_early = timeline.time_of(film.tracks.picture[0]->pictures.held_back);
  require(media::ts::to_ticks(decoded_early) <= media::ts::Muxer::kEarliestDecoding,
          "its B-frames hold pictures back for over 0.1 s");
  const double kbps =
      limits.choices.codec == VideoCodec::kH264 ? limits.kbps_for_every_box() : limits.most_kbps();
  return {.timeline = timeline,
          .format = film.format,
          .decoded_early = decoded_early,
          .sound = plan_sound(film, kbps, true),
          .codec = is_hevc(film) ? VideoCodec::kHevc : VideoCodec::kH264,
          .most_kbps = kbps};
}

Recipe transcoding(const Film& film, const Limits& limits, double share) {
  const VideoCodec codec = codec_to_encode(film, limits);
  const double kbps = codec == VideoCodec::kH264 ? limits.kbps_for_every_box() : limits.most_kbps();
  const double fps = av_q2d(film.rate);
  const int frames_per_block = static_cast<int>(fps * kUsualBlock);
  const Timeline timeline{{frames_per_block, film.rate.num, film.rate.den},
                          {.end = frames_of(film)}};
  const std::vector<Recipe::Sound> sound = plan_sound(film, kbps, false);
  const Recipe::Encoding encoding = encoding_within(timeline, sound, kbps, share);
  Recipe recipe{.timeline = timeline,
                .format = encoded_format(upright_format(film), encoding.kbps, fps, codec),
                .encoding = encoding,
                .sound = sound,
                .codec = codec,
                .most_kbps = kbps};
  recipe.encoding = within_appetite(film, recipe);
  return recipe;
}

Recipe rendition_of(const Recipe& main, const Film& film, const Limits& limits, int lines,
                    double kbps, double share) {
  const double lacking = kbps / 2 - video_kbps(main.sound, av_q2d(film.rate), kbps);
  const PictureFormat upright = upright_format(film);
  const auto [shorter, longer] = std::minmax(upright.width, upright.height);
  const double scale = std::min({1.0, 1.0 * lines / shorter, std::ceil(lines * 16.0 / 9) / longer});
  Recipe recipe = main;
  recipe.codec = VideoCodec::kH264;
  recipe.format = scaled_format(upright, scale, recipe.codec);
  recipe.most_kbps =
      std::min(std::ceil(kbps + std::max(0.0, lacking) / kPacketPayloadShare), limits.most_kbps());
  recipe.encoding = encoding_within(recipe.timeline, recipe.sound, recipe.most_kbps, share);
  recipe.encoding = within_appetite(film, recipe);
  return recipe;
}

void share_out_sound(std::vector<Recipe::Sound>& sound, double stream_kbps) {
  if (sound.size() > kMostAudioTracks) {
    throw Error("it would have {} audio tracks, and a film may have {}: choose them with --sound",
                sound.size(), kMostAudioTracks);
  }
  int channels = 0;
  for (const Recipe::Sound& each : sound) channels += each.channels;
  for (Recipe::Sound& each : sound) {
    if (each.copied) continue;
    each.kbps =
        static_cast<int>(each.channels * std::clamp(stream_kbps * kMostAudioShare / channels,
                                                    kLeastKbpsPerChannel, kKbpsPerChannel));
  }
}

Recipe::Encoding encoding_within(const Cadence& cadence, const std::vector<Recipe::Sound>& sound,
                                 double stream_kbps, double share) {
  const double fps = av_q2d({cadence.rate_num, cadence.rate_den});
  const double room = video_kbps(sound, fps, stream_kbps);
  if (room < kLeastVideoKbps) {
    throw Error("a stream of {} kbit/s is too small for a picture and {} audio tracks", stream_kbps,
                sound.empty() ? 0 : std::ranges::max(sound, {}, &Recipe::Sound::track).track + 1);
  }
  // Over any stretch the encoder spends at most its rate plus one full buffer.
  const Seconds window = cadence.blocks_nearest_a_second() * cadence.block_length();
  const double buffer = share * room * kEncoderBuffer;
  return {std::min(share * room - buffer / window, buffer * fps), buffer};
}

PictureFormat encoded_format(const PictureFormat& from, double kbps, double fps, VideoCodec codec) {
  const bool hevc = codec == VideoCodec::kHevc;
  const double most_pixels = kbps * 1000 / fps / least_bits_per_pixel(codec);
  const double scale = std::min(hevc ? shrink_to_uhd(from) : shrink_to_hd(from),
                                std::sqrt(most_pixels / static_cast<double>(from.area())));
  return scaled_format(from, scale, codec);
}

}  // namespace kvod::ingest
