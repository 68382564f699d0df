#include "film/ingest/plan/tracks.h"

#include <algorithm>

#include "film/ingest/plan/channels.h"
#include "film/ingest/plan/clock.h"
#include "film/ingest/read/language.h"
#include "film/ingest/read/sound_marks.h"

namespace kvod::ingest {
namespace {

Seconds duration_of(const Track& track) {
  Seconds total = 0;
  for (const Stream* stream : track) total += total_duration(stream->stamps);
  return total;
}

bool can_continue(const Track& track, const Stream& stream) {
  return std::ranges::none_of(
      track, [&](const Stream* other) { return are_concurrent(other->stamps, stream.stamps); });
}

bool shares_a_programme(const Track& track, const Stream& stream) {
  return std::ranges::any_of(track, [&](const Stream* other) {
    return other->part == stream.part &&
           (other->programmes.empty() ||
            std::ranges::find_first_of(other->programmes, stream.programmes) !=
                other->programmes.end());
  });
}

std::int64_t largest_area(const Stream& stream) {
  std::int64_t area = 0;
  for (const auto& [format, time] : stream.pictures.formats) area = std::max(area, format.area());
  return area;
}

// Posters, thumbnails and trailers may be larger than the film, but have far fewer pictures or are
// far shorter. Of the rest, the largest is the film.
Track choose_picture(Survey& survey) {
  Track candidates;
  std::int64_t most_packets = 0;
  for (Stream& stream : survey.streams) {
    if (stream.type != AVMEDIA_TYPE_VIDEO) continue;
    if ((stream.disposition & AV_DISPOSITION_ATTACHED_PIC) != 0) continue;
    candidates.push_back(&stream);
    most_packets = std::max(most_packets, stream.packets);
  }
  if (candidates.empty()) throw Error("it has no picture");

  const auto has_many = [&](const Stream* stream) { return 5 * stream->packets > most_packets; };
  Seconds longest = 0;
  for (const Stream* stream : candidates) {
    if (has_many(stream)) longest = std::max(longest, total_duration(stream->stamps));
  }
  std::ranges::stable_sort(candidates, std::greater(), [&](const Stream* stream) {
    return std::tuple(has_many(stream), stream->packets > 1,
                      2 * total_duration(stream->stamps) > longest, largest_area(*stream),
                      (stream->disposition & AV_DISPOSITION_DEFAULT) != 0);
  });
  Track track{candidates[0]};
  if (track[0]->stamps.empty()) {
    throw Error("none of the pictures in {} can be decoded", track[0]->name);
  }
  if (!survey.broadcast) return track;

  // Where a multiplex changes its PIDs, the same programme is to be followed.
  std::ranges::stable_partition(
      candidates, [&](const Stream* stream) { return stream->programmes == track[0]->programmes; });
  for (Stream* stream : candidates) {
    if (stream != track[0] && stream->stamps.size() > 1 && can_continue(track, *stream)) {
      track.push_back(stream);
    }
  }
  return track;
}

// Has each stream that is `alike` a track, and is sent while that track is not, continue it.
void chain(std::vector<Track>& tracks,
           const std::function<bool(const Track&, const Track&)>& alike) {
  for (auto track = tracks.begin(); track != tracks.end(); ++track) {
    for (auto later = track + 1; later != tracks.end();) {
      const auto continues = [&](const Stream* stream) { return can_continue(*track, *stream); };
      if (alike(*track, *later) && std::ranges::all_of(*later, continues)) {
        track->insert(track->end(), later->begin(), later->end());
        later = tracks.erase(later);
      } else {
        ++later;
      }
    }
  }
}

bool is_an_extra(const Track& track) { return role_of(track) != AudioRole::kMain; }

std::vector<Track> choose_sound(Survey& survey, const Track& picture) {
  std::vector<Track> tracks;
  for (Stream& stream : survey.streams) {
    if (stream.type == AVMEDIA_TYPE_AUDIO && !stream.stamps.empty() &&
        shares_a_programme(picture, stream)) {
      tracks.push_back({&stream});
    }
  }
  if (survey.broadcast) {
    chain(tracks, [](const Track& a, const Track& b) {
      return language_of(a) == language_of(b) && is_an_extra(a) == is_an_extra(b);
    });
    // Another language is better than silence where the whole programme has changed.
    chain(tracks, [&](const Track& a, const Track& b) {
      return picture.size() > 1 || language_of(a) == kUnknownLanguage ||
             language_of(b) == kUnknownLanguage;
    });
  }
  return tracks;
}

void put_the_films_own_first(std::vector<SoundTrack>& tracks) {
  Seconds longest = 0;
  for (const SoundTrack& track : tracks) {
    longest = std::max(longest, duration_of(track.feeds[0].streams));
  }
  std::ranges::stable_sort(tracks, std::greater(), [longest](const SoundTrack& track) {
    const Track& streams = track.feeds[0].streams;
    return std::tuple(track.role == AudioRole::kMain, !track.silent,
                      (streams[0]->disposition & AV_DISPOSITION_DEFAULT) != 0,
                      2 * duration_of(streams) > longest);
  });
}

}  // namespace

Track SoundTrack::streams() const {
  Track all;
  for (const Feed& feed : feeds) all.insert(all.end(), feed.streams.begin(), feed.streams.end());
  return all;
}

std::uint64_t SoundTrack::speakers() const {
  std::uint64_t mask = 0;
  for (const Feed& feed : feeds) {
    for (const Route& route : feed.routes) mask |= std::uint64_t{1} << route.speaker;
  }
  return mask;
}

const Stream& longest_of(const Track& track) {
  return *std::ranges::max(track, {},
                           [](const Stream* each) { return total_duration(each->stamps); });
}

Tracks choose_tracks(Survey& survey, const Choices& choices, Changes& changes) {
  Tracks tracks{choose_picture(survey)};
  const std::vector<Track> sound = choose_sound(survey, tracks.picture);
  for (const Track& track : sound) {
    tracks.heard.insert(tracks.heard.end(), track.begin(), track.end());
  }
  tracks.sound = arrange_channels(sound, choices.sound, changes);
  if (choices.sound.empty()) put_the_films_own_first(tracks.sound);
  for (Stream& stream : survey.streams) {
    if (!stream.cues.empty()) tracks.subtitles.push_back(&stream);
  }
  return tracks;
}

AudioRole role_of(const Track& track) { return role_of_disposition(track[0]->disposition); }

std::string language_of(const Track& track) {
  return std::ranges::max(track, {},
                          [](const Stream* stream) {
                            return stream->language == kUnknownLanguage ? 0 : stream->stamps.size();
                          })
      ->language;
}

std::pair<Seconds, Seconds> extent_of(const Track& track) {
  std::pair<Seconds, Seconds> extent{INFINITY, -INFINITY};
  for (const Stream* stream : track) {
    for (const Stamp& stamp : stream->stamps) {
      extent = {std::min(extent.first, stamp.time), std::max(extent.second, stamp.end())};
    }
  }
  return extent;
}

}  // namespace kvod::ingest
