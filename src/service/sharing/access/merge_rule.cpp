#include "service/sharing/access/merge_rule.h"

#include <cmath>
#include <ranges>

#include "service/sharing/access/rings.h"

namespace kvod::sharing {
namespace {

// A subscription must reach the server before its stream passes the first block.
constexpr Seconds kJoinMargin = 0.1;
// A split undoes a merge, so it takes a clearly better bargain.
constexpr double kOverReach = 1.5;
constexpr Seconds kLeastSaving = 1.0;
constexpr double kOutnumbered = 8;
constexpr Seconds kShortStep = 3;  // all of a crowd can take it
constexpr Seconds kTie = 0.02;     // clocks are matched no better

bool same(const KnownStream& known, const Feed& feed) {
  return known.stream == feed.stream && known.server == feed.server;
}

// The greatest phase that the cursor's boxes have room for.
Seconds furthest(const Cursor& cursor) {
  return cursor.hindmost_picture() + cursor.ring->film->box_room;
}

auto streams_from(const Film& film, Seconds phase) {
  return std::ranges::subrange(
      std::ranges::lower_bound(film.streams, phase, {}, &KnownStream::phase), film.streams.end());
}

// The nearest lasting stream that is early enough for `need` and has yet to pass `cut`.
const KnownStream* nearest_stream(const Ring& ring, Seconds need, Seconds cut, Seconds now) {
  for (const KnownStream& known : streams_from(*ring.film, need - kLeadSlack / 2)) {
    if (now + known.phase > cut - kJoinMargin) break;
    if (known.span.until == kForever && known.span.from <= cut && !same(known, *ring.feed)) {
      return &known;
    }
  }
  return nullptr;
}

// A viewer who needs a ring's feed as far as `until`.
struct Reader {
  const Ride* ride;
  Seconds until;
  const Cursor* next_claim;
};

// The one who will need the feed for longest, or the foremost of several.
std::optional<Reader> last_reader(const Ring& ring, std::size_t most_claims) {
  const auto merging = [](const Ride& ride) { return !ride.viewer->claims.empty(); };
  const auto rank = [](const Reader& reader) {
    return std::pair{reader.until, reader.ride->picture};
  };
  std::optional<Reader> last;
  for (const auto& cursor : ring.cursors) {
    if (cursor->is_mark() && !cursor->is_claim()) continue;
    if (cursor->crowded() && std::ranges::any_of(cursor->rides, merging)) continue;
    for (const Ride& ride : cursor->rides) {
      const Reader reader{&ride, cursor->leaves_at(ride), ride.viewer->after(*cursor)};
      if (ride.span.until == kForever && ride.picture > kParked &&
          ride.viewer->claims.size() < most_claims && (!last || rank(reader) > rank(*last))) {
        last = reader;
      }
    }
  }
  return last;
}

struct Offer {
  Seconds cost = kForever;
  Merge merge{};
};

Offer nearest_ring_ahead(const Ring& ring, const Reader& reader, Seconds reach, Seconds now) {
  const Ride& ride = *reader.ride;
  const Film& film = *ring.film;
  const Seconds room = ride.picture + film.box_room;
  for (std::size_t index = film.index_of(ring) + 1; index < film.rings.size(); ++index) {
    Ring& ahead = *film.rings[index];
    const Seconds tail = ahead.tail_at(now);
    if (tail > now + room + reach + film.box_room || tail + kLeastSaving >= reader.until) break;
    if (!ahead.feed_serves(ride.need())) continue;
    Seconds source = ahead.feed->phase;
    for (const auto& cursor : ahead.cursors) {
      if (cursor->need_beyond(film.length) > kParked) source = std::min(source, furthest(*cursor));
    }
    if (source < ride.need() + kLeadSlack && ahead.feed->phase <= ring.feed->phase) continue;
    return {std::max(0.0, source - room), {ride.viewer, reader.next_claim, tail, &ahead, nullptr}};
  }
  return {};
}

// Names break a tie, but not for a stream whose own subscribers are leaving for one just ahead:
// among three streams, that could go round for ever.
bool wins_tie(const Film& film, const KnownStream& known, const Feed& feed) {
  const auto ahead = streams_from(film, known.phase + kTie);
  return std::pair{known.server, known.stream} > std::pair{feed.server, feed.stream} &&
         (ahead.empty() || ahead.front().phase > known.phase + kLeadSlack);
}

Offer nearest_stream_ahead(const Ring& ring, const Reader& reader, Seconds reach, Seconds now) {
  const Ride& ride = *reader.ride;
  const Film& film = *ring.film;
  const Feed& feed = *ring.feed;
  const Seconds room = ride.picture + film.box_room;
  // News is compared with news, or two streams could each seem to lead the other.
  const KnownStream* own = film.stream_of(feed);
  const Seconds phase =
      own != nullptr && std::abs(own->phase - feed.phase) < kTie ? own->phase : feed.phase;
  for (const KnownStream& known : streams_from(film, phase - kTie)) {
    if (known.phase > room + reach) break;
    if (known.phase < phase + kTie && !wins_tie(film, known, feed)) continue;
    const bool behind_head = now + known.phase < ring.head + kTie;
    const Seconds from =
        std::max({behind_head ? 0 : now + known.phase + kJoinMargin, known.span.from, ring.head});
    const Seconds until = std::min({known.span.until, reader.until, film.length});
    if (same(known, feed) || from + kLeastSaving >= until) continue;
    const Ring* holder = Rings::find(film, from, now);
    if (holder != nullptr && holder != &ring) continue;
    return {std::max(0.0, known.phase - room),
            {ride.viewer, reader.next_claim, from, nullptr, &known}};
  }
  return {};
}

// Leaving a stream saves it only if all its subscribers leave, and each of them would have to
// buffer about as much more as this node. Every node reckons alike, so they go together or not at
// all.
bool pays_for_all(const Ring& ring, const Ride& ride, const Offer& offer,
                  const BufferPrice& price) {
  const KnownStream* own = ring.film->stream_of(*ring.feed);
  const double subscribers = own != nullptr ? own->subscribers : 1;
  // Only the front of a crowd can reach a stream ahead. If it always went, a busy film's viewers
  // would hop from stream to stream for ever, and no stream would end.
  const KnownStream* ahead = offer.merge.stream;
  if (ahead != nullptr && ahead->phase > ring.feed->phase + kShortStep &&
      subscribers > ahead->subscribers + kOutnumbered) {
    return false;
  }
  const Seconds held_now = std::max(0.0, ring.feed->phase - ride.picture - ring.film->box_room);
  return subscribers * (offer.cost - held_now) <= price.stream_worth();
}

}  // namespace

bool has_twin(const Ring& ring) {
  for (const KnownStream& known : streams_from(*ring.film, ring.feed->phase - kLeadSlack)) {
    if (!same(known, *ring.feed)) return known.phase < ring.feed->phase + kLeadSlack;
  }
  return false;
}

bool leads(const Ring& ring, const Ride& ride) {
  constexpr Seconds kAboutEqual = 0.1;
  return ring.feed && ring.feed->phase <= ride.need() + kAboutEqual;
}

std::optional<Detach> choose_detach(const Ring& ring, const BufferPrice& price, Seconds now,
                                    Seconds& next) {
  const Film& film = *ring.film;
  Seconds history_from = kForever;
  for (const auto& cursor : ring.cursors) {
    if (cursor->crowded()) {
      history_from = std::min(history_from, cursor->from - price.history(*cursor));
    }
  }
  Seconds wanted_until = 0;
  for (std::size_t index = 0; index < ring.cursors.size(); ++index) {
    const Cursor& cursor = *ring.cursors[index];
    if (cursor.from >= history_from) break;
    const Cursor* ahead = index + 1 < ring.cursors.size() ? ring.cursors[index + 1].get() : nullptr;
    const Seconds kept_until = ahead != nullptr ? std::min(ahead->from, history_from) : ring.head;
    if (cursor.hindmost_picture() > kParked) {
      wanted_until = std::max(wanted_until, cursor.reads_until());
    } else {
      // A viewer who has stopped keeps what passes, for as long as resuming would be a merge.
      const Seconds within_reach =
          cursor.rides.front().viewer->stopped_at + film.box_room + price.reach(film);
      wanted_until = std::max({wanted_until, within_reach, cursor.from + kLeastSaving});
      const Seconds source = ahead != nullptr ? ahead->phase
                             : ring.feed      ? ring.feed->phase
                                              : kParked;
      if (const Seconds at = wanted_until - source; at > now + kTiny) next = std::min(next, at);
      if (kept_until >= wanted_until - kTiny) wanted_until = kept_until;
    }
    if (wanted_until == kForever) break;
    if (wanted_until > kept_until + kTiny) continue;
    if (ahead != nullptr) return Detach{wanted_until};
    if (ring.feed) return Detach{kForever};
  }
  return std::nullopt;
}

std::optional<Split> choose_split(const Ring& ring, const BufferPrice& price, Seconds now) {
  const Seconds reach = price.reach(*ring.film);
  Seconds source = ring.feed->phase;
  Seconds cut = kForever;
  for (const auto& cursor : std::views::reverse(ring.cursors)) {
    if (cursor->need_beyond(ring.film->length) == kParked) continue;
    const Seconds room = furthest(*cursor);
    const Seconds cost = source - room;
    const Seconds at = std::min(cut, ring.head);
    // A viewer in mid-merge still has its own stream, so it needs no other.
    if (cost > reach + kLeastSaving && cursor->from < cut - kLeastSaving && !cursor->is_mark()) {
      const Seconds need = ring.need(cut);
      const KnownStream* nearer = nearest_stream(ring, need, at, now);
      if (nearer != nullptr && nearer->phase - room <= reach) return Split{cut, nearer};
      if (cost > kOverReach * reach && source - need > kLeastSaving &&
          (cut == kForever || now + need < at - kLeastSaving)) {
        return Split{cut, nullptr};
      }
    }
    const Seconds history = price.history(*cursor);
    source = std::min({source, room, history > 0 ? cursor->phase - history : kForever});
    cut = std::min(cut, cursor->from - history);
  }
  return std::nullopt;
}

std::variant<std::monostate, Merge, Split> choose_merge(const Ring& ring, const BufferPrice& price,
                                                        Seconds affordable, Seconds now) {
  const std::optional<Reader> reader = last_reader(ring, price.most_claims());
  if (!reader || reader->until <= ring.head + kLeastSaving) return {};
  const Seconds reach = std::min(price.reach(*ring.film), affordable);
  const bool whole = price.keeps_whole(*ring.film);
  const Offer local = nearest_ring_ahead(ring, *reader, reach, now);
  const Offer remote = nearest_stream_ahead(ring, *reader, reach, now);
  const Offer& best = local.cost <= std::min(reach, whole ? reach : remote.cost) ? local : remote;
  if (best.cost > reach) return {};
  if (!whole && !pays_for_all(ring, *reader->ride, best, price)) return {};
  // A stream that has yet to pass the ring's head can simply take over.
  if (best.merge.stream != nullptr && Rings::find(*ring.film, best.merge.position, now) == &ring) {
    if (best.merge.stream->phase < ring.need() - kLeadSlack / 2) return {};
    return Split{kForever, best.merge.stream};
  }
  return best.merge;
}

}  // namespace kvod::sharing
