#include "film/ingest/framer.h"

#include <algorithm>

namespace kvod::ingest {
namespace {

namespace ts = media::ts;

// FFmpeg interleaves to within ten seconds, so a track that is further behind has fallen silent.
constexpr ts::Ticks kLongestWaitForSound = 12 * ts::kTicksPerSecond;
// Twenty minutes. Only sound that has no picture piles up this far.
constexpr std::size_t kMostWaitingSounds = 60'000;

}  // namespace

Framer::Framer(media::av::Source source, std::size_t audio_tracks, Seconds frame_time)
    : demuxer_(std::move(source)), frame_time_(ts::to_ticks(frame_time)), sounds_(audio_tracks) {}

std::optional<Framer::TimedFrame> Framer::next() {
  while (!ended_ && !first_is_complete()) read_unit();
  if (pictures_.empty()) return std::nullopt;

  ts::Unit& picture = pictures_.front();
  TimedFrame timed{picture.pts, picture.reordered, {std::move(picture.bytes)}};
  pictures_.pop_front();
  const ts::Ticks end = pictures_.empty() ? timed.pts + frame_time_ : pictures_.front().pts;
  for (std::deque<ts::Unit>& track : sounds_) {
    for (; !track.empty() && track.front().pts < end; track.pop_front()) {
      ts::Unit& sound = track.front();
      if (sound.pts < timed.pts) continue;
      timed.frame.sounds.push_back({*sound.audio_track,
                                    std::min(sound.pts - timed.pts, frame_time_ - 1),
                                    std::move(sound.bytes)});
    }
  }
  return timed;
}

bool Framer::first_is_complete() const {
  if (pictures_.size() < 2) return false;
  const ts::Ticks end = pictures_[1].pts;
  return std::abs(pictures_.back().pts - end) > kLongestWaitForSound ||
         std::ranges::all_of(sounds_, [end](const std::deque<ts::Unit>& track) {
           return !track.empty() && track.back().pts >= end;
         });
}

void Framer::read_unit() {
  std::optional<ts::Unit> unit = demuxer_.next();
  if (!unit) {
    ended_ = true;
  } else if (!unit->audio_track) {
    pictures_.push_back(std::move(*unit));
  } else {
    std::deque<ts::Unit>& track = sounds_.at(*unit->audio_track);
    track.push_back(std::move(*unit));
    if (track.size() > kMostWaitingSounds) track.pop_front();
  }
}

}  // namespace kvod::ingest
