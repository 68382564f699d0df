#include "service/sharing/access/starter.h"

#include "base/core/error.h"
#include "base/core/random.h"
#include "service/sharing/access/scans.h"
#include "service/sharing/start.h"

namespace kvod::sharing {
namespace {

using Outcome = Starter::Outcome;

// A shared start, and the node that a box has left, count on its line for a while yet. And a merge
// draws asks for the part of a block that the box first hears, so a crowd's are spread out.
Duration rest_before_merging(const Viewer& viewer) {
  return to_duration(Random(raw(viewer.id)).between(3, 12));
}

// The lease on a server that the viewer's next control would free.
FeedId own_feed(const Viewer& viewer, Time now) {
  const Film& film = *viewer.film;
  for (const Feed& feed : film.feeds) {
    if (feed.state != Feed::State::kGranted) continue;
    const bool runs = feed.sole_reader == viewer.id && feed.use == Use::kLead &&
                      feed.blocks.contains(film.coming(feed.phase, now).from);
    if (viewer.mode == Mode::kScan ? feed.use == Use::kScan : runs) return feed.id;
  }
  return {};
}

// One who comes from another node already paused is taken to have shared with those at its place.
Cost cost_of_arrival(const Film& film, Seconds position) {
  const auto others = film.pauses.find(place_of(position));
  const int company = 1 + (others == film.pauses.end() ? 0 : others->second);
  return {.plant = 1.0 / company, .servers = 1.0 / company};
}

// For its own viewers and its guests.
Rate reserved_at(const Occupancy& node) {
  Rate streams = node.exposure;
  for (const auto& [home, guests] : node.guests) streams += guests;
  return streams;
}

// Counts an admitted viewer in or out, where it plays or has paused.
void count_place(const Viewer& viewer, int sign) {
  Film& film = *viewer.film;
  if (viewer.plays()) count_at(film.clusters, second_of(viewer.picture), sign);
  if (viewer.mode == Mode::kPause) {
    count_at(film.pauses, place_of(viewer.position(viewer.since)), sign);
  }
}

// Whether the first film that the viewer lacks is on a stream that goes on, for it alone.
bool begins_alone(const Passenger& passenger, const Timetable& timetable, Time now) {
  const Film& film = *passenger.viewer->film;
  return std::ranges::any_of(passenger.route, [&](const Ride& ride) {
    const BlockIndex first = passenger.lacking.hull().from;
    const auto slots = timetable.between(ride.phase, ride.phase);
    return ride.blocks.first_absent(first) > film.coming(ride.phase + kLead, now).from &&
           std::ranges::all_of(slots, [](const Slot& slot) { return slot.riders == 1; });
  });
}

BlockIndex blocks_due(const Film& film, const Route& route, Time now) {
  BlockIndex blocks = 0;
  for (const Ride& ride : route) blocks += (ride.blocks - film.coming(ride.phase, now)).size();
  return blocks;
}

// Until the title is next regrouped, this keeps the film that a start counts on.
void hold_supply(Film& film, const Sources& sources, const Supply& supply, Phase picture) {
  for (const Draw& draw : supply) {
    film.hold_in_case(sources.sure(draw) - sources.kept(), draw.phase, picture - kLead);
  }
}

void note_reading(Film& film, const Passenger& passenger) {
  Phase hindmost = passenger.need;
  for (const Ride& ride : passenger.route) hindmost = std::min(hindmost, ride.phase);
  for (const Draw& draw : passenger.supply) film.note_reader(draw.phase, draw.blocks, hindmost);
}

// A box that comes home has been admitted already, so it may have the pool, at both hops. Until it
// has, the controls at its host may be waiting for its room.
Priority ceiling_of(const Viewer& viewer) {
  const Priority priority = viewer.request->priority;
  return viewer.standing == Standing::kNewcomer ? priority : std::min(priority, Priority::kControl);
}

// A rebooted box waits only briefly for a start at each hop, since a whole neighborhood's would
// take too long in turn.
bool has_waited_at(int hops, const Request& request, Time now) {
  constexpr Duration kRebootWaits = std::chrono::seconds(1);
  return request.priority == Priority::kFailover && now >= request.since + hops * kRebootWaits;
}

// While a play out of a scan waits, the picture stands still.
bool is_hurried(const Viewer& viewer, Time now) {
  const Request& request = *viewer.request;
  return viewer.restores_film() || (request.delayed && viewer.mode == Mode::kScan) ||
         has_waited_at(1, request, now);
}

bool is_hurried_at_servers(const Viewer& viewer, Time now) {
  return viewer.restores_film() || has_waited_at(2, *viewer.request, now);
}

void switch_route(Plant& plant, Viewer& viewer, const Route& route, Phase picture, Time now) {
  Streams& transport = plant.transport();
  const RiderId rider = rider_of(viewer.id);
  // The end of a shared lead is still to be sent.
  if (!viewer.shared_lead) {
    if (viewer.shows && !viewer.request->command.renews) transport.finish_showing(now, rider);
    transport.drop(now, rider);
    viewer.route.clear();
  }
  transport.show(rider, picture);
  plant.board(viewer, route, now);
}

void lease_start(Plant& plant, const Viewer& viewer, BlockIndex backlog, capacity::StartRate rate,
                 Time now) {
  const Film& film = *viewer.film;
  const ByteCount owed = bytes_in(backlog * film.timeline.block_length(), film.rate);
  ServiceGroups& groups = plant.service_groups();
  const auto start = plant.budget().start(now, owed, groups.fit_start(viewer, rate, now).value());
  groups.add_start(viewer, start, now);
  plant.transport().lease_start(now, rider_of(viewer.id), start.rate, start.until);
}

// One whose turn has come may too, or unicast starts would take all room as it came free.
bool may_share_a_start(std::optional<Outcome> obstacle) {
  return !obstacle || obstacle == Outcome::kNoStart || obstacle == Outcome::kNoStartInGroup ||
         obstacle == Outcome::kGroupBusy;
}

}  // namespace

// Books a viewer's new route and asks in place of its old ones, and undoes that unless it is kept.
class Starter::Trial {
 public:
  Trial(Plant& plant, Viewer& viewer, Band band, Time now)
      : plant_(plant),
        viewer_(viewer),
        band_(band),
        now_(now),
        old_(viewer, band, now),
        old_asks_(viewer.asks.rate()),
        before_(plant.budget().reserved()),
        occupancy_(plant.occupancy()),
        timetable(old_) {
    timetable.remove(viewer, viewer.route);
  }
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial() {
    if (!kept_) {
      book_streams(old_);
      viewer_.asks = plant_.budget().book({old_asks_});
    }
    plant_.sweep(*viewer_.film, now_);
  }

  // Chooses the passenger's route as if it had none, and adds that to the timetable.
  void route(Passenger& passenger) {
    Route old = std::exchange(viewer_.route, {});
    choose_route({&passenger, 1}, timetable, {}, now_);
    if (!plant_.service_groups().affords(viewer_, passenger.route, now_)) {
      choose_single_ride(passenger, timetable, now_);
    }
    viewer_.route = std::move(old);
    const Route& route = passenger.route;
    const auto is_in_band = [this](const Ride& ride) { return band_.contains(ride.phase); };
    ensure(std::ranges::all_of(route, is_in_band), "a trial knows the streams that it changes");
    timetable.add(viewer_, route_ = route);
  }

  // Returns what stands in its way, if anything does.
  std::optional<Outcome> book(Mode mode, Phase picture, std::optional<capacity::StartRate> start,
                              Terms terms) {
    capacity::Budget& budget = plant_.budget();
    book_streams(timetable);
    viewer_.asks = budget.book({Plant::asks_of(viewer_, mode)});
    rise_ = budget.reserved() - before_;
    if (const auto obstacle = judge_for_service_group(mode, picture, start, terms)) {
      return blame(WaitCause::kServiceGroup, *obstacle);
    }
    // A picture that stands still never waits behind the room for a failure.
    const Priority ceiling = viewer_.request->still ? Priority::kFailover : ceiling_of(viewer_);
    if (!budget.admits(ceiling, before_)) return blame(WaitCause::kLink, Outcome::kNoRoom);
    if (terms.scale > 1 && rise_ > Rate{} && budget.free_for(ceiling) < (terms.scale - 1) * rise_) {
      return blame(WaitCause::kLink, Outcome::kNoRoom);
    }
    using enum HubAccount::Verdict;
    const HubAccount::Verdict verdict = judge_for_hub(mode, picture, ceiling, terms.scale);
    if (verdict == kFull) return blame(WaitCause::kLink, Outcome::kNoRoom);
    if (verdict == kNoTime || (verdict == kNoTimeForAFailure && !is_overdue())) {
      return blame(WaitCause::kBookedTime, Outcome::kNoRoom);
    }
    if (verdict == kNotYet) return blame(WaitCause::kPeers, Outcome::kNotYet);
    // A viewer who leaves a crowd takes more of the hub, even if it lands on another's stream.
    const bool takes_more = rise_ > Rate{} || (reserves_more_ && !viewer_.restores_film());
    if ((takes_more && !terms.may_take) || (start && !terms.may_start)) {
      return blame(std::nullopt, Outcome::kNoStart);
    }
    if (rise_ > Rate{} && budget.is_overdrawn()) {
      return blame(WaitCause::kStarts, Outcome::kNoStart);
    }
    if (const auto cause = start ? obstacle_to_start(*start, ceiling) : std::nullopt) {
      return blame(cause, Outcome::kNoStart);
    }
    return std::nullopt;
  }
  Rate rise() const { return std::max(Rate{}, rise_); }
  // Until its title is next regrouped, a guest counts for what its arrival has leased. Otherwise
  // the room for a failure would be kept beside the very guests that it is for.
  void keep() {
    kept_ = true;
    Film& film = *viewer_.film;
    if (viewer_.box.home && !viewer_.admitted) plant_.count_guests(film, film.guests + rise());
  }

 private:
  Outcome blame(std::optional<WaitCause> cause, Outcome outcome) {
    viewer_.request->cause = cause;
    return outcome;
  }

  // The time that is kept for a failure is only an estimate, and may never come free. So controls
  // that have waited long for it go on, a few at a time.
  bool is_overdue() const {
    constexpr Duration kLongWait = std::chrono::seconds(5);
    return now_ >= viewer_.request->turn + kLongWait && plant_.has_few_starts();
  }

  std::optional<WaitCause> obstacle_to_start(capacity::StartRate start, Priority ceiling) const {
    if (!is_hurried(viewer_, now_)) {
      if (ceiling != Priority::kFailover && !plant_.has_time_to_start()) {
        return plant_.is_strained() ? WaitCause::kLateness : WaitCause::kBookedTime;
      }
      if (plant_.is_behind(now_)) return WaitCause::kFilmBehind;
    }
    if (!plant_.budget().can_start(start)) return WaitCause::kStarts;
    return std::nullopt;
  }

  void book_streams(const Timetable& streams) {
    plant_.book(viewer_, viewer_.route, streams, now_);
    plant_.book(viewer_, route_, streams, now_);
  }

  // A box that moves or comes home takes no more of its group than it did, and nor does a pause.
  std::optional<Outcome> judge_for_service_group(Mode mode, Phase picture,
                                                 std::optional<capacity::StartRate> start,
                                                 Terms terms) {
    const bool pauses = viewer_.admitted && mode == Mode::kPause;
    if (viewer_.box.service_group == nullptr || pauses) return std::nullopt;
    const bool comes_home = !viewer_.admitted && viewer_.standing == Standing::kHomecoming;
    const Priority priority = comes_home ? Priority::kFailover : viewer_.request->priority;
    ServiceGroups& groups = plant_.service_groups();
    const auto [verdict, takes_more, keeps_place] = groups.judge(
        viewer_,
        {viewer_, route_, plant_.reservations().reservation_for(viewer_, mode, picture),
         Plant::asks_of(viewer_, mode)},
        priority, now_);
    using enum ServiceGroups::Need;
    const bool is_first = terms.is_first_in_group && !groups.peer_goes_first(viewer_, kRoom, now_);
    if (verdict != HubAccount::Verdict::kFits || (takes_more && !keeps_place && !is_first)) {
      groups.note_wait(viewer_, kRoom, now_);
      return verdict == HubAccount::Verdict::kFull ? Outcome::kGroupFull : Outcome::kGroupBusy;
    }
    const bool has_turn =
        (terms.may_start_in_group && !groups.peer_goes_first(viewer_, kStart, now_)) ||
        (keeps_place && viewer_.restores_film());
    if (start && !(has_turn && groups.fit_start(viewer_, *start, now_))) {
      groups.note_wait(viewer_, kStart, now_);
      return Outcome::kNoStartInGroup;
    }
    return std::nullopt;
  }

  HubAccount::Verdict judge_for_hub(Mode mode, Phase picture, Priority priority, double scale) {
    // A box that comes home has been counted here all along.
    const bool takes_nothing =
        viewer_.admitted ? mode == Mode::kPause : viewer_.standing == Standing::kHomecoming;
    if (priority == Priority::kFailover || takes_nothing) return HubAccount::Verdict::kFits;
    const std::optional<Reservation> held = viewer_.reservation;
    plant_.reservations().hold(viewer_, mode, picture);
    Occupancy after = plant_.occupancy();
    after.streams += (scale - 1) * (after.streams - occupancy_.streams);
    after.exposure += (scale - 1) * (after.exposure - occupancy_.exposure);
    after.absent -= plant_.account().absences().of(viewer_.box.screen).in_hub;
    plant_.reservations().restore(viewer_, held);
    reserves_more_ = held && reserved_at(after) > reserved_at(occupancy_);
    return plant_.hub().judge(occupancy_, after, priority, now_);
  }

  Plant& plant_;
  Viewer& viewer_;
  Band band_;
  Time now_;
  Route route_;  // the new one
  Timetable old_;
  Rate old_asks_;
  Rate before_;
  Occupancy occupancy_;
  Rate rise_;
  bool reserves_more_ = false;
  bool kept_ = false;

 public:
  Timetable timetable;
};

// A picture that stands still goes first, and may use the room for a failure, once it has found
// none other.
Priority Starter::priority_at_servers(const Viewer& viewer) {
  const Request& request = *viewer.request;
  if (request.still && request.delayed) return Priority::kFailover;
  return std::min(ceiling_of(viewer),
                  request.has_room_on_servers ? Priority::kControl : Priority::kNewcomer);
}

Outcome Starter::attempt(Viewer& viewer, Terms terms, Time now) {
  viewer.request->plant = {};
  viewer.request->start = {};
  plant_.service_groups().end_promise(viewer);
  viewer.request->awaits.clear();
  viewer.settle(now);
  Command& command = viewer.request->command;
  // A later command keeps the lead only if it asks for the same.
  const bool plays_afresh = command.mode == Mode::kPlay && !viewer.request->plays_on;
  if (viewer.shared_lead && (!plays_afresh || command.frame != viewer.shared_lead->frame)) {
    shared_starts_.alight(viewer, now);
  }
  if (viewer.awaits_lead(now)) return Outcome::kSharing;
  if (viewer.shared_lead) {
    for (const Ride& ride : viewer.shared_lead->rides) command.in_hand.insert(ride.blocks);
  }
  return command.mode == Mode::kPlay ? play(viewer, terms, now) : stand(viewer, terms, now);
}

Outcome Starter::play(Viewer& viewer, Terms terms, Time now) {
  Film& film = *viewer.film;
  Request& request = *viewer.request;
  auto [picture, lacking] = start_of(viewer, now);
  Reader reader = regrouper_.reader_of(viewer, picture, std::move(lacking), now);
  // Memory that would be dear is still better than waiting for a server.
  if (request.delayed) reader.held_reach = std::max(reader.held_reach, price_.affordable(film) / 4);
  reader.join_nothing();
  Sources sources(film, reader, now);
  // It starts just in time, and is regrouped with the rest in a moment.
  const BlockRange in_reach = film.coming(reader.room, now);
  // Boxes flee from one strained node of a hub to the next, so there every backlog needs a start.
  const bool hurried = is_hurried(viewer, now) && (plant_.is_alone() || !plant_.is_strained());
  const bool keeps_more = request.command.in_hand.intersects(in_reach);
  const bool stays_level = keeps_more || viewer.shared_lead || plant_.is_catching_up(film);
  Passenger passenger{&viewer, reader.need, stays_level ? reader.need : reader.room, reader.lacking,
                      sources.choose(reader)};

  Rate rise;
  std::optional<capacity::StartRate> rate;
  {
    Trial trial(plant_, viewer, band_of(passenger), now);
    trial.route(passenger);
    const BlockIndex backlog = blocks_due(film, passenger.route, now);
    if (backlog > 0) {
      const bool alone = begins_alone(passenger, trial.timetable, now);
      rate = Backlog{film.rate, viewer.box.line, alone, hurried}.start();
    }
    const std::optional<Outcome> obstacle = trial.book(Mode::kPlay, picture, rate, terms);
    std::optional<SharedLead> lead;
    if (rate && may_share_a_start(obstacle)) {
      lead = shared_starts_.offer(viewer, passenger.lacking, now);
    }
    if (obstacle && !lead) return *obstacle;
    if (lead) rate.reset();
    rise = lead ? Rate{} : trial.rise();
    hold_supply(film, sources, passenger.supply, lead ? lead->picture() : picture);

    if (sources.is_granted(passenger.supply)) {
      if (lead) {
        shared_starts_.board(viewer, *std::move(lead), now);
        return Outcome::kSharing;
      }
      trial.keep();
      switch_route(plant_, viewer, passenger.route, picture, now);
      note_reading(film, passenger);
      if (rate) lease_start(plant_, viewer, backlog, *rate, now);
      const bool lands = request.command.in_hand.empty() &&
                         request.priority != Priority::kFailover &&
                         (!viewer.admitted || viewer.plays());
      if (lands) keeper_.land(film, reader.lacking.hull().from, now);
      viewer.lacking = std::move(passenger.lacking);
      viewer.split_at = now;
      viewer.stays_level_until = viewer.shared_lead ? now + rest_before_merging(viewer) : Time{};
      std::erase(film.catching_up, viewer.id);
      if (hurried && !rate) film.catching_up.push_back(viewer.id);
      conclude(viewer, Mode::kPlay, picture, now);
      return Outcome::kGranted;
    }
  }

  if (!sources.is_subscribed(passenger.supply)) {
    sources.adopt(passenger.supply, viewer.id);
    ++request.asks;
    if (!terms.may_order ||
        !feeds_.order(film, sources, priority_at_servers(viewer),
                      is_hurried_at_servers(viewer, now), own_feed(viewer, now), now)) {
      return Outcome::kNoServer;
    }
  }
  for (const Draw& draw : passenger.supply) request.awaits.push_back(draw.phase);
  request.plant = plant_.budget().book({rise});
  if (rate) {
    request.start = plant_.budget().hold_start(*rate);
    plant_.service_groups().promise_start(viewer, *rate, now);
  }
  return Outcome::kAsking;
}

// A pause or a scan, in which the viewer's play stands still.
Outcome Starter::stand(Viewer& viewer, Terms terms, Time now) {
  Film& film = *viewer.film;
  Request& request = *viewer.request;
  const Mode mode = request.command.mode;
  std::size_t granted = 0;
  std::size_t asked = 0;
  for (const Feed& feed : film.feeds) {
    if (feed.use == Use::kScan) ++(feed.is_sure() ? granted : asked);
  }
  const bool supplied = mode == Mode::kPause || viewer.mode == Mode::kScan ||
                        granted >= scan_leases_needed(film, &viewer);
  auto [picture, lacking] = start_of(viewer, now);
  // A scan that changes its speed keeps its first place, where its neighbors' leases are counted.
  if (mode == Mode::kScan && viewer.mode == Mode::kScan) {
    picture = Phase::passing(viewer.position(now), now);
  }

  if (viewer.plays()) {
    viewer.cost = viewer.present_cost(now);
  } else if (!viewer.admitted && viewer.command == 0) {
    viewer.cost = cost_of_arrival(film, picture.position_at(now));
  }

  Rate rise;
  {
    Trial trial(plant_, viewer, {}, now);
    const auto obstacle = trial.book(mode, picture, {}, terms);
    if (obstacle && (mode == Mode::kScan || !viewer.admitted)) return *obstacle;
    rise = trial.rise();
    if (supplied) {
      trial.keep();
      if (viewer.plays()) {
        viewer.lacking = viewer.lacking & lacking;
      } else if (viewer.mode != Mode::kScan || mode != Mode::kScan) {
        viewer.lacking = std::move(lacking);
      }
      plant_.board(viewer, {}, now);
      viewer.split_at.reset();
      conclude(viewer, mode, picture, now);
      return Outcome::kGranted;
    }
  }

  request.state = Request::State::kAsking;
  if (granted + asked < scan_leases_needed(film)) {
    const Feed feed{.use = Use::kScan,
                    .track = Track::kScan,
                    .priority = priority_at_servers(viewer),
                    .replaces = own_feed(viewer, now)};
    if (!terms.may_order || !feeds_.order(film, feed, now)) return Outcome::kNoServer;
  }
  request.plant = plant_.budget().book({rise});
  return Outcome::kAsking;
}

void Starter::conclude(Viewer& viewer, Mode mode, Phase picture, Time now) {
  // A box starts its picture a moment after its grant, and its first report may not allow for that.
  constexpr Seconds kMayGain = 1;
  viewer.command = viewer.request->command.number;
  viewer.started_at = viewer.request->command.frame;
  viewer.may_gain = kMayGain;
  viewer.may_have_stood = 0;
  viewer.shows = false;
  viewer.shared_lead.reset();
  viewer.leads.reset();
  set_course(viewer, mode, picture, now);
  plant_.transport().lease_asks(now, rider_of(viewer.id), viewer.asks.rate());
}

void Starter::set_course(Viewer& viewer, Mode mode, Phase picture, Time now) {
  if (std::exchange(viewer.admitted, true)) count_place(viewer, -1);
  viewer.mode = mode;
  viewer.picture = picture;
  viewer.since = now;
  count_place(viewer, 1);
  plant_.reservations().hold(viewer, mode, picture);
  plant_.account().seat(viewer);
  plant_.service_groups().book(viewer, viewer.route, now);
  // The servers need its place only to plan merges, and are told at the title's next regrouping.
  if (!viewer.reported && work_.is_rushed(now)) return;
  if (viewer.film->informed.empty()) {
    servers_.inform(*viewer.film, regrouper_.furthest(*viewer.film), now);
  }
  servers_.report(viewer, regrouper_.furthest(*viewer.film), now);
}

void Starter::stop(Viewer& viewer, Time now) {
  shared_starts_.alight(viewer, now);
  plant_.alight(viewer, now);
  viewer.asks = {};
  viewer.split_at.reset();
  plant_.transport().lease_asks(now, rider_of(viewer.id), {});
  if (viewer.admitted) count_place(viewer, -1);
  // One who is to start again keeps its reservation in its service group meanwhile.
  if (viewer.admitted) plant_.service_groups().book(viewer, {}, now);
  plant_.reservations().release(viewer);
  viewer.picture = Phase::passing(viewer.position(now), now);
  viewer.since = now;
  viewer.mode = Mode::kPause;
  viewer.admitted = false;
  servers_.withdraw(viewer);
}

}  // namespace kvod::sharing
