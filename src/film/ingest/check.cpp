#include "film/ingest/check.h"

#include <algorithm>
#include <deque>
#include <future>

#include "film/ingest/plan/fit.h"
#include "film/ingest/play_track.h"
#include "film/ingest/read/strict_decoder.h"
#include "film/media/ts/muxer.h"

namespace kvod::ingest {
namespace {

namespace ts = media::ts;

constexpr std::size_t kBlocksAtOnce = 4;
constexpr Seconds kSoundSlack = 0.15;  // the resampler's, and a frame or two at each end

void check_picture(const AVFrame& picture, FrameIndex number, const Film& film,
                   const Recipe& recipe) {
  if (picture.pts != number) {
    throw DoesNotFit("picture {} of its asset is missing or out of order", number);
  }
  if (!PictureFormat::of(picture).shows_like(recipe.format)) {
    throw DoesNotFit("picture {} of its asset has the wrong size, shape or colours", number);
  }
  const std::vector<std::uint64_t>& checksums = film.tracks.picture[0]->pictures.checksums;
  if (!recipe.encoding && checksum_of(picture) != checksums.at(number)) {
    throw DoesNotFit("picture {} of its asset differs from the source's", number);
  }
}

void check_pictures(const std::vector<ts::Frame>& frames, FrameIndex first, const Film& film,
                    const Recipe& recipe) {
  FrameIndex number = first;
  const auto check = [&](const StrictDecoder::Frames& pictures) {
    for (const auto& picture : pictures) check_picture(*picture, number++, film, recipe);
  };
  StrictDecoder decoder(ts::codec_id_of(recipe.codec));
  for (const ts::Frame& frame : frames) {
    check(decoder.decode(frame.picture, first + static_cast<FrameIndex>(frame.shown_as)));
  }
  if (recipe.decoded_early > 0) check(decoder.drain());
  if (number - first != std::ssize(frames)) {
    throw DoesNotFit("picture {} of its asset does not decode", number);
  }
}

// Returns how much sound the track has in these frames.
Seconds check_sound(const std::vector<ts::Frame>& frames, std::size_t track,
                    const Recipe::Sound& recipe) {
  StrictDecoder decoder(ts::codec_id_of(recipe.codec));
  Seconds heard = 0;
  for (const ts::Frame& frame : frames) {
    for (const ts::Sound& sound : frame.sounds) {
      if (sound.track != track) continue;
      const StrictDecoder::Frames samples = decoder.decode(sound.bytes, 0);
      if (samples.size() != 1 || samples[0]->ch_layout.nb_channels != recipe.channels) {
        throw DoesNotFit("audio track {} of its asset does not decode to {} channels", track,
                         recipe.channels);
      }
      heard += seconds(samples[0]->nb_samples, {1, samples[0]->sample_rate});
    }
  }
  return heard;
}

// Returns how much sound each track has in the block.
std::vector<Seconds> check_block(const PlayTrack& asset, BlockIndex block, const Film& film,
                                 const Recipe& recipe) {
  const std::vector<ts::Frame> frames = ts::unwrap_block(asset.read(block));
  const FrameIndex first = asset.timeline().first_frame(block);
  if (first + std::ssize(frames) !=
      std::min(recipe.timeline.extent.end, asset.timeline().first_frame(block + 1))) {
    throw DoesNotFit("block {} of its asset lacks pictures", block);
  }
  check_pictures(frames, first, film, recipe);
  std::vector<Seconds> heard(recipe.sound.size());
  for (std::size_t track = 0; track < heard.size(); ++track) {
    heard[track] = check_sound(frames, track, recipe.sound[track]);
  }
  return heard;
}

// Encoded sound is padded back to the film's start.
Seconds sound_due(const Track& track, const Recipe::Sound& recipe, Seconds length) {
  const auto [start, end] = extent_of(track);
  return std::clamp(end, 0.0, length) - (recipe.copied ? std::clamp(start, 0.0, length) : 0);
}

}  // namespace

void check_asset(const std::filesystem::path& asset, const Key& key, const Film& film,
                 const Recipe& recipe, const std::function<void(double)>& progress) {
  const PlayTrack blocks(asset, key);
  const Timeline& timeline = blocks.timeline();
  if (timeline.extent.end != recipe.timeline.extent.end) {
    throw DoesNotFit("its asset has {} pictures, not {}", timeline.extent.end,
                     recipe.timeline.extent.end);
  }

  std::vector<Seconds> heard(recipe.sound.size());
  std::deque<std::future<std::vector<Seconds>>> checks;
  for (BlockIndex next = 0; next < timeline.blocks() || !checks.empty(); checks.pop_front()) {
    for (; next < timeline.blocks() && checks.size() < kBlocksAtOnce; ++next) {
      checks.push_back(std::async(std::launch::async,
                                  [&, next] { return check_block(blocks, next, film, recipe); }));
    }
    std::ranges::transform(heard, checks.front().get(), heard.begin(), std::plus());
    progress(static_cast<double>(next) / timeline.blocks());
  }

  for (std::size_t track = 0; track < heard.size(); ++track) {
    const Recipe::Sound& sound = recipe.sound[track];
    const Seconds due =
        sound_due(film.tracks.sound[sound.track].streams(), sound, timeline.length());
    if (std::abs(heard[track] - due) > kSoundSlack + timeline.time_of(1)) {
      throw DoesNotFit("audio track {} of its asset has {:.1f} s of sound, not {:.1f} s", track,
                       heard[track], due);
    }
  }
}

}  // namespace kvod::ingest
