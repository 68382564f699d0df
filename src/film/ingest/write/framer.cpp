#include "film/ingest/write/framer.h"

namespace kvod::ingest {

namespace ts = media::ts;

Framer::Framer(const Film& film, const Recipe& recipe)
    : cadence_{.rate_num = film.rate.num, .rate_den = film.rate.den},
      pictures_(make_pictures(film, recipe)) {
  for (const Recipe::Sound& sound : recipe.sound) {
    AudioTrack& track = tracks_.emplace_back();
    track.sounds = make_sounds(film.tracks.sound[sound.track], sound);
    track.coming = track.sounds->next();
  }
}

std::optional<ts::Frame> Framer::next() {
  std::optional<ts::Frame> frame = pictures_->next();
  if (!frame) return std::nullopt;
  const ts::Ticks start = ts::to_ticks(cadence_.time_of(frames_));
  ++frames_;
  const ts::Ticks end = ts::to_ticks(cadence_.time_of(frames_));
  for (std::size_t number = 0; number < tracks_.size(); ++number) {
    auto& [sounds, coming] = tracks_[number];
    for (; coming && ts::to_ticks(coming->time) < end; coming = sounds->next()) {
      const ts::Ticks offset = ts::to_ticks(coming->time) - start;
      if (offset >= 0) frame->sounds.push_back({number, offset, std::move(coming->bytes)});
    }
  }
  return frame;
}

}  // namespace kvod::ingest
