#include "service/sharing/access/regrouper.h"

#include <ranges>

#include "base/core/prefetch.h"
#include "service/sharing/access/regroup_agenda.h"
#include "service/sharing/access/scans.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

// News of the streams that a resume could merge into has come by then.
constexpr Duration kVerdictAfter = 1500ms;
// A viewer who has just started follows nobody new until its planner has had time to speak.
constexpr Duration kAdviceWithin = 400ms;
// When a leader goes its followers do not all open streams at once, since one will soon be named.
constexpr Duration kSuccessorWithin = 1500ms;
constexpr Duration kRetryMovesAfter = 100ms;
constexpr std::size_t kMostMergeTimes = 100'000;
// However much changes in a title, its passes leave the node most of its time.
constexpr int kRestsPerPass = 8;
constexpr std::size_t kPiecesPerViewer = 60;
constexpr std::size_t kPiecesPerPin = 5;
// A crowd does not fit the cache, so a walk over it fetches so many viewers ahead.
constexpr std::size_t kFetchedAhead = 4;

// The planner has weighed a follower's cost. These only bound what stale advice can do.
constexpr int kFurthestOfReach = 2;
constexpr double kFurthestOfWorth = 1.1;
// Whoever has not been told to follow takes from other streams only when they are this near, as a
// share of the usual reach. Taking more would spend memory that the planner puts to better use.
constexpr double kPatchReach = 0.4;
constexpr double kLeadersReach = 0.4;
// A long pause tends to go on, so what is kept for it shrinks by this much each second.
constexpr double kPausedReach = 0.65;
constexpr double kPausedFade = 0.6;
// A box that prefetches is not sent film early. That costs the node up to a boxful of buffer, which
// must be cheap beside the part of a plant stream that it saves.
constexpr double kPrefetchesPerWorth = 8;

// Some blocks of one source, which must stay in the buffer until this phase has passed them.
struct Pin {
  int source;
  Phase leaves;
  BlockRange blocks;
};

Phase phase_of(const Sources& sources, int source) {
  return source == Draw::kHeld ? Phase::already() : sources.all()[source].phase;
}

// A box that kept film far ahead through a rewind has that much less room.
Phase room_of(const Viewer& viewer, Time now) {
  const Film& film = *viewer.film;
  const Phase room = viewer.picture + viewer.room();
  const BlockRange beyond = film.coming(room + kLevel, now);
  const BlockIndex kept = beyond.size() - (viewer.lacking & beyond).size();
  return std::max(viewer.need(), room - kept * film.timeline.block_length());
}

// What the title's viewers would take of the servers if their node failed.
std::size_t streams_afresh(const Film& film, bool has_no_peer) {
  std::size_t playing = 0;
  std::size_t apart = 0;
  for (const auto& [second, viewers] : film.clusters) {
    playing += viewers;
    apart += viewers > kCrowd ? 1 : viewers;
  }
  const std::size_t standing = film.viewers.size() - playing;
  // They must wait for it to restart, and by then only crowds are still together.
  if (has_no_peer) return apart + standing;
  // Those who ride one stream have film up to the same place, so one would do for them again. No
  // server knows of those who pause or scan on flash.
  return std::min(film.clusters.size(), film.streams.size()) +
         (film.is_resident(Track::kPlay) ? standing : 0);
}

// Viewers who share a stream on the plant to the end of the film need only one source for it.
std::optional<int> shared_source(const Viewer& viewer, const Passenger& ahead) {
  const StreamId ride = viewer.lasting_ride();
  if (viewer.leads == true || ride == StreamId{} || ride != ahead.viewer->lasting_ride()) {
    return std::nullopt;
  }
  for (const Draw& draw : ahead.supply) {
    if (draw.source >= 0 && viewer.film->reaches_end(draw.blocks)) return draw.source;
  }
  return std::nullopt;
}

// Whether the viewer lacks just what the one ahead does, and has it all from the same streams on
// the plant. One answer then does for both. Most of a large title's viewers sit so.
bool sits_behind(const Viewer& viewer, const Viewer& ahead) {
  const bool leads_apart =
      viewer.leads == true && (ahead.leads != true || ahead.picture - viewer.picture > kLevel);
  return !viewer.route.empty() && !leads_apart && viewer.lacking == ahead.lacking &&
         std::ranges::equal(viewer.route, ahead.route, {}, &Ride::stream, &Ride::stream);
}

// The keys are copied out, so that each viewer is read once.
void sort_foremost_first(std::vector<Viewer*>& viewers) {
  std::vector<std::tuple<Seconds, ViewerId, Viewer*>> keyed;
  keyed.reserve(viewers.size());
  for (Viewer* viewer : viewers) keyed.emplace_back(viewer->picture.offset(), viewer->id, viewer);
  std::ranges::sort(keyed, std::greater{});
  std::ranges::copy(std::views::elements<2>(keyed), viewers.begin());
}

// A title is regrouped too seldom to be in the cache, and most are small enough to fetch at once.
void prefetch_parts(const Film& film) {
  constexpr std::size_t kMostOfEach = 32;
  const auto fetch = [&](const auto& parts) {
    prefetch(parts.data(),
             std::span(parts).first(std::min(parts.size(), kMostOfEach)).size_bytes());
  };
  prefetch(&film, sizeof film);
  fetch(film.feeds);
  fetch(film.offers);
  fetch(film.holds);
  fetch(film.streams);
  for (const Viewer* viewer : film.viewers | std::views::take(kMostOfEach)) {
    prefetch(viewer, sizeof(Viewer));
  }
}

}  // namespace

struct Regrouper::Pass {
  Film& film;
  Time now;
  Sources sources;
  bool may_order;
  Priority priority = Priority::kNewcomer;
  std::vector<Passenger> passengers;
  std::vector<Pin> pins;
  Time next;

  // Whether that time is still to come. If so, the title is regrouped again then.
  bool waits_until(Time time) {
    if (now < time) next = std::min(next, time);
    return now < time;
  }
  void prefetch_beyond(const Passenger& passenger) const {
    const auto ahead = static_cast<std::size_t>(&passenger - passengers.data()) + kFetchedAhead;
    if (ahead < passengers.size()) prefetch(passengers[ahead].viewer, sizeof(Viewer));
  }
  void pin(const Draw& draw, Phase leaves, const BlockSet& blocks) {
    for (const BlockRange run : blocks) pins.push_back({draw.source, leaves, run});
  }
};

std::pair<Phase, BlockSet> start_of(const Viewer& viewer, Time now) {
  const Film& film = *viewer.film;
  const Request& request = *viewer.request;
  const Timeline& timeline = film.timeline;
  BlockIndex first = timeline.block_of(request.command.frame);
  Seconds position = timeline.time_of(request.command.frame);
  if (request.plays_on) {
    const Seconds runs_dry = timeline.start_of(request.command.in_hand.first_absent(first));
    position = std::clamp(std::max(runs_dry, request.reached), position,
                          position + to_seconds(now - request.since));
    if (position > runs_dry) first = timeline.block_of(timeline.frame_at(position));
  } else if (request.priority == Priority::kFailover && request.delayed && viewer.restores_film() &&
             request.command.mode == Mode::kPlay && request.command.in_hand.empty()) {
    // In a rush its first block comes no faster than it plays, so the picture will begin late. A
    // lead that was counted from now would be longer than it needs, and would keep others waiting.
    position -= kLeadSlack;
  }
  return {Phase::passing(position, now),
          BlockSet({first, timeline.blocks()}) - request.command.in_hand};
}

Seconds Regrouper::furthest(const Film& film) const {
  return std::min(kFurthestOfWorth * price_.stream_worth(), kFurthestOfReach * price_.reach(film));
}

Reader Regrouper::reader_of(const Viewer& viewer, Phase picture, BlockSet lacking, Time now) const {
  const Film& film = *viewer.film;
  Reader reader{.need = picture + kLead,
                .room = picture + viewer.useful_room(),
                .lacking = std::move(lacking),
                .reach = viewer.leads == false ? furthest(film) : kPatchReach * price_.reach(film),
                .lasting_reach = viewer.leads == false ? furthest(film) : price_.reach(film),
                .held_reach = (viewer.leads == true ? kLeadersReach : 1) * furthest(film),
                .leads = viewer.leads,
                .joins = !feeds_.is_unicast()};
  if (now < film.shed_until) {
    const Seconds most = film.most_hold - (reader.room - reader.need);
    reader.reach = std::min(reader.reach, most);
    reader.lasting_reach = std::min(reader.lasting_reach, most);
    reader.held_reach = std::min(reader.held_reach, most);
  }
  return reader;
}

Time Regrouper::regroup(Film& film, Time now) {
  prefetch_parts(film);
  film.most_useful_room = price_.most_useful_room(film);
  servers_.inform(film, furthest(film), now);
  keeper_.review(film, now);
  Pass pass{.film = film,
            .now = now,
            .sources = Sources(film, price_.affordable(film), now),
            .may_order = now >= film.order_after,
            .next = kNever};
  if (!pass.may_order) pass.next = film.order_after;

  supply_players(pass);
  if (plant_.is_catching_up(film) || !route(pass)) keep_routes(pass);
  plant_.sweep(film, now);
  supply_others(pass);
  hold(pass);
  count(pass);

  feeds_.trim(film, pass.sources, now);
  const bool hurried = pass.priority == Priority::kFailover;
  if (pass.may_order) feeds_.order(film, pass.sources, pass.priority, hurried, {}, now);
  const std::size_t needed = scan_leases_needed(film);
  std::size_t scans = 0;
  feeds_.release_if(film,
                    [&](const Feed& feed) { return feed.use == Use::kScan && ++scans > needed; });
  if (feeds_.retry_moves(film, now)) pass.next = std::min(pass.next, now + kRetryMovesAfter);
  if (!film.unfilled[0].empty() || !film.unfilled[1].empty()) {
    pass.next = std::min(pass.next, now + 2s);
  }
  const std::size_t pieces = pass.sources.work() + kPiecesPerPin * pass.pins.size() +
                             kPiecesPerViewer * film.viewers.size();
  work_.add(pieces);
  film.rests_until = now + kRestsPerPass * Work::time_for(pieces);
  return pass.next;
}

void Regrouper::supply_players(Pass& pass) {
  Film& film = pass.film;
  sort_foremost_first(film.viewers);
  pass.passengers.reserve(film.viewers.size());
  for (std::size_t at = 0; at < film.viewers.size(); ++at) {
    if (at + kFetchedAhead < film.viewers.size()) {
      prefetch(film.viewers[at + kFetchedAhead], sizeof(Viewer));
    }
    Viewer* viewer = film.viewers[at];
    if (!viewer->plays()) continue;
    viewer->settle(pass.now);
    const bool companion =
        !pass.passengers.empty() && sits_behind(*viewer, *pass.passengers.back().viewer);
    Supply supply =
        companion ? share(pass, pass.passengers.back(), *viewer) : supply_of(pass, *viewer);
    pass.passengers.push_back({.viewer = viewer,
                               .need = viewer->need(),
                               .room = room_of(*viewer, pass.now),
                               .lacking = viewer->lacking,
                               .supply = std::move(supply),
                               .companion = companion});
  }
}

Supply Regrouper::share(Pass& pass, const Passenger& ahead, Viewer& viewer) {
  Supply supply = ahead.supply;
  viewer.orphaned_at.reset();
  if (ahead.companion) return supply;
  for (Draw& draw : supply) draw.leads = false;
  pass.sources.adopt(supply, viewer.id);
  return supply;
}

// Orders the best sources for the viewer, and returns those that it can count on meanwhile.
Supply Regrouper::supply_of(Pass& pass, Viewer& viewer) {
  const Film& film = pass.film;
  Reader reader = reader_of(viewer, viewer.picture, viewer.lacking, pass.now);
  const bool settled =
      !viewer.split_at || viewer.leads || !pass.waits_until(*viewer.split_at + kAdviceWithin);
  if (!settled) reader.join_nothing();
  if (!pass.passengers.empty()) reader.beside = shared_source(viewer, pass.passengers.back());
  Supply supply = pass.sources.choose(reader);
  if (!pass.sources.opens_a_stream(supply)) viewer.orphaned_at.reset();
  if (!pass.sources.is_granted(supply)) {
    Supply meanwhile = pass.sources.make_do(reader);
    bool orders = pass.may_order;
    if (!pass.sources.is_granted(meanwhile)) {
      pass.priority = Priority::kFailover;
    } else if (viewer.leads != true && pass.now >= film.shed_until &&
               pass.sources.opens_a_stream(supply)) {
      viewer.orphaned_at = viewer.orphaned_at.value_or(pass.now);
      orders = orders && !pass.waits_until(*viewer.orphaned_at + kSuccessorWithin);
    }
    if (orders) {
      for (const Draw& draw : supply) {
        if (draw.source >= 0 && pass.sources.all()[draw.source].subscribed.empty() &&
            pass.sources.all()[draw.source].wanted.empty()) {
          price_.spend(bytes_in(std::max(0.0, draw.phase - reader.room), film.rate));
        }
      }
      pass.sources.adopt(supply, viewer.id);
    }
    // What it only makes do with is not to be followed by others.
    for (Draw& draw : meanwhile) {
      draw.leads =
          draw.leads && draw.phase <= reader.need + kLevel && (!orders || viewer.leads == true);
    }
    supply = std::move(meanwhile);
    const auto unsupplied = [](const Draw& draw) { return draw.source == Draw::kNew; };
    supply.erase(std::remove_if(supply.begin(), supply.end(), unsupplied), supply.end());
  }
  pass.sources.adopt(supply, viewer.id, settled);
  return supply;
}

// Returns whether the new routes fit.
bool Regrouper::route(Pass& pass) {
  capacity::Budget& budget = plant_.budget();
  // Sending early can wait, so it must not be what turns a newcomer away, here or at a peer.
  const bool resident = pass.film.is_resident(Track::kPlay);
  const Thrift thrift{
      .sends_early = price_.is_dear() && !resident &&
                     plant_.free_in_fair_share(Priority::kNewcomer) > budget.pool() / 2,
      .most_prefetched = resident ? std::numeric_limits<Seconds>::max()
                                  : price_.stream_worth() / kPrefetchesPerWorth};
  Timetable timetable;
  for (std::size_t at = 0; at < pass.passengers.size(); ++at) {
    Passenger& passenger = pass.passengers[at];
    pass.prefetch_beyond(passenger);
    passenger.companion = passenger.companion && passenger.can_ride(pass.passengers[at - 1].route);
    if (passenger.companion) {
      passenger.route = pass.passengers[at - 1].route;
    } else {
      choose_route(std::span(pass.passengers).subspan(at), timetable, thrift, pass.now);
    }
    ServiceGroups& groups = plant_.service_groups();
    if (!groups.affords(*passenger.viewer, passenger.route)) {
      choose_single_ride(passenger, timetable, pass.now);
    }
    groups.book(*passenger.viewer, passenger.route, pass.now);
    timetable.add(*passenger.viewer, passenger.route);
  }
  const Rate before = budget.reserved();
  plant_.book(pass.film, timetable, pass.now);
  if (!budget.admits(Priority::kControl, before) || budget.is_overdrawn()) return false;
  for (Passenger& passenger : pass.passengers) {
    pass.prefetch_beyond(passenger);
    plant_.board(*passenger.viewer, passenger.route, pass.now);
  }
  return true;
}

// Each ride then needs its film as early as it runs.
void Regrouper::keep_routes(Pass& pass) {
  Timetable timetable;
  for (Passenger& passenger : pass.passengers) {
    const Viewer& viewer = *passenger.viewer;
    timetable.add(viewer, viewer.route);
    plant_.service_groups().book(viewer, viewer.route, pass.now);
    passenger.route = viewer.route;
    passenger.companion = false;
    for (const Ride& ride : viewer.route) {
      BlockSet late;
      for (Draw& draw : passenger.supply) {
        if (draw.phase + kJitter >= ride.phase) continue;
        late.insert(draw.blocks & ride.blocks);
        draw.blocks.erase(ride.blocks);
      }
      const Phase need = ride.phase + kLeadSlack - kJitter;
      for (Draw& draw : pass.sources.make_do({need, need, late})) {
        if (draw.source != Draw::kNew) passenger.supply.push_back(std::move(draw));
      }
    }
    pass.sources.adopt(passenger.supply, viewer.id);
  }
  plant_.book(pass.film, timetable, pass.now);
  pass.next = std::min(pass.next, pass.now + 2s);
}

// Those who have stopped keep what passes, for as long as resuming would be a merge. Those who are
// about to start keep what they have asked for.
void Regrouper::supply_others(Pass& pass) {
  const Film& film = pass.film;
  for (Viewer* viewer : film.viewers) {
    const auto& request = viewer->request;
    if (request && request->state == Request::State::kAsking &&
        request->command.mode == Mode::kPlay) {
      auto [picture, lacking] = start_of(*viewer, pass.now);
      Reader reader = reader_of(*viewer, picture, std::move(lacking), pass.now);
      reader.join_nothing();
      Supply supply = pass.sources.choose(reader);
      if (pass.sources.is_subscribed(supply)) {
        pass.sources.adopt(supply, viewer->id, false);
        for (const Draw& draw : supply) pass.pin(draw, picture - kLead, pass.sources.sure(draw));
      }
    }
    if (viewer->plays() || !viewer->admitted || film.is_resident(Track::kPlay)) continue;
    const Seconds position = viewer->position(pass.now);
    const Reader reader = reader_of(*viewer, Phase::passing(position, pass.now), {}, pass.now);
    const Seconds reach =
        kPausedReach * reader.held_reach - to_seconds(pass.now - viewer->since) * kPausedFade;
    const BlockRange window{0, due_until(film.timeline, reader.room + reach, pass.now)};
    const bool joins = pass.may_order && reader.joins && price_.affordable(film) > reach;
    Supply supply = pass.sources.glean(viewer->lacking & window, reader.need, joins);
    pass.sources.adopt(supply, viewer->id);
    for (const Draw& draw : supply) pass.pin(draw, Phase::never(), draw.blocks);
  }
}

// A block stays from when its source brings it until the last ride that reads it from there.
void Regrouper::hold(Pass& pass) {
  Film& film = pass.film;
  film.holds.clear();
  film.longest_hold = 0;
  std::int64_t last_second = 0;
  for (const Passenger& passenger : pass.passengers) {
    pass.prefetch_beyond(passenger);
    const Phase picture = passenger.viewer->picture;
    const auto second = static_cast<std::int64_t>(std::floor(picture.offset()));
    const bool first =
        std::exchange(last_second, second) != second || &passenger == &pass.passengers[0];
    const Seconds history =
        first && pass.now >= film.shed_until ? keeper_.history(film, film.clusters.at(second)) : 0;
    for (const Draw& draw : passenger.supply) {
      for (const Ride& ride : passenger.route) {
        // A ride that is ahead of this source is fed by that of a viewer further on.
        if (!passenger.companion && draw.phase + kJitter >= ride.phase &&
            ride.blocks.intersects(draw.blocks.hull())) {
          pass.pin(draw, ride.phase, draw.blocks & ride.blocks);
        }
      }
      const Phase last = Phase::passing(film.timeline.start_of(draw.blocks.hull().until), pass.now);
      const Seconds hold = std::min(draw.phase, last) - passenger.need;
      if (hold > film.longest_hold && !covers(film.kept, draw.blocks)) film.longest_hold = hold;
      if (history > 0 && draw.phase <= passenger.room) {
        pass.pin(draw, picture - history, draw.blocks);
      }
    }
    if (history > 0) {
      const BlockRange behind{due_until(film.timeline, picture - history, pass.now),
                              passenger.lacking.hull().from};
      pass.pin({}, picture - history, pass.sources.held() & behind);
    }
  }

  // What is kept comes from the first source that brings it.
  BlockSet unkept = film.kept;
  if (!unkept.empty()) {
    for (const BlockRange run : unkept& pass.sources.held()) film.holds.push_back({run});
    unkept.erase(pass.sources.held());
    std::vector<const Source*> foremost;
    for (const Source& source : pass.sources.all()) {
      if (source.granted.intersects(unkept.hull())) foremost.push_back(&source);
    }
    std::ranges::stable_sort(foremost, std::greater{}, &Source::phase);
    std::vector<const Source*> fills;
    for (const Feed& feed : film.feeds) {
      if (feed.use == Use::kFill) fills.push_back(pass.sources.of(feed));
    }
    for (const Source* source : foremost) {
      const bool fill = std::ranges::count(fills, source) > 0;
      const BlockSet coming = fill ? source->granted : source->granted & source->wanted;
      for (const BlockRange run : unkept& coming) film.holds.push_back({run, source->phase});
      unkept.erase(coming);
    }
  }
  const BlockSet kept = film.kept - unkept;

  std::ranges::sort(pass.pins, {}, [](const Pin& pin) {
    return std::tuple{pin.source, pin.leaves, pin.blocks.from, pin.blocks.until};
  });
  BlockSet covered;
  for (std::size_t at = 0; at < pass.pins.size(); ++at) {
    const Pin& pin = pass.pins[at];
    if (at == 0 || pin.source != pass.pins[at - 1].source) covered = kept;
    for (const BlockRange run : BlockSet(pin.blocks) - covered) {
      film.holds.push_back({run, phase_of(pass.sources, pin.source), pin.leaves});
    }
    covered.insert(pin.blocks);
  }
  // It is read from the drive, so undoing its merges would free nothing.
  if (film.is_resident(Track::kPlay)) {
    film.holds.clear();
    film.longest_hold = 0;
  }
  memory_.book(film.memory, film.timeline, film.rate, film.holds, Keeper::scan_track(film),
               pass.now);
}

void Regrouper::count(Pass& pass) {
  Film& film = pass.film;
  Rate guests;
  double playing_guests = 0;
  Rate paused;
  for (const Viewer* viewer : film.viewers) {
    if (viewer->admitted && viewer->mode == Mode::kPause) {
      paused += viewer->cost.servers * film.rate;
    }
    if (!viewer->box.home) continue;
    if (viewer->plays()) ++playing_guests;
    guests += viewer->asks.rate();
    if (const int riders = viewer->riders(); riders > 0) guests += film.rate / riders;
  }
  plant_.count_guests(film, guests);

  // Servers keep no room for a second failure, or they would have none for the guests to go home.
  const double playing = std::max(1.0, static_cast<double>(pass.passengers.size()));
  const double own = plant_.falls_on_servers(film) * (1 - playing_guests / playing);
  const bool needs_servers = !film.is_resident(Track::kPlay) && !film.whole;
  servers_.claim(film,
                 {own * static_cast<double>(streams_afresh(film, plant_.is_alone())) * film.rate,
                  needs_servers ? paused : Rate{}});

  for (const Passenger& passenger : pass.passengers) {
    Viewer& viewer = *passenger.viewer;
    if (!viewer.split_at) continue;
    if (const Time due = *viewer.split_at + kVerdictAfter; pass.now < due) {
      // It is only for the figures, so it does not hurry a large title's next pass.
      pass.waits_until(std::max(due, pass.now + regroup_after(film)));
      continue;
    }
    // It has merged once the last block has come that is sent for it alone.
    Time merged_at = *viewer.split_at;
    bool merges = true;
    for (const Draw& draw : passenger.supply) {
      if (!draw.leads || pass.sources.all()[draw.source].sole_reader != viewer.id) continue;
      merges = merges && draw.blocks.hull().until < film.timeline.blocks();
      merged_at = std::max(merged_at, due_at(film.timeline, draw.phase, draw.blocks.hull().until));
    }
    ++(merges ? merges_ : merges_failed_);
    if (merges && merge_times_.size() < kMostMergeTimes) {
      merge_times_.push_back(to_seconds(merged_at - *viewer.split_at));
    }
    viewer.split_at.reset();
  }
}

}  // namespace kvod::sharing
