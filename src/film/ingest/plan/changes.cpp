#include "film/ingest/plan/changes.h"

#include <algorithm>
#include <bit>

#include "film/ingest/plan/clock.h"

namespace kvod::ingest {
namespace {

void add_once(Changes& changes, std::string change) {
  if (std::ranges::count(changes, change) == 0) changes.push_back(std::move(change));
}

void list_formats(const Film& film, const PictureFormat& to, Changes& changes) {
  for (const Stream* stream : film.tracks.picture) {
    if (const auto& crop = stream->pictures.tags.crop) {
      add_once(changes,
               fmt::format("cropped to {}x{}, as its container says", crop->width, crop->height));
    }
    for (const auto& [from, time] : stream->pictures.formats) {
      if (from.is_hdr() && !to.is_hdr()) {
        add_once(changes, "tone-mapped HDR to SDR");
      } else if (from.has_wide_gamut() && !to.has_wide_gamut()) {
        add_once(changes, "narrowed the colours to BT.709");
      }
      if (from.area() != to.area()) {
        add_once(changes, fmt::format("scaled {}x{} to {}x{}", from.width, from.height, to.width,
                                      to.height));
      }
      if (!nearly_equal(from.shape(), film.format.shape())) {
        add_once(changes, fmt::format("put black bars around pictures of {:.2f}:1", from.shape()));
      }
    }
  }
  if (film.turn != Turn()) changes.emplace_back("turned the picture upright");
}

void list_motion(const Film& film, FrameIndex frames, Changes& changes) {
  FrameIndex pictures = 0;
  for (const Stream* stream : film.tracks.picture) {
    for (const Scan scan : stream->pictures.scans) pictures += scan == Scan::kProgressive ? 1 : 2;
    if (stream->pictures.has_fields) add_once(changes, "deinterlaced");
  }
  if (pictures == frames) return;
  changes.push_back(fmt::format("made {} pictures into {}, for a constant {:.5g} a second",
                                pictures, frames, av_q2d(film.rate)));
}

void list_sound(const Film& film, const SoundTrack& track, const Recipe::Sound& to,
                Changes& changes) {
  constexpr Seconds kWorthNaming = 1;
  constexpr Seconds kOutOfStep = 0.03;
  Seconds heard = 0;
  for (const Stream* stream : track.feeds[0].streams) heard += total_duration(stream->stamps);
  const std::string& name = track.streams()[0]->name;
  const auto list_mixing = [&](const std::string& what, int channels) {
    if (channels == to.channels) return;
    changes.push_back(fmt::format("mixed {} from {} channels to {}", what, channels, to.channels));
  };
  if (track.is_routed()) list_mixing(name, std::popcount(track.speakers()));
  for (const Stream* stream : to.copied ? Track() : track.streams()) {
    const std::string what =
        track.feeds.size() > 1 ? "the track that begins with " + name : stream->name;
    add_once(changes, fmt::format("encoded {} as AAC at {} kbit/s", what, to.kbps));
    if (const double drift = drift_of(stream->stamps); std::abs(drift) * film.length > kOutOfStep) {
      changes.push_back(
          fmt::format("stretched {} by {:+.3f}%, to keep it in step", stream->name, 100 * drift));
    }
    if (track.is_routed()) continue;
    for (const auto& [channels, time] : stream->sound.channels) list_mixing(stream->name, channels);
  }
  if (film.length - heard > kWorthNaming) {
    changes.push_back(fmt::format("left silence for the {:.1f} s in which {} has no sound",
                                  film.length - heard, name));
  }
}

}  // namespace

Changes list_changes(const Film& film, const Recipe& recipe) {
  Changes changes = film.changes;
  if (recipe.encoding) {
    list_formats(film, recipe.format, changes);
    list_motion(film, recipe.timeline.extent.end, changes);
  } else if (film.tracks.picture[0]->pictures.retagged) {
    changes.emplace_back("wrote the container's shape and colour tags into the pictures");
  }
  for (std::size_t number = 0; number < recipe.sound.size(); ++number) {
    const Recipe::Sound& sound = recipe.sound[number];
    const SoundTrack& track = film.tracks.sound[sound.track];
    if (number == sound.track) {
      list_sound(film, track, sound, changes);
    } else {
      changes.push_back(
          fmt::format("kept {}, with a twin in AAC at {} kbit/s for players that need it",
                      track.streams()[0]->name, sound.kbps));
    }
  }
  return changes;
}

}  // namespace kvod::ingest
