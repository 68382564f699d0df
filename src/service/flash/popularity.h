#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/core/directory.h"
#include "service/flash/track_id.h"

namespace kvod::flash {

// How many times over each track has been read, which is what a second of flash spent on it would
// have saved. A title counts under its viewings_id(), so a corrected master inherits its audience.
using Viewings = std::map<TrackId, double>;

// Counts one viewer who has played or scanned for that long.
void count(Viewings& viewings, const Title& title, Track track, Seconds time);

// The tracks that are worth keeping, best first.
using Ranking = std::vector<TrackId>;

// The whole cluster's viewing, fading with age, and the operator's pins. There is one, which every
// access node adds to and ranks alike.
struct Popularity {
  struct Counts {
    double lasting = 0;  // fades over weeks
    double recent = 0;   // fades over hours
    // Its share of all viewing, as last revised. Revising it only for a real change keeps titles
    // that are about as popular from taking turns on the drives.
    double standing = 0;
    std::uint32_t added = 0;  // the last of the `additions` that had any of it

    bool operator==(const Counts&) const = default;
  };

  // Where the operator expects a title to stand, before it has been watched.
  struct Forecast {
    std::uint32_t rank = 1;
    Seconds until = 0;  // a date

    bool operator==(const Forecast&) const = default;
  };

  static constexpr std::size_t kMostForecasts = 5'000;
  static constexpr std::size_t kMostTracks = 30'000;
  static constexpr std::size_t kMostUnpinned = 1'000;

  void set_pinned(TitleId title, bool is_pinned);
  // The title stands no lower than that until it has been on offer for three days, counted from
  // `today` or its licence's start. If there are too many forecasts, the lowest is forgotten.
  void expect(const Title& title, std::uint32_t rank, Seconds today);
  // `today` is a date, in seconds.
  void add(Seconds today, const Viewings& viewings);
  // Only of the titles on offer.
  Ranking rank(const Directory& directory) const;
  // How often a node should add its viewings. Each time, all of this is read and written.
  Seconds period() const;

  bool operator==(const Popularity&) const = default;

  Seconds date = 0;  // to which the counts have faded
  std::uint32_t additions = 0;
  std::map<TrackId, Counts> tracks;
  std::map<TitleId, Forecast> forecasts;  // by viewings_id(), like the pins
  std::set<TitleId> pinned;
  // The last to be unpinned, oldest first. A value that was begun after the store's loss needs them
  // to overrule the pins that nodes remember.
  std::vector<TitleId> unpinned;
};

}  // namespace kvod::flash
