#include "service/sharing/access/state.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;
using Cause = RegroupAgenda::Cause;

constexpr Duration kOrderAgainAfter = 2s;
// A box that has only rebooted goes after guests whose film runs out sooner than this.
constexpr Duration kRebootsYield = 2s;

constexpr Seconds kWorthCorrecting = 0.25;
constexpr BlockIndex kWorthAPatch = 4;  // as many as a box would renew its command for
constexpr double kMostDrift = 0.002;
// No drift, and no wait for a grant, puts a picture so far ahead of the film that it is sent.
constexpr Seconds kImpossibleGain = 30;

bool is_overbooked(const Plant& plant) {
  return plant.hub().slack(plant.occupancy(), Priority::kControl).time.least() < kOneStream;
}

}  // namespace

AccessPolicy::State::State(AccessLimits limits, Streams& streams, AccessEffects& effects)
    : limits_(std::move(limits)),
      effects_(effects),
      plant_(limits_, streams),
      shared_starts_(plant_),
      servers_(effects),
      feeds_(servers_, effects),
      price_(limits_),
      keeper_(limits_, price_, servers_, feeds_),
      regrouper_(plant_, servers_, feeds_, keeper_, price_, memory_, work_),
      starter_(plant_, shared_starts_, servers_, feeds_, keeper_, price_, regrouper_, work_),
      requests_(limits_, plant_, starter_, servers_, feeds_, work_),
      guests_(requests_),
      agenda_(limits_),
      displacer_(plant_, feeds_, starter_, requests_, agenda_) {}

Viewer* AccessPolicy::State::find(ViewerId id) {
  const auto found = viewers_.find(id);
  return found == viewers_.end() ? nullptr : &found->second;
}

Film* AccessPolicy::State::find(TitleId id) {
  const auto found = films_.find(id);
  return found == films_.end() ? nullptr : &found->second;
}

Film& AccessPolicy::State::film_of(const Title& title) {
  const auto [entry, first] = films_.try_emplace(title.id);
  Film& film = entry->second;
  if (first) {
    film.id = title.id;
    film.timeline = title.timeline;
    film.rate = title.rate;
    if (const auto found = resident_.find(title.id); found != resident_.end()) {
      film.resident = found->second;
    }
  }
  return film;
}

std::vector<Film*> AccessPolicy::State::films() {
  std::vector<Film*> all;
  for (auto& [id, film] : films_) all.push_back(&film);
  std::ranges::sort(all, {}, &Film::id);
  return all;
}

// A viewer who is merging has two feeds, but the second one's film is held, and booked as such.
Rate AccessPolicy::State::passing() const {
  return std::min(feeds_.intake(), plant_.reservations().unshared());
}

void AccessPolicy::State::open(Time now, ViewerId id, const Title& title, Standing standing,
                               const Box& box, const Command& command) {
  if (Viewer* old = find(id)) close(now, *old);
  if (!is_admitted(standing) && passing() > most_through(limits_.synch_buffer)) {
    return effects_.refused(now, id, text_of(Shortage::kRoom));
  }
  Film& film = film_of(title);
  Viewer& viewer = viewers_[id] = {.id = id, .film = &film, .box = box, .standing = standing};
  viewer.picture = Phase::passing(title.timeline.time_of(command.frame), now);
  viewer.since = now;
  film.viewers.push_back(&viewer);
  if (plant_.account().hear_a_box()) requests_.expect_old_viewers(now);
  work_.count_request(now);
  agenda_.note(film, Cause::kStart, now);

  Request request{.command = command, .priority = Priority::kNewcomer, .since = now, .turn = now};
  if (is_admitted(standing)) {
    const BlockIndex first = title.timeline.block_of(command.frame);
    const Seconds in_hand =
        (command.in_hand.first_absent(first) - first) * title.timeline.block_length();
    request.priority = Priority::kFailover;
    request.turn += standing == Standing::kRebooted ? kRebootsYield : to_duration(in_hand);
  }
  request.has_room_on_servers = plant_.account().absences().of(box.screen).on_servers >= title.rate;
  request.plays_on = command.mode == Mode::kPlay &&
                     (standing == Standing::kAdmitted || standing == Standing::kHomecoming);
  if (is_admitted(standing) && work_.is_rushed(now)) {
    guests_.add(viewer, std::move(request), now);
  } else {
    requests_.add(viewer, std::move(request), now);
  }
}

void AccessPolicy::State::control(Time now, Viewer& viewer, const Command& command) {
  work_.count_request(now);
  if (!viewer.is_believed && command.renews) {
    viewer.command = command.number;
    return effects_.granted(now, viewer.id, viewer.command);
  }
  viewer.is_believed = true;
  if (rides_on(now, viewer, command)) return;
  // What it was being sent is of no more use, and it asks again as if its node had failed.
  if (command.ends_outage && viewer.admitted) {
    displacer_.displace(viewer, now);
    plant_.transport().drop(now, rider_of(viewer.id));
  }
  // A control that its box has brought from another node keeps its place. Later ones have waited
  // nowhere else, whatever the box says.
  const bool brought =
      !std::exchange(viewer.has_pressed, true) && viewer.standing != Standing::kNewcomer;
  const bool plays_on = command.renews && command.mode == Mode::kPlay;
  // A box that has lost its film takes more processor time than one that plays, so it is not left
  // behind the controls that wait for such time.
  const bool stands = !viewer.plays() || (plays_on && !limits_.held_up && is_overbooked(plant_));
  requests_.add(viewer,
                {.command = command,
                 .priority = Priority::kControl,
                 .since = now,
                 .turn = brought ? now - command.waited : now,
                 .plays_on = plays_on,
                 .still = viewer.admitted && stands && command.mode != Mode::kPause},
                now);
}

// A box whose picture has stopped asks for a new start. If the cause is that this node is late, its
// film is in the queue already, and a start would only throw that away and make the node later.
// A node that is only busy sends its film in time, so there the film has been lost.
bool AccessPolicy::State::rides_on(Time now, Viewer& viewer, const Command& command) {
  if (!limits_.held_up || !viewer.plays() || viewer.request) return false;
  const Seconds behind = viewer.position(now) - viewer.film->timeline.time_of(command.frame);
  const bool stopped_with_node = command.ends_outage && viewer.may_have_stood > 0;
  // It may have stood for as long again, while it waited to be heard.
  const Seconds most_behind = 2 * (viewer.may_have_stood + kLead);
  // A box whose start has not come soon after its grant asks for the same place again.
  const bool asks_again = !viewer.shows && !command.renews && !command.ends_outage &&
                          command.frame == viewer.started_at;
  if (command.mode != Mode::kPlay || !(command.renews || stopped_with_node || asks_again) ||
      behind < -kWorthCorrecting || behind > most_behind) {
    return false;
  }
  correct(now, viewer, command.frame);
  viewer.shows = !asks_again;
  if (command.renews) {
    // A box in a gap counts as in hand all that would now come too late for it.
    const BlockIndex shown = viewer.film->timeline.block_of(command.frame);
    plant_.transport().skip_to(rider_of(viewer.id), command.in_hand.first_absent(shown));
  }
  viewer.command = command.number;
  effects_.granted(now, viewer.id, viewer.command);
  return true;
}

// Until each box has said where its picture is, no film counts as too late for it.
void AccessPolicy::State::stood_still(Duration pause) {
  for (Film* film : films()) {
    for (Viewer* viewer : film->viewers) {
      if (!viewer->plays()) continue;
      viewer->may_have_stood += to_seconds(pause);
      plant_.transport().show(rider_of(viewer->id), viewer->picture - viewer->may_have_stood);
    }
  }
}

// A picture can fall behind by stalling, but can gain only as clocks drift. A box that says
// otherwise would cost others their streams, and is believed no further.
void AccessPolicy::State::correct(Time now, Viewer& viewer, FrameIndex frame) {
  if (!viewer.plays()) return;
  const Seconds ahead = viewer.film->timeline.time_of(frame) - viewer.position(now);
  if (ahead > kImpossibleGain && !viewer.request) return disbelieve(now, viewer);
  viewer.shows = true;
  if (std::exchange(viewer.may_have_stood, 0) > 0) {
    plant_.transport().show(rider_of(viewer.id), viewer.picture);
  }
  const Seconds elapsed = to_seconds(now - viewer.since);
  const Seconds may_gain = viewer.may_gain + kMostDrift * elapsed;
  const Seconds gain = std::clamp(ahead, -elapsed - kLead, may_gain);
  if (std::abs(gain) <= kWorthCorrecting) return;
  viewer.may_gain = may_gain - std::max(0.0, gain);
  starter_.set_course(viewer, Mode::kPlay, viewer.picture + gain, now);
  plant_.transport().show(rider_of(viewer.id), viewer.picture);
  // All the boxes of a late node stall, so only one that cannot hold its streams' film is urgent.
  if (limits_.short_of_time && gain < 0 && viewer.outrun_by() == 0) {
    agenda_.note(*viewer.film, Cause::kChance, now);
  } else {
    // A punctual node has the spare to answer the box's asks for that film.
    if (limits_.short_of_time && viewer.outrun_by() > 0) viewer.note_overflow(now);
    changed(*viewer.film, now);
  }
}

// Its box cannot show what it is sent, and starves. Each renewal or flight would then take a stream
// at yet another place, out of the room for a failure. So it stands until its next control.
void AccessPolicy::State::disbelieve(Time now, Viewer& viewer) {
  const Timeline& timeline = viewer.film->timeline;
  const FrameIndex frame = timeline.extent.clamp(timeline.frame_at(viewer.position(now)));
  viewer.is_believed = false;
  requests_.add(viewer,
                {.command = {viewer.command, Mode::kPause, frame}, .since = now, .turn = now}, now);
}

// A ride that runs far ahead of its picture goes on through an outage, and leaves a hole that would
// otherwise be fetched block by block, with no lease, once the picture is upon it.
void AccessPolicy::State::note_hole(Time now, Viewer& viewer, BlockRange hole) {
  if (!viewer.plays() || viewer.request) return;
  const Film& film = *viewer.film;
  // What is nearer than a lead may be in a start, and its box asks for it in any case.
  hole = hole & film.coming(viewer.need(), now) &
         BlockRange{0, film.block_at(viewer.position(now) + viewer.room())};
  if (hole.size() < kWorthAPatch) return;
  viewer.settle(now);
  const bool is_on_its_way = viewer.lacking.intersects(hole) ||
                             plant_.transport().backlog(rider_of(viewer.id)) > ByteCount{};
  if (is_on_its_way) return;
  viewer.missed = hole;
  changed(*viewer.film, now);
}

void AccessPolicy::State::describe(Time now, Viewer& viewer, const Box& box) {
  // Starting again would throw away a lead that is still on its way, as it is for long on a slow
  // line.
  const auto is_gaining_a_lead = [&] {
    return viewer.riders() == 1 && plant_.transport().backlog(rider_of(viewer.id)) > ByteCount{};
  };
  if (box.hears_groups != viewer.box.hears_groups && !is_gaining_a_lead()) {
    // Its rides are filed under whether they can be shared, so it must start again.
    if (viewer.admitted) displacer_.displace(viewer, now);
    viewer.box.hears_groups = box.hears_groups;
  }
  if (box.buffer != viewer.box.buffer || box.home != viewer.box.home) {
    changed(*viewer.film, now);
  }
  viewer.box.buffer = box.buffer;
  viewer.box.line = box.line;
  if (std::exchange(viewer.box.home, box.home) != box.home) {
    reserve_afresh(viewer);
    if (viewer.seat != Seat::kNone) plant_.account().seat(viewer);
  }

  // A lease for repair may rise into the room for a failure, as far as that is free.
  constexpr double kWorthChanging = 0.002;
  capacity::Budget& budget = plant_.budget();
  double change = box.repair_share - viewer.box.repair_share;
  if (change > 0) {
    const Rate unleased = budget.streams() - budget.reserved() - budget.starting();
    const Rate free = std::min({budget.free_for(Priority::kFailover), unleased,
                                plant_.service_groups().free_for_repair(viewer)});
    change = std::clamp((free - from_streams(0.001)) / viewer.film->rate, 0.0, change);
  }
  if (!viewer.admitted || std::abs(change) < kWorthChanging) return;
  viewer.box.repair_share += change;
  reserve_afresh(viewer);
  viewer.asks = budget.book({Plant::asks_of(viewer, viewer.mode)});
  plant_.service_groups().book(viewer, viewer.route, now);
  plant_.transport().lease_asks(now, rider_of(viewer.id), viewer.asks.rate());
}

void AccessPolicy::State::reserve_afresh(Viewer& viewer) {
  if (viewer.admitted) plant_.reservations().hold(viewer, viewer.mode, viewer.picture);
}

void AccessPolicy::State::close(Time now, Viewer& viewer) {
  Film& film = *viewer.film;
  requests_.withdraw(viewer);
  starter_.stop(viewer, now);
  plant_.service_groups().book(viewer, {}, now);
  plant_.account().unseat(viewer);
  plant_.transport().drop(now, rider_of(viewer.id));
  std::erase(film.viewers, &viewer);
  viewers_.erase(ViewerId{viewer.id});
  changed(film, now);
}

void AccessPolicy::State::set_limits(Time now, const AccessLimits& limits) {
  // What a crowd counts for depends on the number of peers.
  const bool rehoused = limits.peers != limits_.peers;
  if (rehoused) {
    for (auto& [id, viewer] : viewers_) plant_.reservations().release(viewer);
  }
  if (limits.short_of_time != limits_.short_of_time) plant_.hub().tell_soon(now);
  limits_ = limits;
  if (rehoused) {
    for (auto& [id, viewer] : viewers_) reserve_afresh(viewer);
  }
  plant_.set_limits();
  if (!displacer_.leases_fit()) displacer_.shed_viewers(films(), now);
}

void AccessPolicy::State::fit_intake(Time now, Rate link) {
  const std::vector<Film*> all = films();
  const Rate excess = feeds_.choke(link, all, now);
  if (excess <= Rate{}) return;
  for (Film* film : displacer_.shed_feeds(all, excess, now)) regroup(*film, now);
}

void AccessPolicy::State::set_hears_groups(Time now, bool hears) {
  if (feeds_.is_unicast() != hears) return;
  feeds_.set_unicast(!hears);
  for (Film* film : films()) {
    for (Feed& feed : film->feeds) {
      if (hears || feed.state != Feed::State::kGranted || feed.use >= Use::kFill) continue;
      feed.leaving = {feed.server, feed.id};
      feeds_.move(*film, feed, now);
    }
    changed(*film, now);
  }
}

void AccessPolicy::State::set_resident(Time now, TitleId title, Track track, bool resident) {
  resident_[title][raw(track)] = resident;
  if (track == Track::kPlay) plant_.on_flash().set(title, resident);
  if (resident_[title] == std::array{false, false}) resident_.erase(title);
  Film* film = find(title);
  if (film == nullptr || std::exchange(film->resident[raw(track)], resident) == resident) return;
  film->unfilled[raw(track)] = {};
  if (track == Track::kPlay) film->fills_in_passing = false;
  // What has been granted since its last regrouping counts on the drive.
  if (track == Track::kPlay && !resident) film->holds.clear();
  for (Viewer* viewer : film->viewers) {
    const Mode reads = track == Track::kPlay ? Mode::kPlay : Mode::kScan;
    if (resident) {
      if (track == Track::kPlay) servers_.withdraw(*viewer);
    } else if (viewer->admitted && viewer->mode == reads) {
      displacer_.displace(*viewer, now);
    }
  }
  changed(*film, now);
}

void AccessPolicy::State::fill(Time now, const Title& title, Track track, const BlockSet& blocks,
                               bool in_passing) {
  Film& film = film_of(title);
  if (track == Track::kPlay) film.fills_in_passing = in_passing;
  film.unfilled[raw(track)] = blocks & film.all();
  changed(film, now);
}

void AccessPolicy::State::server_up(Time now, ServerId server) {
  servers_.up(server, now);
  plant_.account().table().listen(now);
  requests_.start(now);
  for (Film* film : films()) {
    // It may have been down too briefly for the title to notice, and has forgotten its viewers.
    if (std::ranges::count(film->informed, server) > 0) servers_.inform_afresh(*film);
    if (std::ranges::count(effects_.holders(film->id), server) > 0) changed(*film, now);
  }
}

void AccessPolicy::State::leave_server(Time now, ServerId server, Film& film) {
  const auto from_it = [server](const Feed& feed) { return feed.server == server; };
  if (std::ranges::count(film.informed, server) == 0 && std::ranges::none_of(film.feeds, from_it)) {
    return;
  }
  for (const Feed& feed : feeds_.leave(film, server, now)) lose(film, feed, now);
  changed(film, now);
}

void AccessPolicy::State::on(Time now, ServerId /*server*/, const Granted& granted) {
  Film* film = feeds_.film_of(granted.feed);
  if (film == nullptr) return;
  const Phase asked = std::ranges::find(film->feeds, granted.feed, &Feed::id)->phase;
  const Feed& feed = feeds_.granted(*film, granted, now);
  // Its film is kept until the title is next regrouped, which sees who wants it.
  if (feed.carries_play()) {
    const Phase leaves = feed.use == Use::kFill ? Phase::never() : feed.phase - 4 * kLead;
    for (const BlockRange run : feed.blocks) {
      const BlockRange coming = run & film->coming(leaves, now);
      if (!coming.empty()) film->holds.push_back(Hold::in_case(coming, feed.phase, leaves));
    }
  }
  requests_.answered(*film, asked, nullptr, now);
  // Film that is being shed is given up only once its replacement has been granted.
  if (now < film->shed_until) agenda_.insist(*film, now + kRegroupAfter);
  agenda_.note(*film, Cause::kStart, now);
}

void AccessPolicy::State::on(Time now, ServerId /*server*/, const Denied& denied) {
  Film* film = feeds_.film_of(denied.feed);
  if (film == nullptr) return;
  if (const auto feed = feeds_.denied(*film, denied, now)) {
    const bool lacks_room =
        denied.reason == Denied::Reason::kFull || denied.reason == Denied::Reason::kBusy;
    if (lacks_room && feed->priority == Priority::kFailover) {
      servers_.note_denied_rescue(*film, now);
    }
    lose(*film, *feed, now);
  }
  changed(*film, now);
}

void AccessPolicy::State::lose(Film& film, const Feed& feed, Time now) {
  if (feed.priority == Priority::kNewcomer && feed.stream == StreamId{}) {
    film.order_after = now + kOrderAgainAfter;
  }
  requests_.answered(film, feed.phase, &feed, now);
}

void AccessPolicy::State::on(Time now, ServerId server, const StreamNews& news) {
  Film* film = find(news.title);
  if (film == nullptr || feeds_.is_unicast()) return;
  if (Feeds::note(*film, server, news, now)) agenda_.note(*film, Cause::kNews, now);
}

void AccessPolicy::State::on(Time now, ServerId /*server*/, const Advice& advice) {
  Viewer* viewer = find(advice.viewer);
  if (viewer == nullptr || !viewer->plays()) return;
  viewer->leads = advice.leads;
  agenda_.note(*viewer->film, Cause::kChance, now);
}

void AccessPolicy::State::on(Time now, ServerId server, const Load& load) {
  servers_.note(server, load, now);
}

void AccessPolicy::State::on(Time now, ServerId /*server*/, const Occupancy& peer) {
  plant_.hub().hear(peer, now);
  plant_.keep_room();
}

void AccessPolicy::State::on(Time now, ServerId /*server*/, const ServiceGroupReport& report) {
  plant_.service_groups().hear(report, now);
}

// A request may be waiting for the very streams that a regrouping would free.
bool AccessPolicy::State::puts_off_regrouping(Time now) const {
  if (!work_.is_rushed(now)) return false;
  const capacity::Budget& budget = plant_.budget();
  const bool is_tight =
      budget.free_for(Priority::kFailover) < budget.pool() || servers_.spare() < kOneStream;
  return !is_tight || requests_.waiting() == 0;
}

void AccessPolicy::State::regroup(Film& film, Time now) {
  displacer_.restart_the_stalled(film, now);
  film.regroup_at = film.regroup_latest = kNever;
  const Rate before = plant_.budget().reserved();
  const Time next = regrouper_.regroup(film, now);
  // Only an urgent regrouping takes more than is free.
  if (plant_.budget().reserved() > before && plant_.can_shed_excess() && !displacer_.leases_fit()) {
    displacer_.shed_viewers(films(), now);
  }
  // A request whose feed has been given up meanwhile must ask again.
  requests_.reconsider(film, now);
  const bool idle = film.viewers.empty() && film.feeds.empty() && film.holds.empty() &&
                    film.unfilled[0].empty() && film.unfilled[1].empty() && !film.listens;
  if (idle) {
    films_.erase(TitleId{film.id});
  } else {
    agenda_.insist(film, std::min(next, servers_.expects_holders(film, now).value_or(kNever)));
    agenda_.review_later(film, price_.stream_worth(), now);
  }
}

void AccessPolicy::State::begin(Time now) {
  work_.begin_turn();
  plant_.budget().advance(now);
  plant_.account().advance(now);
  shared_starts_.advance(now);
  if (now >= plant_.hub().deadline()) {
    Occupancy own = plant_.hub().review(plant_.occupancy(), now);
    plant_.keep_room();
    own.on_servers = passing() + servers_.kept_for_idle_viewers();
    own.on_flash = plant_.on_flash().next_page();
    servers_.pass_on(limits_.peers, own);
  }
  if (now >= plant_.service_groups().deadline()) {
    for (const ServiceGroupReport& report : plant_.service_groups().review(now)) {
      servers_.pass_on(limits_.peers, report);
    }
  }
  if (now >= std::min(price_.deadline(), plant_.account().claim_deadline())) {
    servers_.claim(plant_.account().take_claim_on_servers(now), limits_.access_nodes, now);
  }
  if (now < price_.deadline()) return;
  memory_.advance(now);
  price_.keep_room_for(plant_.expected_guests(), passing());
  price_.steer(now, memory_, viewers_.size(), servers_.spare() / limits_.access_nodes);
  servers_.tell(price_.stream_worth(), limits_);
  const ByteCount excess = memory_.imminent() - price_.limit();
  if (excess > ByteCount{}) displacer_.shed_film(films(), excess, now);
}

void AccessPolicy::State::finish(Time now) {
  using Kind = RequestQueue::Result::Kind;
  for (const auto [id, kind, shortage] : requests_.take_results()) {
    Viewer* viewer = find(id);
    if (viewer == nullptr) continue;
    if (kind == Kind::kGranted) {
      agenda_.note(*viewer->film, Cause::kStart, now);
      effects_.granted(now, id, viewer->command);
    } else if (kind == Kind::kCrowdedOut) {
      effects_.crowded_out(now, id);
    } else {
      close(now, *viewer);
      effects_.refused(now, id, text_of(shortage));
    }
  }
}

void AccessPolicy::State::advance(Time now) {
  while (agenda_.next() <= now && !work_.is_spent()) {
    const auto [title, at] = agenda_.take();
    Film* film = find(title);
    if (film == nullptr || film->regroup_at != at) continue;
    if (puts_off_regrouping(now) && agenda_.put_off(*film, now)) {
      // Otherwise each guest would pin all its film until the rush is over.
      film->hold_only_for_readers();
    } else {
      regroup(*film, now);
    }
  }
  // Requests have a share of their own, so that titles that are always due cannot keep them
  // waiting.
  work_.begin_share();
  guests_.advance(now, [this](ViewerId id) { return find(id); });
  requests_.advance(now);
}

Time AccessPolicy::State::deadline() const {
  const Time busy =
      std::min({agenda_.next(), guests_.deadline(), requests_.deadline(), price_.deadline()});
  return std::min({plant_.hub().deadline(), plant_.service_groups().deadline(),
                   plant_.account().claim_deadline(), shared_starts_.deadline(),
                   films_.empty() && !servers_.keep_room_for_the_absent() ? kNever : busy});
}

}  // namespace kvod::sharing
