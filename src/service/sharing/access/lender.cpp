#include "service/sharing/access/lender.h"

namespace kvod::sharing {
namespace {

// A shorter loan is not worth a new start.
constexpr Seconds kShortestLoan = 1.0;
// Each search walks all the rings.
constexpr Seconds kSearchEvery = 0.1;

bool rides_alone(const Viewer& viewer) {
  return viewer.mode == Mode::kPlay && !viewer.wish && viewer.patch == nullptr &&
         viewer.main != nullptr && viewer.main->rides.size() == 1;
}

Seconds dry_at(const Viewer& viewer, Seconds now) {
  const Cursor& stream = *viewer.main;
  const Seconds sent = std::min(stream.at(now), stream.ring->head_at(now));
  return std::max(sent, stream.rides.front().span.from) - viewer.picture;
}

}  // namespace

void Lender::free_plant_streams(Hungry hungry, Seconds now) {
  if (hungry.guests + hungry.hosts == 0) return;
  std::vector<std::pair<Seconds, ViewerId>> holders;
  for (const auto& [id, viewer] : viewers_) {
    if (rides_alone(viewer)) holders.emplace_back(dry_at(viewer, now), id);
  }
  std::ranges::sort(holders, std::greater{});
  for (const auto& [dry, id] : holders) {
    Viewer& viewer = viewers_.at(id);
    const bool fed = !is_hungry(dry, now + kShortestLoan);
    if (hungry.hosts > 0 && (fed || viewer.guest)) {
      --hungry.hosts;
    } else if (hungry.guests > 0 && fed) {
      --hungry.guests;
    } else {
      continue;
    }
    controls_.lend(viewer, now);
  }
}

void Lender::free_server_stream(const Film& wanted, Seconds now) {
  if (now < search_after_) return;
  search_after_ = now + kSearchEvery;
  Ring* idlest = nullptr;
  // The serial breaks ties, since the order of a hash map would not replay.
  std::pair<Seconds, std::uint64_t> latest{now + kHunger - kLead + kShortestLoan, 0};
  for (const auto& [id, film] : films_) {
    for (const auto& ring : film.rings) {
      const auto& feed = ring->feed;
      if (!feed || feed->lost || ring->request) continue;
      const std::pair starts{ring->head - feed->phase, ring->serial};
      if (starts > latest && std::ranges::count(wanted.watched, feed->server) > 0) {
        latest = starts;
        idlest = ring.get();
      }
    }
  }
  if (idlest == nullptr) return;
  rings_.touch(*idlest, now);
  feeds_.release(idlest->feed, idlest->head);
}

}  // namespace kvod::sharing
