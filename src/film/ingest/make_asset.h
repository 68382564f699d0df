#pragma once

#include <functional>

#include "base/core/title.h"
#include "film/ingest/source.h"

namespace kvod::ingest {

struct Made {
  Title title;  // whole but for its name
  bool transcoded = false;
};

// Told how much of the film is done. It starts again if one way of making the asset is given up.
using Progress = std::function<void(Seconds done)>;

// Writes the asset, keeping the film's pictures as they are if they fit a stream. Throws Error.
Made make_asset(const Source& source, TitleId id, double stream_kbps,
                const std::filesystem::path& asset, const Progress& progress);

// Writes an asset's play track as the plain MPEG-TS that it holds. Throws Error.
void export_asset(const std::filesystem::path& asset, const Key& key, std::ostream& out);

}  // namespace kvod::ingest
