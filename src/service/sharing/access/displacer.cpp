#include "service/sharing/access/displacer.h"

namespace kvod::sharing {

void Displacer::displace(Viewer& viewer, Time now, BlockIndex unsent_from) {
  const Film& film = *viewer.film;
  const Mode mode = viewer.mode;
  starter_.stop(viewer, now);
  viewer.lacking.insert({unsent_from, film.timeline.blocks()});
  const FrameIndex frame = film.timeline.extent.clamp(film.timeline.frame_at(viewer.position(now)));
  const BlockSet in_hand =
      BlockSet({film.timeline.block_of(frame), film.timeline.blocks()}) - viewer.lacking;
  Request request{.command = {viewer.command, mode, frame, in_hand},
                  .priority = Priority::kFailover,
                  .since = now,
                  .turn = now,
                  .plays_on = mode == Mode::kPlay};
  std::optional<Deferred> deferred;
  if (viewer.request && request.plays_on && viewer.request->can_wait()) {
    deferred = {viewer.request->command, viewer.request->turn};
  } else if (viewer.request) {
    request.command = viewer.request->command;
    request.plays_on = viewer.request->plays_on;
  }
  requests_.withdraw(viewer);
  requests_.hold(viewer, std::move(request), now);
  viewer.deferred = std::move(deferred);
  agenda_.note(*viewer.film, RegroupAgenda::Cause::kChange, now);
}

// Their rides have gone on with no film. A stream at the old phase would leave each a hole, which
// it would have to fetch block by block, or patch on a second lease.
void Displacer::restart_the_stalled(Film& film, Time now) {
  const BlockSet missed = feeds_.note_breaks(film, now);
  if (missed.empty()) return;
  for (Viewer* viewer : film.viewers) {
    if (!viewer->plays()) continue;
    viewer->settle(now);
    const BlockIndex first = missed.first_present(film.block_at(viewer->position(now) - kLead));
    if (first >= viewer->lacking.hull().from) continue;
    displace(*viewer, now, first);
    plant_.transport().drop(now, rider_of(viewer->id));
  }
}

// Those who have a stream to themselves go first, guests before the others, and the newest of each.
void Displacer::shed_viewers(std::span<Film* const> films, Time now) {
  std::vector<std::tuple<bool, bool, ViewerId, Viewer*>> order;
  for (const Film* film : films) {
    for (Viewer* viewer : film->viewers) {
      if (!viewer->admitted) continue;
      const bool alone = std::ranges::any_of(viewer->route, [&](const Ride& ride) {
        return film->streams[film->stream_index(ride.phase, *viewer)].riders == 1;
      });
      order.emplace_back(alone || viewer->mode == Mode::kScan, viewer->box.home.has_value(),
                         viewer->id, viewer);
    }
  }
  std::ranges::sort(order, std::greater{});
  for (auto next = order.begin(); next != order.end() && !leases_fit(); ++next) {
    displace(*std::get<Viewer*>(*next), now);
  }
}

// The feeds with the fewest viewers for their rate go first, and of those the newest.
std::vector<Film*> Displacer::shed_feeds(std::span<Film* const> films, Rate excess, Time now) {
  std::map<FeedId, std::vector<Viewer*>> readers;
  for (const Film* film : films) {
    for (Viewer* viewer : film->viewers) {
      if (!viewer->admitted || viewer->mode == Mode::kPause) continue;
      if (const Feed* feed = Feeds::nearest_to(*viewer)) readers[feed->id].push_back(viewer);
    }
  }
  std::vector<std::pair<double, FeedId>> order;
  order.reserve(readers.size());
  for (const auto& [feed, viewers] : readers) {
    const double streams = to_streams(viewers.front()->film->rate);
    order.emplace_back(streams / static_cast<double>(viewers.size()), feed);
  }
  std::ranges::sort(order, std::greater{});
  std::vector<Film*> changed;
  for (auto next = order.begin(); next != order.end() && excess > Rate{}; ++next) {
    const std::vector<Viewer*>& viewers = readers[next->second];
    for (Viewer* viewer : viewers) {
      displace(*viewer, now);
      plant_.transport().drop(now, rider_of(viewer->id));
    }
    changed.push_back(viewers.front()->film);
    excess -= changed.back()->rate;
  }
  std::ranges::sort(changed, {}, &Film::id);
  changed.erase(std::ranges::unique(changed).begin(), changed.end());
  return changed;
}

void Displacer::shed_film(std::vector<Film*> films, ByteCount excess, Time now) {
  constexpr Duration kShedFor = std::chrono::seconds(20);
  std::ranges::stable_sort(films, std::greater{}, &Film::longest_hold);
  for (Film* film : films) {
    if (excess <= ByteCount{}) break;
    // One that is shedding already may have nothing more to give.
    const Seconds freed = std::max(film->longest_hold / 2, kLead);
    if (now >= film->shed_until) excess -= bytes_in(freed, film->rate);
    film->most_hold = film->longest_hold / 2;
    film->shed_until = now + kShedFor;
    agenda_.insist(*film, now);
  }
}

}  // namespace kvod::sharing
