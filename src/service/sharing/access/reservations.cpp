#include "service/sharing/access/reservations.h"

namespace kvod::sharing {

// At a peer, each viewer starts with the largest lease for repair.
Reservation Reservations::reservation_for(const Viewer& viewer, Mode mode, Phase picture) const {
  const Rate rate = viewer.film->rate;
  const double repair =
      limits_.peers.empty() ? viewer.box.repair_share : capacity::kMostRepairShare;
  Reservation next{
      .home = viewer.box.home.value_or(limits_.id), .stream = rate, .repair = repair * rate};
  if (mode == Mode::kPlay) {
    next.crowd = {next.home, Reservation::Crowd::By::kSecondOfPhase, second_of(picture)};
  } else if (mode == Mode::kPause) {
    next.paused = viewer.cost.plant * rate;
    next.crowd = viewer.reservation
                     ? viewer.reservation->crowd
                     : Reservation::Crowd{.by = Reservation::Crowd::By::kPlaceOfPause,
                                          .at = place_of(picture.position_at(viewer.since))};
    if (next.crowd) next.crowd->home = next.home;
  }
  if (!viewer.box.hears_groups) next.crowd.reset();
  return next;
}

void Reservations::hold(Viewer& viewer, Mode mode, Phase picture) {
  restore(viewer, reservation_for(viewer, mode, picture));
}

void Reservations::restore(Viewer& viewer, const std::optional<Reservation>& reservation) {
  if (viewer.reservation) count(*viewer.film, *viewer.reservation, -1);
  viewer.reservation = reservation;
  if (reservation) count(*viewer.film, *reservation, 1);
}

// A crowd lands on each peer as one stream, so only that many of its viewers count for theirs.
bool Reservations::shares_with(int others) const {
  return others > 0 && others >= std::ssize(limits_.peers);
}

void Reservations::count(Film& film, const Reservation& reservation, int sign) {
  const int others = reservation.crowd ? count_at(film.crowds, *reservation.crowd, sign) : 0;
  Home& home = homes_[reservation.home];
  (shares_with(others) ? in_crowds_ : home.streams).count(reservation.stream, sign);
  home.streams.count(reservation.repair, sign);
  unshared_.count(reservation.stream, sign);
  paused_.count(reservation.paused, sign);
  const Rate at_worst = capacity::kMeanRepairAtWorst * reservation.stream;
  unleased_repair_.count(std::max(Rate{}, at_worst - reservation.repair), sign);
  viewers_ += sign;
  home.viewers += sign;
  if (home.viewers > 0) return;
  ensure(home.streams.value() == Rate{}, "a home with no viewers has no reservations");
  homes_.erase(reservation.home);
}

// One who leaves a crowd frees little, but may come back alone.
Rate Reservations::room_to_come_back(const Viewer& viewer) const {
  if (!viewer.reservation) return (1 + capacity::kMostRepairShare) * viewer.film->rate;
  const Home& home = homes_.at(viewer.reservation->home);
  const auto& [_, stream, repair, crowd, paused] = *viewer.reservation;
  const bool rides_free = crowd && shares_with(viewer.film->crowds.at(*crowd) - 1);
  return std::max(rides_free ? repair : stream + repair, home.streams.value() / home.viewers);
}

void Reservations::describe(Occupancy& node) const {
  for (const auto& [id, home] : homes_) {
    const bool is_peer = id != limits_.id && std::ranges::count(limits_.peers, id) > 0;
    (is_peer ? node.guests[id] : node.exposure) += home.streams.value();
    (is_peer ? node.guests_work : node.sessions) += home.viewers * capacity::kSessionWork;
  }
  node.scattering = std::min(kMostForScattering, in_crowds_.value());
  node.in_crowds = in_crowds_.value();
  node.repair = unleased_repair_.value();
  node.paused = paused_.value();
}

}  // namespace kvod::sharing
