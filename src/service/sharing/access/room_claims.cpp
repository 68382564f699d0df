#include "service/sharing/access/room_claims.h"

#include "service/sharing/access/keeper.h"

namespace kvod::sharing {
namespace {

// What the title's viewers would take of the servers if their node failed.
std::size_t streams_afresh(const Film& film, bool has_no_peer) {
  std::size_t playing = 0;
  std::size_t apart = 0;
  for (const auto& [second, viewers] : film.clusters) {
    playing += viewers;
    apart += viewers > kCrowd ? 1 : viewers;
  }
  const std::size_t standing = film.viewers.size() - playing;
  // They must wait for it to restart, and by then only crowds are still together.
  if (has_no_peer) return apart + standing;
  // Those who ride one stream have film up to the same place, so one would do for them again. No
  // server knows of those who pause or scan on flash.
  return std::min(film.clusters.size(), film.streams.size()) +
         (film.is_resident(Track::kPlay) ? standing : 0);
}

}  // namespace

void claim_room(const Pass& pass, Plant& plant, Servers& servers) {
  Film& film = pass.film;
  Rate guests;
  double playing_guests = 0;
  Rate paused;
  for (const Viewer* viewer : film.viewers) {
    if (viewer->admitted && viewer->mode == Mode::kPause) {
      paused += viewer->cost.servers * film.rate;
    }
    if (!viewer->box.home) continue;
    if (viewer->plays()) ++playing_guests;
    guests += viewer->asks.rate();
    if (const int riders = viewer->riders(); riders > 0) guests += film.rate / riders;
  }
  plant.count_guests(film, guests);

  // Servers keep no room for a second failure, or they would have none for the guests to go home.
  const double playing = std::max(1.0, static_cast<double>(pass.passengers.size()));
  const double own = plant.falls_on_servers(film) * (1 - playing_guests / playing);
  servers.claim(film,
                {own * static_cast<double>(streams_afresh(film, plant.is_alone())) * film.rate,
                 film.needs_servers() ? paused : Rate{}});
}

}  // namespace kvod::sharing
