#pragma once

#include "film/capture/feed/backlog.h"
#include "film/capture/order.pb.h"

// Which of a feed's streams of sound make which of a title's audio tracks.
namespace kvod::capture {

// Gives the format its tracks by ingest's rules, from the table and the sound that came until then.
void choose_tracks(const Lineup& lineup, const Backlog& sound, Date until, Format& format);

struct Route {
  std::size_t stream = 0;      // its place in the lineup
  std::optional<int> channel;  // empty for all of them
};
using Routes = std::vector<std::optional<Route>>;

// One for each track, which is empty if the feed now has nothing for that track. It depends on no
// earlier table, so that a recorder that joins late agrees with its twin.
Routes route_tracks(const Format& format, const Lineup& lineup);

}  // namespace kvod::capture
