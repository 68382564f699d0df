#pragma once

#include "film/ingest/plan/gaps.h"
#include "film/ingest/plan/tracks.h"

namespace kvod::ingest {

struct Subtitles {
  SubtitleTrack track;
  std::string webvtt;
};

// The film that a file holds: its tracks, with every frame's stamp on one clock that starts at 0.
struct Film {
  Tracks tracks;
  Seconds length = 0;
  AVRational rate{};
  PictureFormat format;  // of the picture that matters most, before it is turned
  Turn turn;
  double peak_nits = 0;   // to which HDR is tone-mapped, one for the whole film
  std::vector<Gap> gaps;  // in which viewers are to see a slate
  std::vector<Subtitles> subtitles;
  CaptionServices captions;
  Changes changes;
};

// The film points into the survey, whose stamps this rewrites. Throws Error if it cannot be shown.
Film find_film(Survey& survey, const Choices& choices = {});

// Throws Error if the film is shorter than its package says.
void require_run_time(Film& film, Seconds run_time);

}  // namespace kvod::ingest
