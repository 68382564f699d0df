#include "service/sharing/access/servers.h"

#include "base/core/random.h"

namespace kvod::sharing {
namespace {

constexpr Duration kBelievedFor = std::chrono::seconds(2);

}  // namespace

void Servers::up(ServerId server) {
  loads_[server] = {};
  told_.erase(server);
}

void Servers::note(ServerId server, const Load& load, Time now) {
  heard_at_[server] = now;
  if (const auto found = loads_.find(server); found != loads_.end()) found->second = load;
}

std::vector<ServerId> Servers::rank(const Film& film, Time now, StreamId lost) const {
  std::vector<ServerId> holders = effects_.holders(film.id);
  std::erase_if(holders, [this](ServerId server) { return !is_up(server); });
  // A shunned server is still better than none.
  std::ranges::stable_sort(holders, {}, [&](ServerId server) {
    const bool welcome = std::ranges::none_of(film.shunned_until, [&](const auto& entry) {
      return entry.first == server && entry.second > now;
    });
    const Load& load = loads_.at(server);
    return std::pair{welcome, lost != StreamId{} ? Random(raw(lost), raw(server)).unit()
                              : load.for_newcomers > 0
                                  ? load.for_newcomers
                                  : load.for_newcomers - load.reserved / (load.capacity + 1)};
  });
  return holders;
}

void Servers::shun(Film& film, ServerId server, Time until) {
  std::erase_if(film.offers, [&](const Offer& offer) { return offer.server == server; });
  std::erase_if(film.shunned_until, [&](const auto& entry) { return entry.first == server; });
  film.shunned_until.emplace_back(server, until);
}

double Servers::spare() const {
  double streams = 0;
  for (const auto& [server, load] : loads_) streams += std::max(0.0, load.for_newcomers);
  return streams;
}

double Servers::spare(const Film& film) const {
  double streams = 0;
  for (const ServerId server : effects_.holders(film.id)) {
    if (is_up(server)) streams += std::max(0.0, loads_.at(server).for_newcomers);
  }
  return streams;
}

// Old word that a server with few streams is full is in doubt, so that server must say no itself.
bool Servers::are_full(Time now) const {
  const auto in_doubt = [&](const auto& entry) {
    const auto& [server, load] = entry;
    return load.reserved < load.capacity / 4 && now >= heard_at_.at(server) + kBelievedFor;
  };
  return largest() > 0 && spare() < 1 && std::ranges::none_of(loads_, in_doubt);
}

double Servers::away() const {
  double streams = 0;
  for (const auto& [server, load] : loads_) streams = std::max(streams, load.away);
  return streams;
}

double Servers::largest() const {
  double streams = 0;
  for (const auto& [server, load] : loads_) streams = std::max(streams, load.capacity);
  return streams;
}

// A server with room keeps viewers waiting only for starts, so old word of that is not believed. A
// node that is wrong about it would turn newcomers away, and so never ask and find out.
bool Servers::is_awaited(const Film& film, Time now) const {
  return std::ranges::any_of(effects_.holders(film.id), [&](ServerId server) {
    if (!is_up(server) || !loads_.at(server).waiting) return false;
    return loads_.at(server).for_newcomers < 1 || now < heard_at_.at(server) + kBelievedFor;
  });
}

void Servers::inform(Film& film, Seconds reach, Time now) {
  std::vector<ServerId> holders = effects_.holders(film.id);
  std::erase_if(holders, [this](ServerId server) { return !is_up(server); });
  if (holders != film.informed) {
    inform_afresh(film);
    film.informed = std::move(holders);
  }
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
  expose(film, 0);
  film.informed.clear();
}

void Servers::report(Viewer& viewer, Seconds reach, Time now) {
  const Film& film = *viewer.film;
  if (film.is_resident(Track::kPlay)) return withdraw(viewer);
  viewer.reported = Position{.title = film.id,
                             .viewer = viewer.id,
                             .need = Phase::passing(viewer.position(now) + kLead, now),
                             .room = viewer.room() - kLead,
                             .reach = reach,
                             .playing = viewer.plays()};
  for (const ServerId server : film.informed) send(film, server, *viewer.reported);
}

void Servers::withdraw(Viewer& viewer) {
  Film& film = *viewer.film;
  viewer.leads.reset();
  if (!std::exchange(viewer.reported, std::nullopt)) return;
  for (const ServerId server : film.informed) send(film, server, {film.id, viewer.id});
  // The servers then stop telling of the title's streams.
  if (std::ranges::none_of(film.viewers,
                           [](const Viewer* other) { return other->reported.has_value(); })) {
    film.offers.clear();
  }
}

// The first of a title's holders that is up is its planner.
void Servers::send(const Film& film, ServerId server, Position position) {
  position.to_planner = server == film.informed.front();
  if (is_up(server)) effects_.send(server, position);
}

void Servers::expose(Film& film, double streams) {
  const double change = streams - std::exchange(film.exposure, streams);
  if (change == 0) return;
  for (const ServerId server : film.informed) {
    exposure_[server] += change / static_cast<double>(film.informed.size());
  }
}

void Servers::tell(Seconds stream_worth, const Guests& guests) {
  const auto differs = [](double told, double now, double by) {
    return std::abs(now - told) > by * std::max(told, now) + 0.5;
  };
  const auto alike = [&](const auto& told, const auto& now) {
    return told.first == now.first && !differs(told.second, now.second, 0.03);
  };
  for (const auto& [server, load] : loads_) {
    Outlook& told = told_[server];
    const double exposure = std::max(0.0, exposure_[server]);
    if (std::ranges::equal(told.guests, guests, alike) && !differs(told.exposure, exposure, 0.05) &&
        !differs(told.stream_worth, stream_worth, 0.04)) {
      continue;
    }
    effects_.send(server, told = {exposure, stream_worth, guests});
  }
}

}  // namespace kvod::sharing
