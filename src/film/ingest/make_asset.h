#pragma once

#include <functional>

#include "film/ingest/plan/fit.h"
#include "film/ingest/scratch_file.h"
#include "film/ingest/source.h"
#include "service/store/film.h"

namespace kvod::ingest {

struct Made {
  struct Rendition {
    store::Rendition listing;
    ScratchFile file;
  };

  Title title;                         // whole but for its name
  std::vector<std::string> subtitles;  // the WebVTT of each of its tracks
  std::string why_transcoded;          // empty if the pictures were kept
  std::vector<std::string> changes;    // a sentence for each thing that was dropped or changed
  std::uint32_t peak_kbps = 0;
  std::vector<Rendition> renditions;
};

// Told how much of the work is done, out of the source's estimated length. It falls back if one way
// of making the asset is given up.
using Progress = std::function<void(Seconds done)>;

// Writes the asset, keeping the film's pictures as they are if they fit a stream, and checks it
// against the source. It then does the same for each rendition. Throws Error.
Made make_asset(const Source& source, TitleId id, Limits limits, const std::filesystem::path& asset,
                const Progress& progress, const store::Ladder& ladder = {});

// Writes an asset's play track as plain MPEG-TS, without the twins of its sound. Throws Error.
void export_asset(const std::filesystem::path& asset, const Title& title, std::ostream& out);

}  // namespace kvod::ingest
