#include "service/sharing/access/service_group_ledger.h"

namespace kvod::sharing {

// A box takes the record of its line to its next node, so it reserves the repair that it leases.
// Guests and a node's own viewers share that node's streams, so a crowd has no home here.
ServiceGroupLedger::Entry::Entry(const Viewer& viewer, const Route& route,
                                 const Reservation& its_reservation, Rate its_asks)
    : title(viewer.film->id),
      only(viewer.box.hears_groups ? ViewerId{} : viewer.id),
      reservation(its_reservation),
      asks(its_asks),
      is_guest(viewer.box.home.has_value()) {
  for (const Ride& ride : route) {
    if (!ride.blocks.empty()) rides.push_back(ride.phase);
  }
  reservation.repair = viewer.box.repair_share * reservation.stream;
  if (reservation.crowd) reservation.crowd->home = {};
}

auto ServiceGroupLedger::exchange(ViewerId viewer, std::optional<Entry> entry)
    -> std::optional<Entry> {
  std::optional<Entry> old;
  if (auto held = entries_.extract(viewer)) {
    count(held.mapped(), -1);
    old = std::move(held.mapped());
  }
  if (entry) {
    count(*entry, 1);
    entries_.emplace(viewer, *std::move(entry));
  }
  return old;
}

void ServiceGroupLedger::count(const Entry& entry, int sign) {
  const Reservation& reservation = entry.reservation;
  for (const Phase phase : entry.rides) {
    const int others = count_at(riders_, {entry.title, phase, entry.only}, sign);
    if (others == 0) leased_.count(reservation.stream, sign);
  }
  leased_.count(entry.asks, sign);
  const int others =
      reservation.crowd ? count_at(crowds_, {entry.title, *reservation.crowd}, sign) : 0;
  (others == 0 ? reserved_ : in_crowds_).count(reservation.stream, sign);
  if (others == 1) crowd_streams_.count(reservation.stream, sign);
  reserved_.count(reservation.repair, sign);
  paused_.count(reservation.paused, sign);
  if (entry.is_guest) guests_.count(reservation.stream + reservation.repair, sign);
}

int ServiceGroupLedger::sole_rides(ViewerId viewer) const {
  const Entry& entry = entries_.at(viewer);
  return static_cast<int>(std::ranges::count_if(
      entry.rides, [&](Phase phase) { return riders_.at({entry.title, phase, entry.only}) == 1; }));
}

// One who leaves a crowd frees little, but may come back alone.
Rate ServiceGroupLedger::room_to_come_back(const Viewer& viewer) {
  const auto found = entries_.find(viewer.id);
  if (found == entries_.end()) return (1 + viewer.box.repair_share) * viewer.film->rate;
  const Entry& entry = found->second;
  const Rate all = reserved_.value();
  count(entry, -1);
  const Rate freed = all - reserved_.value();
  count(entry, 1);
  return std::max(freed, all / static_cast<double>(entries_.size()));
}

void ServiceGroupLedger::advance(Time now) {
  const auto ends = [&](const auto& start) {
    if (now < start.second.until) return false;
    starting_.count(start.second.rate, -1);
    return true;
  };
  absl::erase_if(starts_, ends);
  absl::erase_if(shared_starts_, ends);
}

void ServiceGroupLedger::set_shared_start(StreamId stream, capacity::Start start) {
  if (shared_starts_.insert_or_assign(stream, start).second) starting_.count(start.rate, 1);
}

void ServiceGroupLedger::set_start(ViewerId viewer, StartIs kind,
                                   std::optional<capacity::Start> start) {
  if (const auto old = starts_.extract({viewer, kind})) starting_.count(old.mapped().rate, -1);
  if (!start) return;
  starts_[{viewer, kind}] = *start;
  starting_.count(start->rate, 1);
}

ByteCount ServiceGroupLedger::arrears(const Streams& transport) const {
  ByteCount film;
  for (const auto& [viewer, entry] : entries_) {
    if (!starts_.contains({viewer, StartIs::kRunning})) film += transport.backlog(rider_of(viewer));
  }
  return film;
}

ServiceGroupShare ServiceGroupLedger::share(std::size_t peers) const {
  const auto further_peers = static_cast<double>(std::max<std::size_t>(peers, 1) - 1);
  return {.leased = leased_.value(),
          .paused = paused_.value(),
          .booked = std::max(leased_.value() + paused_.value(), reserved_.value()),
          .in_crowds = in_crowds_.value(),
          .spread = std::min(in_crowds_.value(), further_peers * crowd_streams_.value()),
          .guests = guests_.value(),
          .starting = starting()};
}

}  // namespace kvod::sharing
