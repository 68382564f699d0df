#include "service/sharing/access/reservations.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;
using Crowd = Reservation::Crowd;

// From when some box is next heard, since until then none may be able to come back.
constexpr Duration kTimeToComeBack = 3500ms;

}  // namespace

// At a peer, each viewer starts with the largest lease for repair.
Reservation Reservations::reservation_for(const Viewer& viewer, Mode mode, Phase picture) const {
  const Rate rate = viewer.film->rate;
  const double repair =
      limits_.peers.empty() ? viewer.box.repair_share : capacity::kMostRepairShare;
  Reservation next{
      .home = viewer.box.home.value_or(limits_.id), .stream = rate, .repair = repair * rate};
  if (mode == Mode::kPlay) {
    next.crowd = {next.home, Crowd::By::kSecondOfPhase, second_of(picture)};
  } else if (mode == Mode::kPause) {
    next.paused = viewer.cost.plant * rate;
    next.crowd = viewer.reservation ? viewer.reservation->crowd
                                    : Crowd{.by = Crowd::By::kPlaceOfPause,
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

void Reservations::expect_back(const Viewer& viewer, Time now) {
  if (!viewer.reservation) return;
  const Home& home = homes_.at(viewer.reservation->home);
  const bool keeps_room = !limits_.peers.empty() && !viewer.box.home;
  const auto& [_, stream, repair, crowd, paused] = *viewer.reservation;
  const bool rides_free = crowd && shares_with(viewer.film->crowds.at(*crowd) - 1);
  const Rate streams =
      std::max(rides_free ? repair : stream + repair, home.streams.value() / home.viewers);
  absences_.begin(viewer.box.screen, streams, keeps_room ? now + kTimeToReboot : now);
  if (now >= back_by_) back_by_ = kNever;
}

void Reservations::hear_a_box(Time now) { back_by_ = std::min(back_by_, now + kTimeToComeBack); }

void Reservations::advance(Time now) {
  if (now >= back_by_) absences_.end_those_due(now);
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
  node.absent = absences_.streams();
  node.paused = paused_.value();
}

}  // namespace kvod::sharing
