#pragma once

#include "film/ingest/read/survey.h"

namespace kvod::ingest {

// The streams that carry one track of the film in turn. Only a broadcast has more than one.
using Track = std::vector<Stream*>;

struct Tracks {
  Track picture;
  std::vector<Track> sound;  // the one to play unless a viewer chooses comes first
  std::vector<Stream*> subtitles;
};

// Finds the film among a file's streams. Throws Error if there is no picture that can be shown.
Tracks choose_tracks(Survey& survey);

std::string language_of(const Track& track);
AudioRole role_of(const Track& track);

// When it begins and ends, by whichever clock its stamps are on.
std::pair<Seconds, Seconds> extent_of(const Track& track);

}  // namespace kvod::ingest
