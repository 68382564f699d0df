#include "service/sharing/access/keeper.h"

#include <ranges>

namespace kvod::sharing {
namespace {

constexpr double kScanTrackShare = 0.32;

constexpr Seconds kSamePlace = 16;
constexpr Seconds kLandingsFadeIn = 1200;
constexpr std::size_t kMostLandings = 64;
// About how far a viewer who lands must be patched before some stream can take over.
constexpr Seconds kUsualPatch = 48;

constexpr double kMostFillStreams = 32;
// A stream is joined for a fill no sooner than it takes to look again, and no later than it takes
// to subscribe.
constexpr Seconds kJoinsFrom = 6;
constexpr Seconds kJoinsUntil = 0.5;

double count_at(const Landing& landing, Time now) {
  return landing.count * std::exp(-to_seconds(now - landing.at) / kLandingsFadeIn);
}

ByteCount play_size(const Film& film) { return bytes_in(film.timeline.length(), film.rate); }
ByteCount whole_size(const Film& film) { return (1 + kScanTrackShare) * play_size(film); }

// No viewer is beyond a live edge. A fill runs at normal speed, so one that begins behind some
// viewer never gets there either.
BlockIndex known_to_exist(const Film& film, Time now) {
  if (!film.timeline.extent.live_since) return film.timeline.blocks();
  Seconds furthest = 0;
  for (const Viewer* viewer : film.viewers) furthest = std::max(furthest, viewer->position(now));
  return film.block_at(furthest);
}

}  // namespace

void Keeper::land(Film& film, BlockIndex block, Time now) {
  const auto near = std::ranges::find_if(film.landings, [&](const Landing& landing) {
    return std::abs(landing.block - block) * film.timeline.block_length() < kSamePlace;
  });
  if (near != film.landings.end()) {
    *near = {std::min(near->block, block), count_at(*near, now) + 1, now};
  } else if (film.landings.size() < kMostLandings) {
    film.landings.push_back({block, 1, now});
  } else {
    const auto count = [now](const Landing& landing) { return count_at(landing, now); };
    *std::ranges::min_element(film.landings, {}, count) = {block, 1, now};
  }
}

// A second of film that is kept saves a second of a stream whenever somebody's patch would have
// reached it. The first landings at a place may well be chance, and count for little.
BlockSet Keeper::landing_places(Film& film, Time now) const {
  constexpr double kByChance = 2;
  std::erase_if(film.landings,
                [now](const Landing& landing) { return count_at(landing, now) < 0.3; });
  BlockSet places;
  for (const Landing& landing : film.landings) {
    const double count = count_at(landing, now);
    const double rate = std::max(count - kByChance, count / 50) / kLandingsFadeIn;
    const double gain = rate * price_.stream_worth();
    if (gain <= 1) continue;
    const Seconds length = std::min(kUsualPatch * std::log(gain), price_.limit() / film.rate / 8);
    places.insert(film.all() &
                  BlockRange{landing.block, landing.block + film.timeline.block_from(length)});
  }
  return places;
}

bool Keeper::wants_whole(const Film& film) const {
  int together = 0;
  for (const auto& [second, viewers] : film.clusters) together += viewers > kCrowd ? viewers : 0;
  // Once it has scattered, the crowd is living on what the node holds.
  const double crowd = film.whole ? 2.0 * static_cast<double>(film.viewers.size()) : together;
  const ByteCount others = wholes_ - (film.whole ? whole_size(film) : ByteCount{});
  return crowd * limits_.access_nodes * film.rate > servers_.largest() / 2 && crowd > kCrowd &&
         others + whole_size(film) <= price_.limit() / 3;
}

// With N viewers apart, sharing a film of length L costs about the root of N*L/W streams, counting
// its buffer at the price W. Keeping all of it at each of k nodes costs k*L/W.
bool Keeper::is_worth_retaining(const Film& film) const {
  constexpr double kToBegin = 1.5;
  constexpr double kToGoOn = 0.9;
  const ByteCount size = play_size(film);
  const double even = limits_.access_nodes * film.timeline.length() / price_.stream_worth();
  const auto apart = static_cast<double>(film.clusters.size());
  const ByteCount others = wholes_ + retained_ - (film.retained ? size : ByteCount{});
  // The price can weigh a title only if that is a small part of the buffer.
  const bool fits = size <= price_.limit() / 8 && others + size <= 0.8 * price_.limit();
  return fits && price_.is_settled() &&
         apart > (film.retained ? kToGoOn : kToBegin) * std::max(even, 1.0);
}

void Keeper::resize(Film& film, const Extent& extent) {
  const auto count = [&](double sign) {
    if (film.whole) wholes_ += sign * whole_size(film);
    if (film.retained) retained_ += sign * play_size(film);
  };
  const BlockIndex old_end = film.timeline.blocks();
  count(-1);
  film.timeline.extent = extent;
  count(1);
  if (film.whole) film.unfilled[raw(Track::kScan)].insert({old_end, film.timeline.blocks()});
  for (BlockSet& unfilled : film.unfilled) unfilled = unfilled & film.all();
}

void Keeper::review(Film& film, Time now) {
  const bool keeps = !film.is_resident(Track::kPlay) && now >= film.shed_until;
  const bool whole = !film.is_resident(Track::kPlay) && wants_whole(film);
  if (whole != film.whole) {
    wholes_ += whole ? whole_size(film) : -whole_size(film);
    film.whole = whole;
    film.unfilled[raw(Track::kPlay)] = {};
    film.unfilled[raw(Track::kScan)] =
        whole && !film.is_resident(Track::kScan) ? film.all() : BlockRange{};
  }
  const bool retained = keeps && !whole && is_worth_retaining(film);
  if (retained != film.retained) {
    retained_ += retained ? play_size(film) : -play_size(film);
    film.retained = retained;
  }
  if (whole || retained) {
    film.kept = film.all();
  } else {
    film.kept = keeps ? landing_places(film, now) : BlockSet{};
  }
  if (whole) film.unfilled[raw(Track::kPlay)] = film.kept - film.held(now);
  fill(film, now);
}

void Keeper::fill(Film& film, Time now) {
  std::array<BlockSet, 2> unordered;
  double running = 0;
  const bool in_passing = film.fills_in_passing && !film.whole;
  feeds_.release_if(film, [&](const Feed& feed) {
    if (feed.use < Use::kFill && feed.is_sure() && in_passing) {
      film.unfilled[raw(Track::kPlay)].erase(feed.blocks - film.coming(feed.phase, now));
      unordered[raw(Track::kPlay)].insert(feed.blocks - film.coming(feed.phase + kFillStream, now));
    }
    if (feed.use != Use::kFill) return false;
    BlockSet& unfilled = film.unfilled[raw(feed.track)];
    if (feed.is_sure()) unfilled.erase(feed.blocks - film.coming(feed.phase, now));
    unordered[raw(feed.track)].insert(feed.blocks);
    ++running;
    return (feed.blocks & unfilled).empty();
  });
  if (film.unfilled[0].empty() && film.unfilled[1].empty()) return;
  if (now < film.order_after) return;

  // A crowd's film is urgent. What is only for the flash leaves most of the room to newcomers.
  const double spare =
      std::min(servers_.spare(film), most_through(limits_.synch_buffer) - feeds_.intake()) /
      film.rate;
  const double most =
      std::min(kMostFillStreams, film.whole ? running + spare / 8 : (running + spare) / 8);
  const BlockIndex each = film.timeline.block_from(kFillStream);
  const BlockIndex existing = known_to_exist(film, now);
  for (const Track track : {Track::kPlay, Track::kScan}) {
    const BlockSet missing = film.unfilled[raw(track)] - unordered[raw(track)];
    if (track == Track::kPlay && in_passing) {
      take_in_passing(film, missing, most - running, now);
      continue;
    }
    for (BlockIndex from = 0; from < missing.hull().until && running + 1 <= most; from += each) {
      const BlockSet blocks = missing & BlockRange{from, from + each};
      if (blocks.empty() || blocks.hull().from >= existing) continue;
      feeds_.order(
          film,
          {.use = Use::kFill, .track = track, .priority = Priority::kNewcomer, .blocks = blocks},
          now);
      ++running;
    }
  }
}

// A stream whose viewers have left goes on for the fill, so no more than one part is taken at once.
void Keeper::take_in_passing(Film& film, BlockSet missing, double most_streams, Time now) {
  if (feeds_.is_unicast()) return;
  for (const Offer& offer : std::views::reverse(film.offers)) {
    if (most_streams < 1) return;
    const BlockRange part{film.coming(offer.phase + kJoinsUntil, now).from,
                          film.coming(offer.phase + kFillStream, now).from};
    const BlockSet blocks = missing & offer.blocks & part;
    if (blocks.empty() || film.coming(offer.phase + kJoinsFrom, now).contains(blocks.hull().from)) {
      continue;
    }
    feeds_.order(film,
                 {.use = Use::kFill,
                  .priority = Priority::kNewcomer,
                  .server = offer.server,
                  .stream = offer.stream,
                  .phase = offer.phase,
                  .blocks = blocks,
                  .in_passing = true},
                 now);
    missing.erase(blocks);
    --most_streams;
  }
}

// Even a few keep their lead's worth, since the next to join them starts there.
Seconds Keeper::history(const Film& film, int crowd) const {
  constexpr Seconds kMostHistory = 600;
  if (crowd < 3) return 0;
  return std::clamp(price_.stream_worth() * (crowd - kCrowd) / 50, 1.0,
                    std::clamp(price_.limit() / film.rate / 4, 1.0, kMostHistory));
}

ByteCount Keeper::scan_track(const Film& film) {
  if (!film.whole || film.is_resident(Track::kScan)) return {};
  const BlockIndex arrived = film.timeline.blocks() - film.unfilled[raw(Track::kScan)].size();
  return bytes_in(kScanTrackShare * arrived * film.timeline.block_length(), film.rate);
}

}  // namespace kvod::sharing
