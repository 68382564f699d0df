#pragma once

#include "service/sharing/access/room_account.h"
#include "service/sharing/access/routes.h"

namespace kvod::sharing {

// An access node's budget and the virtual streams that are booked in it. A change is first booked,
// then judged, and only then told to transport, so one that does not fit leaves no trace.
class Plant {
 public:
  Plant(const AccessLimits& limits, Streams& transport);

  capacity::Budget& budget() { return budget_; }
  const capacity::Budget& budget() const { return budget_; }
  void set_limits();

  // Leases this timetable in place of the film's last.
  void book(Film& film, const Timetable& timetable, Time now);
  // The same, but only for the streams of this route of one viewer.
  void book(const Viewer& viewer, const Route& route, const Timetable& timetable, Time now);
  StreamId open_stream(const Film& film, Phase phase, Time now);
  // Starts a route that has been booked, and ends the viewer's last.
  void board(Viewer& viewer, Route route, Time now);
  // Whether one of the title's viewers needs its stream to itself, as its backlog has no other
  // lease. New routes could pass that one to a group.
  bool is_catching_up(Film& film);
  // Closes the streams that have no riders left. It ends each change, whether kept or undone.
  void sweep(Film& film, Time now);
  // Lets what is due finish, and gives up the rest of the viewer's route.
  void alight(Viewer& viewer, Time now);

  // What the viewer's box may ask for by name.
  static Rate asks_of(const Viewer& viewer, Mode mode) {
    return viewer.box.headroom +
           (viewer.box.repair_share + (mode == Mode::kScan ? 1 : 0)) * viewer.film->rate;
  }
  Streams& transport() { return transport_; }

  RoomAccount& account() { return account_; }
  const RoomAccount& account() const { return account_; }
  Reservations& reservations() { return account_.reservations(); }
  const Reservations& reservations() const { return account_.reservations(); }
  ServiceGroups& service_groups() { return account_.service_groups(); }
  const ServiceGroups& service_groups() const { return account_.service_groups(); }
  HubAccount& hub() { return account_.hub(); }
  const HubAccount& hub() const { return account_.hub(); }
  Occupancy occupancy() const;
  // It is late, so its spare streams are more than its processors could take in and send.
  bool is_strained() const { return limits_.starts < limits_.streams; }
  // What its own viewers will take when they are back.
  Rate away() const;
  // The streams that one peer's failure would bring, beyond the guests that are here.
  Rate expected_guests() const;
  bool is_alone() const { return limits_.peers.empty(); }
  FlashList& on_flash() { return on_flash_; }
  // The share of the film's viewers who would need its servers if the node failed.
  double falls_on_servers(const Film& film) const;
  void count_guests(Film& film, Rate streams);
  // Brings the room that the budget keeps for a peer's viewers up to date with the hub's account.
  void keep_room();
  Rate free_for_controls() const;
  // Whether its processors have time for one more start, beside all that is leased.
  bool is_short_of_time() const { return limits_.short_of_time; }
  bool has_time_to_start() const;
  bool has_few_starts() const;
  // It has given up more streams than it is now over its limit, so its budget holds until it sheds.
  bool can_shed_excess() const;
  // Whether a start would take what the sender needs for film that it is behind with.
  bool is_behind(Time now) const;
  // As if every peer were full.
  Rate free_in_fair_share(Priority priority) const;

 private:
  Rate fair_room() const;

  const AccessLimits& limits_;
  Streams& transport_;
  capacity::Budget budget_;
  RoomAccount account_;
  StreamId last_id_{};
  FlashList on_flash_;
  Rate guests_;  // the streams that they take
};

}  // namespace kvod::sharing
