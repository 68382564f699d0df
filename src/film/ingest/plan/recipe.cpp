#include "film/ingest/plan/recipe.h"

#include <algorithm>

#include "film/ingest/plan/fit.h"

namespace kvod::ingest {
namespace {

constexpr double kKbpsPerChannel = 64;
constexpr double kLeastKbpsPerChannel = 16;
constexpr double kMostAudioShare = 0.25;
constexpr double kLeastVideoKbps = 50;
constexpr double kLeastBitsPerPixel = 0.03;  // below this, a smaller picture looks better

// What MPEG-TS adds. Each picture and each frame of sound ends with a padded packet.
constexpr double kPacketPayloadShare = 184.0 / 188;
constexpr double kKilobitsPerUnit = 1.6;
constexpr double kSoundFramesPerSecond = 48'000.0 / 1024;
constexpr double kTablesKbps = 20;

// In seconds of the video's rate. No frame can be larger than the encoder's buffer, so every key
// frame fits the scan track as it is.
constexpr Seconds kEncoderBuffer = 0.22;
static_assert(kEncoderBuffer < kLargestScanPicture);

constexpr Seconds kMostSoundDrift = 0.015;

// The most that the track has for longer than a damaged frame could claim it.
int channels_kept(const Track& track) {
  int most = 1;
  for (const Stream* stream : track) {
    const Seconds enough = std::min(1.0, total_duration(stream->stamps) / 4);
    for (const auto& [channels, time] : stream->sound.channels) {
      if (time >= enough) most = std::max(most, channels);
    }
  }
  return most > 2 ? 6 : most;
}

// Players take sound frame after frame, so only sound with no gap or drift stays in step uncut.
bool sound_can_be_copied(const Track& track) {
  const Stream& stream = *track[0];
  if (track.size() > 1 || !stream.plain || stream.errors > 0 || stream.sound.channels.size() > 1 ||
      stream.sound.sample_rates.size() > 1 || stream.stamps[0].time > kUsualBlock) {
    return false;
  }
  Seconds expected = stream.stamps[0].time;
  return std::ranges::all_of(stream.stamps, [&expected](const Stamp& stamp) {
    return std::abs(stamp.time - std::exchange(expected, expected + stamp.duration)) <
           kMostSoundDrift;
  });
}

std::vector<Recipe::Sound> plan_sound(const Film& film, double stream_kbps, bool may_copy) {
  std::vector<Recipe::Sound> tracks;
  int channels = 0;
  for (const Track& track : film.tracks.sound) {
    tracks.push_back({may_copy && sound_can_be_copied(track), channels_kept(track)});
    channels += tracks.back().channels;
  }
  for (Recipe::Sound& track : tracks) {
    track.kbps =
        static_cast<int>(track.channels * std::clamp(stream_kbps * kMostAudioShare / channels,
                                                     kLeastKbpsPerChannel, kKbpsPerChannel));
  }
  return tracks;
}

double video_kbps(const std::vector<Recipe::Sound>& sound, double fps, double stream_kbps) {
  double kbps = stream_kbps * kPacketPayloadShare - kTablesKbps - fps * kKilobitsPerUnit;
  for (const Recipe::Sound& track : sound) {
    kbps -= track.kbps + kSoundFramesPerSecond * kKilobitsPerUnit;
  }
  return kbps;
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

bool pictures_can_be_copied(const Film& film) {
  const Stream& stream = *film.tracks.picture[0];
  const FrameIndex frames = std::ssize(stream.stamps);
  // More packets than frames are what an edit list hides, as trimming without encoding leaves.
  if (film.tracks.picture.size() > 1 || !stream.plain || stream.errors > 0 ||
      stream.packets != frames || frames_of(film) != frames || stream.pictures.formats.size() > 1 ||
      stream.pictures.has_fields || film.turn != Turn() || film.format.is_hdr() ||
      film.format.has_wide_gamut() || shrink_to_hd(film.format) < 1) {
    return false;
  }
  double number = 0;
  return std::ranges::all_of(stream.stamps, [&](const Stamp& stamp) {
    return std::abs(stamp.time * av_q2d(film.rate) - number++) < 0.5;
  });
}

// It is tagged with the matrix that is usual at its size, so that players which ignore tags are
// right too.
PictureFormat encoded_format(const Film& film, double most_pixels) {
  PictureFormat from = film.format;
  if (film.turn.transpose) {
    std::swap(from.width, from.height);
    from.pixel_aspect = 1 / from.pixel_aspect;
  }
  const double scale =
      std::min(shrink_to_hd(from), std::sqrt(most_pixels / static_cast<double>(from.area())));
  const auto scaled = [scale](int side) {
    return 2 * std::max(1, static_cast<int>(std::lround(side * scale / 2)));
  };
  const bool remapped = from.is_hdr() || from.has_wide_gamut();
  PictureFormat to{.width = scaled(from.width),
                   .height = scaled(from.height),
                   .pixel_aspect = from.pixel_aspect,
                   .primaries = remapped ? AVCOL_PRI_BT709 : from.primaries,
                   .transfer = remapped ? AVCOL_TRC_BT709 : from.transfer};
  to.matrix = usual_matrix(to.width, to.height);
  return to;
}

}  // namespace

std::optional<Recipe> copying(const Film& film, double stream_kbps) {
  if (!pictures_can_be_copied(film)) return std::nullopt;
  return Recipe{.frames = frames_of(film),
                .format = film.format,
                .sound = plan_sound(film, stream_kbps, true)};
}

Recipe transcoding(const Film& film, double stream_kbps, double share) {
  const double fps = av_q2d(film.rate);
  const int frames_per_block = static_cast<int>(fps * kUsualBlock);
  const Timeline timeline{0, frames_per_block, film.rate.num, film.rate.den};
  const std::vector<Recipe::Sound> sound = plan_sound(film, stream_kbps, false);
  const double room = video_kbps(sound, fps, stream_kbps);
  if (room < kLeastVideoKbps) {
    throw Error("a stream of {} kbit/s is too small for a picture and {} audio tracks", stream_kbps,
                sound.size());
  }

  // Over any stretch the encoder spends at most its rate plus one full buffer.
  const Seconds window = timeline.blocks_nearest_a_second() * timeline.block_length();
  const double buffer = share * room * kEncoderBuffer;
  const double kbps = std::min(share * room - buffer / window, buffer * fps);
  return {.frames = frames_of(film),
          .format = encoded_format(film, kbps * 1000 / fps / kLeastBitsPerPixel),
          .encoding = Recipe::Encoding{frames_per_block, kbps, buffer},
          .sound = sound};
}

}  // namespace kvod::ingest
