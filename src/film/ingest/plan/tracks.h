#pragma once

#include "film/ingest/read/survey.h"

namespace kvod::ingest {

// Sentences for the operator, each naming something that the asset lacks or has otherwise.
using Changes = std::vector<std::string>;

// The streams that carry one track of the master in turn. Only a broadcast has more than one.
using Track = std::vector<Stream*>;

// One of the film's audio tracks. A studio's master may spread it over several of its own, and a
// broadcast may have two in one.
struct SoundTrack {
  struct Route {
    int channel = 0;
    AVChannel speaker = AV_CHAN_UNKNOWN;
  };
  struct Feed {
    Track streams;
    std::vector<Route>
        routes;  // none if the streams are the whole track, as their codec lays it out
  };

  std::vector<Feed> feeds;  // which sound together
  std::string language;
  AudioRole role = AudioRole::kMain;
  bool silent = false;

  Track streams() const;
  std::uint64_t speakers() const;  // FFmpeg's mask of those that are routed to
  bool is_routed() const { return speakers() != 0; }
};

struct Tracks {
  Track picture;
  std::vector<SoundTrack> sound;  // the one to play unless a viewer chooses comes first
  std::vector<Stream*> subtitles;
  Track heard;  // every stream of the programme's sound, even if no track uses it
};

// Finds the film among a file's streams. Throws Error if there is no picture that can be shown, or
// if the sound needs the operator's choice.
Tracks choose_tracks(Survey& survey, const Choices& choices, Changes& changes);

std::string language_of(const Track& track);
AudioRole role_of(const Track& track);
// The stream that carries most of it.
const Stream& longest_of(const Track& track);

// When it begins and ends, by whichever clock its stamps are on.
std::pair<Seconds, Seconds> extent_of(const Track& track);

}  // namespace kvod::ingest
