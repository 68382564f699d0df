#include "service/sharing/access/servers.h"

#include <absl/container/inlined_vector.h>

#include "base/core/random.h"
#include "service/sharing/access/peer_page.h"

namespace kvod::sharing {
namespace {

// A server adds up what all the nodes leave untold of their paused and absent viewers.
constexpr Rate kFewIdle = from_streams(0.2);
// A stream that began with no start needs a lead's time to send its backlog, and as long again to
// build its lead from the spare.
constexpr Seconds kSwampedFor = 2 * kLead;

template <typename Amount>
bool differs(Amount told, Amount is, double by, Amount least) {
  using std::abs;
  return abs(is - told) > by * std::max(told, is) + least;
}

}  // namespace

// When a node starts or has been cut off, its links come up one by one, within two heartbeats. The
// first server would be asked for everything, and have no spare from which to build the leads.
void Servers::up(ServerId server, Time now) {
  constexpr Duration kLinksComeUpIn = std::chrono::milliseconds(100);
  if (loads_.empty()) all_up_by_ = now + kLinksComeUpIn;
  // After an outage of all servers, every viewer needs a start at once.
  if (loads_.empty() && !sizes_.empty()) swamped_until_ = now + to_duration(kSwampedFor);
  loads_[server] = {};
  told_.erase(server);
}

void Servers::down(ServerId server) { loads_.erase(server); }

void Servers::set_trust(ServerId server, bool trusted) {
  if (trusted) {
    distrusted_.erase(server);
  } else {
    distrusted_.insert(server);
  }
}

void Servers::count_one_more(ServerId server, Rate rate) {
  Load& load = loads_.at(server);
  load.for_newcomers -= rate;
  load.free -= rate;
  load.lasting += rate;
}

void Servers::note(ServerId server, const Load& load, Time now) {
  believed_until_[server] = now + 3 * review_interval(load.reserved);
  if (const auto found = loads_.find(server); found != loads_.end()) found->second = load;
  sizes_[server] = load.free + load.lasting;
}

void Servers::note_lack_of_time(ServerId server) {
  if (is_up(server)) loads_.at(server).lacks_time = true;
}

// A peer may reach a holder that this node cannot.
void Servers::note_denied_rescue(const Film& film, Time now) {
  if (live_holders(film.id) == effects_.holders(film.id)) {
    swamped_until_ = now + to_duration(kSwampedFor);
  }
}

bool Servers::lack_time(const Film& film) const {
  return std::ranges::any_of(live_holders(film.id),
                             [this](ServerId server) { return loads_.at(server).lacks_time; });
}

std::vector<ServerId> Servers::live_holders(TitleId title) const {
  std::vector<ServerId> holders = effects_.holders(title);
  std::erase_if(holders, [this](ServerId server) { return !is_up(server); });
  return holders;
}

std::optional<Time> Servers::expects_holders(const Film& film, Time now) const {
  if (now >= all_up_by_ || live_holders(film.id) == effects_.holders(film.id)) return std::nullopt;
  return all_up_by_;
}

std::vector<ServerId> Servers::rank(const Film& film, Time now, StreamId lost) const {
  if (expects_holders(film, now)) return {};
  std::vector<ServerId> holders = live_holders(film.id);
  // A shunned server is still better than none.
  std::ranges::stable_sort(holders, {}, [&](ServerId server) {
    const bool welcome = std::ranges::none_of(film.shunned_until, [&](const auto& entry) {
      return entry.first == server && entry.second > now;
    });
    const Load& load = loads_.at(server);
    const double fullness =
        load.for_newcomers > Rate{} ? 0 : load.reserved / (load.capacity + kOneStream);
    return std::tuple{trusts(server), welcome,
                      lost != StreamId{} ? Random(raw(lost), raw(server)).unit()
                                         : to_streams(load.for_newcomers) - fullness};
  });
  return holders;
}

void Servers::shun(Film& film, ServerId server, Time until) {
  std::erase_if(film.offers, [&](const Offer& offer) { return offer.server == server; });
  std::erase_if(film.shunned_until, [&](const auto& entry) { return entry.first == server; });
  film.shunned_until.emplace_back(server, until);
}

Rate Servers::spare() const {
  Rate streams;
  for (const auto& [server, load] : loads_) streams += std::max(Rate{}, load.for_newcomers);
  return streams;
}

Rate Servers::spare(const Film& film) const {
  Rate streams;
  for (const ServerId server : live_holders(film.id)) {
    streams += std::max(Rate{}, loads_.at(server).for_newcomers);
  }
  return streams;
}

bool Servers::are_full(Rate wanted, Time now) const {
  const auto believed = [&](const auto& entry) { return is_believed(entry.first, now); };
  return largest() > Rate{} && spare() < wanted && std::ranges::all_of(loads_, believed);
}

// Each server keeps room as if the others were just like it. They are not if their budgets differ,
// or once one has come back and left its streams with the others. One that is down counts as an
// empty one of its own size, so that the room for a failure is not kept twice. If it has never been
// heard, it may have been as large as any.
bool Servers::could_bear_a_failure(const AccessLimits& limits, Rate wanted) const {
  const int servers = limits.servers;
  if (servers < 2 || loads_.empty()) return true;
  Rate free;
  Rate most;
  for (const auto& [server, load] : loads_) {
    const bool has_said = load.free != Rate{} || load.lasting != Rate{};
    if (!has_said) return true;
    free += load.free;
    most = std::max(most, load.free + load.lasting);
  }
  std::vector<Rate> down;
  for (const auto& [server, size] : sizes_) {
    if (!is_up(server)) down.push_back(size);
  }
  // Some of those may have left the cluster for good.
  std::ranges::sort(down, std::greater{});
  down.resize(std::max<std::ptrdiff_t>(0, servers - std::ssize(loads_)), most);
  for (const Rate size : down) free += size;
  // What would be free without each site. A server that is alone needs no entry.
  absl::InlinedVector<Rate, FailureDomains::kFewestSites> without(limits.domains.sites(), free);
  return std::ranges::all_of(loads_, [&](const auto& entry) {
    const Load& load = entry.second;
    const std::uint64_t domain = raw(limits.domains.of(entry.first));
    Rate alone = free;
    Rate& left = domain < without.size() ? without[domain] : alone;
    left = left - load.free - load.lasting;
    if (domain < without.size()) left -= kCatchingUpAfterASite * load.lasting;
    return left >= wanted;
  });
}

std::optional<ServerId> Servers::find_lost_site(const FailureDomains& domains) const {
  for (std::uint64_t site = 0; site < domains.sites(); ++site) {
    const std::vector<ServerId> servers = domains.servers_in(DomainId{site});
    if (std::ranges::none_of(servers, [this](ServerId server) { return is_up(server); })) {
      return servers.front();
    }
  }
  return std::nullopt;
}

// They keep room for those too, but hear of them a second late.
bool Servers::could_back_flash(Rate wanted) const {
  Rate free;
  for (const auto& [server, load] : loads_) free += load.free;
  return exposure_on_flash_ + wanted <= free || largest() == Rate{};
}

Rate Servers::short_of_backing_flash() const {
  Rate unleased;
  for (const auto& [server, load] : loads_) {
    unleased += std::max(Rate{}, load.capacity - load.lasting);
  }
  return std::max(Rate{}, exposure_on_flash_ - unleased);
}

Rate Servers::largest() const {
  Rate streams;
  for (const auto& [server, load] : loads_) streams = std::max(streams, load.capacity);
  return streams;
}

bool Servers::is_awaited(const Film& film, Time now) const {
  return std::ranges::any_of(live_holders(film.id), [&](ServerId server) {
    return loads_.at(server).waiting && is_believed(server, now);
  });
}

bool Servers::is_believed(ServerId server, Time now) const {
  const auto until = believed_until_.find(server);
  return until != believed_until_.end() && now < until->second;
}

void Servers::inform(Film& film, Seconds reach, Time now) {
  std::vector<ServerId> holders = live_holders(film.id);
  if (holders != film.informed) {
    inform_afresh(film);
    film.informed = std::move(holders);
  }
  listen(film, film.fills_in_passing, now);
  for (Viewer* viewer : film.viewers) {
    constexpr double kWorthTelling = 1.5;
    const auto& told = viewer->reported;
    if (viewer->admitted && (!told || reach > kWorthTelling * told->reach + 1)) {
      report(*viewer, reach, now);
    }
  }
}

void Servers::inform_afresh(Film& film) {
  for (Viewer* viewer : film.viewers) withdraw(*viewer);
  listen(film, false, {});
  claim(film, {});
  film.informed.clear();
}

void Servers::report(Viewer& viewer, Seconds reach, Time now) {
  const Film& film = *viewer.film;
  if (film.is_resident(Track::kPlay)) return withdraw(viewer);
  viewer.reported = Position{.title = film.id,
                             .viewer = viewer.id,
                             .need = Phase::passing(viewer.position(now) + kLead, now),
                             .room = viewer.useful_room() - kLead,
                             .reach = reach,
                             .playing = viewer.plays()};
  for (const ServerId server : film.informed) send(film, server, *viewer.reported);
}

// To the holders a fill is a viewer who does not play, and who has every stream within reach.
void Servers::listen(Film& film, bool listens, Time now) {
  constexpr Seconds kYear = 365 * 86'400;
  if (std::exchange(film.listens, listens) == listens) return;
  if (!listens) return withdraw(film, ViewerId{});
  const Position everywhere{
      .title = film.id, .need = Phase::passing(-kYear, now), .reach = 2 * kYear};
  for (const ServerId server : film.informed) send(film, server, everywhere);
}

void Servers::withdraw(Viewer& viewer) {
  viewer.leads.reset();
  if (std::exchange(viewer.reported, std::nullopt)) withdraw(*viewer.film, viewer.id);
}

void Servers::withdraw(Film& film, ViewerId viewer) {
  for (const ServerId server : film.informed) send(film, server, {film.id, viewer});
  // The servers then stop telling of the title's streams.
  const auto is_reported = [](const Viewer* other) { return other->reported.has_value(); };
  if (!film.listens && std::ranges::none_of(film.viewers, is_reported)) film.offers.clear();
}

// The first of a title's holders that is up is its planner.
void Servers::send(const Film& film, ServerId server, Position position) {
  position.to_planner = server == film.informed.front();
  if (is_up(server)) effects_.send(server, position);
}

void Servers::claim(Film& film, Claim streams) {
  const Rate on_flash = film.is_resident(Track::kPlay) ? streams.exposure : Rate{};
  exposure_on_flash_ += on_flash - std::exchange(film.exposure_on_flash, on_flash);
  const Claim old = std::exchange(film.claim, streams);
  const auto holders = static_cast<double>(film.informed.size());
  for (const ServerId server : film.informed) {
    Claim& claim = claims_[server];
    claim.exposure += (streams.exposure - old.exposure) / holders;
    claim.paused += (streams.paused - old.paused) / holders;
  }
}

void Servers::claim(const AbsentClaim& claim, int access_nodes, Time now) {
  absl::flat_hash_map<ServerId, Rate> parts;
  own_absent_ = {};
  for (const auto& [title, streams] : claim.by_title) {
    const std::vector<ServerId> holders = live_holders(title);
    for (const ServerId server : holders) {
      parts[server] += streams / static_cast<double>(holders.size());
    }
    own_absent_ += streams;
  }
  // A node that has just been cut off has heard nobody, which says nothing of its peers.
  const Rate for_lost_peers = now - kOverdueAfter < all_up_by_ ? Rate{} : claim.for_lost_peers;
  for (const auto& [server, load] : loads_) {
    const auto told = told_.find(server);
    if (told == told_.end()) continue;
    const Rate part = parts[server] + for_lost_peers / static_cast<double>(loads_.size());
    // All the nodes together leave untold under half of what newcomers could take. The end of all
    // absences is always told, since a node with no viewers may say no more.
    const Rate untold = load.lacks_time
                            ? Rate::unlimited()
                            : std::max(kFewIdle, load.for_newcomers / (2 * access_nodes));
    if (!differs(told->second.absent, part, 0.02, part > Rate{} ? untold : Rate{})) continue;
    told->second.absent = part;
    effects_.send(server, told->second);
  }
}

Rate Servers::kept_for_idle_viewers() const {
  Rate streams = own_absent_;
  for (const auto& [server, claim] : claims_) streams += std::max(Rate{}, claim.paused);
  return streams;
}

void Servers::tell(Seconds stream_worth, const AccessLimits& limits) {
  const int servers = limits.servers;
  AccessId hub = limits.id;
  for (const AccessId peer : limits.peers) hub = std::min(hub, peer);
  constexpr Rate kLittleExposure = from_streams(0.5);
  constexpr Seconds kLittleWorth = 0.5;
  // Nobody is turned away for long on old word, either way: a server answers this with its load.
  const bool bars = spare() < kOneStream || !could_bear_a_failure(limits, kOneStream);
  const bool lacks_one = std::ranges::any_of(sizes_, [&](const auto& heard) {
    return is_up(heard.first) ? !trusts(heard.first) : std::ssize(loads_) < servers;
  });
  are_in_sites_ = limits.domains.sites() > 0;
  const std::optional<ServerId> lost_site = find_lost_site(limits.domains);
  for (const auto& [server, load] : loads_) {
    Outlook& told = told_[server];
    const Rate exposure = std::max(Rate{}, claims_[server].exposure);
    const Rate paused = std::max(Rate{}, claims_[server].paused);
    if (!bars && told.lacks_a_server == lacks_one && told.hub == hub &&
        told.lost_site == lost_site && !differs(told.exposure, exposure, 0.05, kLittleExposure) &&
        !differs(told.stream_worth, stream_worth, 0.04, kLittleWorth) &&
        !differs(told.paused, paused, 0.05, kFewIdle)) {
      continue;
    }
    effects_.send(server,
                  told = {exposure, stream_worth, lacks_one, paused, told.absent, hub, lost_site});
  }
}

void Servers::pass_on(std::span<const AccessId> peers, const Occupancy& occupancy) {
  pass_on(peers, [&](std::vector<AccessId> some) { return ForPeers{std::move(some), occupancy}; });
}

void Servers::pass_on(std::span<const AccessId> peers, const ServiceGroupReport& report) {
  pass_on(peers, [&](std::vector<AccessId> some) {
    return ServiceGroupReport{report.node, report.shares, std::move(some), report.life};
  });
}

void Servers::pass_on(std::span<const AccessId> peers,
                      const std::function<ToServer(std::vector<AccessId>)>& message_for) {
  constexpr std::size_t kMostPeers = 16;  // so that it fits a datagram
  if (loads_.empty()) return;
  const auto next = loads_.upper_bound(messenger_);
  messenger_ = (next == loads_.end() ? loads_.begin() : next)->first;
  while (!peers.empty()) {
    const auto some = peers.first(std::min(peers.size(), kMostPeers));
    effects_.send(messenger_, message_for({some.begin(), some.end()}));
    peers = peers.subspan(some.size());
  }
}

}  // namespace kvod::sharing
