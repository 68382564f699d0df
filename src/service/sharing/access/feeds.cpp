#include "service/sharing/access/feeds.h"

#include <cmath>

#include "base/core/random.h"

namespace kvod::sharing {
namespace {

// Smaller changes of need are not worth a message.
constexpr Seconds kWorthTelling = 0.05;
// Each holder answers in its own time, and the first stream heard of is seldom the nearest.
constexpr Seconds kNewsComesIn = 0.15;

std::uint64_t bands_near(const Ring& ring, Seconds reach) {
  Seconds least = kForever;
  Seconds most = ring.feed ? ring.feed->phase : kParked;
  for (const auto& cursor : ring.cursors) {
    for (const Ride& ride : cursor->rides) {
      if (ride.picture == kParked) continue;
      least = std::min(least, ride.picture);
      most = std::max(most, ride.picture + ring.film->box_room + reach);
    }
  }
  return ring.film->bands.mask_of(least, most);
}

}  // namespace

void Feeds::note(ServerId server, const Load& load) {
  if (const auto found = loads_.find(server); found != loads_.end()) found->second = load;
}

bool Feeds::note(Film& film, ServerId server, const StreamNews& news) {
  auto& streams = film.streams;
  const auto old = std::ranges::find_if(streams, [&](const KnownStream& known) {
    return known.stream == news.stream && known.server == server;
  });
  const KnownStream known{server, news.stream, news.phase, news.span, news.subscribers};
  if (old != streams.end()) {
    if (news.subscribers > 0 && std::abs(old->phase - news.phase) < kWorthTelling) {
      old->span = known.span;
      old->subscribers = known.subscribers;
      return false;
    }
    streams.erase(old);
  }
  if (news.subscribers == 0 || !film.bands.holds(news.phase)) return false;
  streams.insert(std::ranges::upper_bound(streams, news.phase, {}, &KnownStream::phase), known);
  return true;
}

bool Feeds::any_holder_starved(const Film& film) const {
  return std::ranges::any_of(effects_.holders(film.id), [&](ServerId server) {
    const auto load = loads_.find(server);
    return load != loads_.end() && load->second.starved;
  });
}

ServersLoad Feeds::servers_load() const {
  ServersLoad sum{.servers = static_cast<double>(loads_.size())};
  for (const auto& [server, load] : loads_) {
    sum.reserved += load.reserved;
    sum.capacity += load.capacity;
  }
  return sum;
}

void Feeds::watch(Film& film) {
  for (const ServerId server : effects_.holders(film.id)) {
    if (!loads_.contains(server) || std::ranges::count(film.watched, server) > 0) continue;
    film.watched.push_back(server);
    if (film.bands.mask != 0) effects_.send(server, Watch{film.id, film.bands});
  }
}

void Feeds::watch_near(const Ring& ring, Seconds reach, Seconds now) {
  Film& film = *ring.film;
  if ((bands_near(ring, reach) & ~film.bands.mask) == 0) return;
  // Bands are given up only now, when there is a message to send anyway.
  film.bands.mask = 0;
  for (const auto& any : film.rings) film.bands.mask |= bands_near(*any, reach);
  std::erase_if(film.streams,
                [&](const KnownStream& known) { return !film.bands.holds(known.phase); });
  for (const ServerId server : film.watched) effects_.send(server, Watch{film.id, film.bands});
  film.informed_at = now + kNewsComesIn;
}

void Feeds::unwatch(Film& film) {
  for (const ServerId server : film.watched) effects_.send(server, Watch{film.id});
}

void Feeds::shun(Film& film, ServerId server, Seconds until) {
  std::erase_if(film.streams, [&](const KnownStream& known) { return known.server == server; });
  std::erase_if(film.avoided_until, [&](const auto& entry) { return entry.first == server; });
  film.avoided_until.emplace_back(server, until);
}

std::optional<Request> Feeds::open(Owner owner, Film& film, Subscribe message, Seconds now,
                                   const Feed* lost) {
  std::vector<ServerId> holders = effects_.holders(film.id);
  std::erase_if(holders, [&](ServerId server) { return !loads_.contains(server); });
  if (holders.empty()) return std::nullopt;
  const auto unwatched = [&](ServerId server) {
    return std::ranges::count(film.watched, server) == 0;
  };
  if (std::ranges::any_of(holders, unwatched)) watch(film);

  // Best last. A shunned server is still better than none.
  std::ranges::stable_sort(holders, std::greater{}, [&](ServerId server) {
    const bool shunned = std::ranges::any_of(film.avoided_until, [&](const auto& entry) {
      return entry.first == server && entry.second > now;
    });
    if (lost != nullptr) return std::pair{shunned, Random(raw(lost->stream), raw(server)).unit()};
    const Load& load = loads_.at(server);
    return std::pair{shunned, (load.reserved + 1.0) / (load.capacity + 1.0)};
  });
  message.feed = enrol(owner);
  message.title = film.id;
  Request request{.message = message, .untried = std::move(holders)};
  retry(request);
  return request;
}

Request Feeds::join(Owner owner, const KnownStream& stream, Subscribe message) {
  message.feed = enrol(owner);
  message.stream = stream.stream;
  message.phase = std::min(message.phase, stream.phase);
  effects_.send(stream.server, message);
  return {.message = message, .server = stream.server};
}

bool Feeds::retry(Request& request) {
  while (!request.untried.empty()) {
    request.server = request.untried.back();
    request.untried.pop_back();
    if (const auto load = loads_.find(request.server); load != loads_.end()) {
      ++load->second.reserved;  // until its next report, so that a storm is spread
      effects_.send(request.server, request.message);
      return true;
    }
  }
  owners_.erase(request.message.feed);
  return false;
}

void Feeds::cancel(std::optional<Request>& request) {
  if (!request) return;
  owners_.erase(request->message.feed);
  effects_.send(request->server, Unsubscribe{request->message.feed, request->message.span.from});
  request.reset();
}

Feed Feeds::accept(const Request& request, const Granted& granted) {
  return {.id = granted.feed,
          .server = request.server,
          .stream = granted.stream,
          .phase = granted.phase,
          .told_span = request.message.span,
          .told_need = std::min(request.message.phase, granted.phase)};
}

void Feeds::amend(Feed& feed, Span span, Seconds need, Seconds now) {
  // Never hurry a stream that is within the slack: that would cost its other riders memory.
  need = std::min(need, std::max(feed.phase, need - kLeadSlack));
  // Nor one that is far behind, since others who wait on it would be owed all the film between at
  // once. The ring asks for another when a stream of its own comes to need one.
  if (need > feed.phase + kLead) need = feed.phase;
  if (now < feed.held_until) need = std::max(need, feed.told_need);
  const bool skips = span.from > std::max(feed.told_span.from, now + feed.phase) + kWorthTelling;
  const bool retimes = need != feed.told_need && !(std::abs(need - feed.told_need) < kWorthTelling);
  if (feed.lost || (!skips && !retimes && span.until == feed.told_span.until)) return;
  // The server may still be sending a burst from the old start, which a new one would cut short.
  if (!skips) span.from = feed.told_span.from;
  feed.told_span = span;
  feed.told_need = need;
  feed.phase = std::max(feed.phase, need);
  effects_.send(feed.server, Amend{feed.id, span, need});
}

void Feeds::release(std::optional<Feed>& feed, Seconds until) {
  if (!feed) return;
  owners_.erase(feed->id);
  if (loads_.contains(feed->server)) effects_.send(feed->server, Unsubscribe{feed->id, until});
  feed.reset();
}

std::optional<Feeds::Owner> Feeds::owner(FeedId feed) const {
  const auto found = owners_.find(feed);
  return found == owners_.end() ? std::nullopt : std::optional{found->second};
}

FeedId Feeds::enrol(Owner owner) {
  do {
    last_id_ = FeedId{raw(last_id_) + 1};
  } while (last_id_ == FeedId{} || !owners_.emplace(last_id_, owner).second);
  return last_id_;
}

}  // namespace kvod::sharing
