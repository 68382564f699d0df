#include "service/sharing/access/plant.h"

namespace kvod::sharing {
namespace {

// Most controls reuse the viewer's own stream, so the pool is smaller than a server's.
constexpr capacity::Margins kMargins{.pool = 0.015, .headroom = 0.25};
// Pictures that have stopped may take so many times the starts that a late node allows controls.
// Alone, it must start its starved boxes before they starve again. In a hub they flee, and each
// flight is a start at a peer.
constexpr double kRescuesAlone = 15;
constexpr double kRescuesInAHub = 3;

}  // namespace

Plant::Plant(const AccessLimits& limits, Streams& transport)
    : limits_(limits),
      transport_(transport),
      budget_(limits.streams, kMargins),
      account_(limits, transport) {
  set_limits();
}

void Plant::set_limits() {
  budget_.set_streams(limits_.streams);
  budget_.limit_starts((is_alone() ? kRescuesAlone : kRescuesInAHub) * limits_.starts);
  hub().follow_limits();
  keep_room();
}

Rate Plant::fair_room() const {
  return sharing::fair_room(budget_.ceiling(Priority::kFailover), hub().left_for_each_lost());
}

Occupancy Plant::occupancy() const {
  const Rate usable = budget_.ceiling(Priority::kFailover);
  // To its peers an impairment is a failure, for which they have kept room. A lone node has none.
  Occupancy node{.node = limits_.id,
                 .capacity = usable + (limits_.peers.empty() ? Rate{} : limits_.impairment),
                 .streams = std::max(Rate{}, budget_.reserved() - guests_),
                 .pool = budget_.pool_of(usable - fair_room()),
                 .absent = account_.absences().in_hub(),
                 .short_of_time = limits_.short_of_time,
                 .door_shut = limits_.door_shut,
                 .processors = limits_.processors,
                 .guests_work = guests_};
  reservations().describe(node);
  return node;
}

Rate Plant::away() const {
  const Occupancy own = occupancy();
  return std::max(own.absent, hub().away_from(limits_.id, own));
}

Rate Plant::expected_guests() const {
  return std::max(Rate{}, hub().part_of_a_failure() - guests_);
}

double Plant::falls_on_servers(const Film& film) const {
  if (film.is_resident(Track::kPlay)) return hub().without_flash_elsewhere(film.id);
  return film.whole ? 0 : 1;
}

void Plant::keep_room() {
  const Occupancy node = occupancy();
  const Rate for_a_peer =
      node.capacity - node.streams - hub().slack(node, Priority::kControl).link.if_peer_fails;
  // A node that is impaired is not to be filled to the limit that it has only just found.
  const Rate room = limits_.impairment > Rate{} ? fair_room() : for_a_peer;
  const Rate for_failure = std::max(Rate{}, room - guests_);
  const Rate for_paused = std::max(Rate{}, node.paused - for_failure);
  budget_.keep_for_failure(for_failure + for_paused,
                           std::clamp(node.paused - budget_.most_kept(), Rate{}, for_paused));
}

void Plant::count_guests(Film& film, Rate streams) {
  const Rate change = streams - std::exchange(film.guests, streams);
  if (change == Rate{}) return;
  guests_ = std::max(Rate{}, guests_ + change);
  keep_room();
}

Rate Plant::free_for_controls() const {
  return std::min(
      {budget_.free_for(Priority::kControl), hub().ration(occupancy()), budget_.unleased()});
}

bool Plant::has_few_starts() const {
  return budget_.starting() <= capacity::least_starts(reservations().viewers());
}

bool Plant::has_time_to_start() const {
  const Rate starting = budget_.starting();
  if (starting > limits_.starts) return false;
  if (has_few_starts()) return true;
  return capacity::work_of(reservations().viewers(), budget_.reserved(), starting) <
         limits_.processors;
}

// While guests land, some film is always owed. Starts may go on if they leave it most of the spare.
bool Plant::is_behind(Time now) const {
  constexpr double kForStarts = 0.1;
  const Rate spare = budget_.streams() - budget_.reserved();
  const bool is_ample =
      !is_short_of_time() && budget_.starting() + kUsualLine <= kForStarts * spare;
  return transport_.is_behind(now) || (transport_.owes_film() && !is_ample);
}

bool Plant::can_shed_excess() const {
  return is_short_of_time() &&
         limits_.impairment > std::max(Rate{}, -budget_.free_for(Priority::kFailover));
}

Rate Plant::free_in_fair_share(Priority priority) const {
  const Rate borrowed = std::max(Rate{}, fair_room() - guests_ - budget_.kept_for_failure());
  return budget_.free_for(priority) - borrowed;
}

void Plant::book(Film& film, const Timetable& timetable, Time now) {
  auto stream = film.streams.begin();
  const auto vacate = [&] {
    stream->riders = 0;
    stream->lease = {};
    ++stream;
  };
  for (const Slot& slot : timetable.slots()) {
    const std::pair key{slot.phase, slot.only};
    while (stream != film.streams.end() && std::pair{stream->phase, stream->only} > key) vacate();
    if (stream == film.streams.end() || std::pair{stream->phase, stream->only} != key) {
      stream = film.streams.insert(stream, {slot.phase, slot.only});
    }
    stream->riders = slot.riders;
    stream->lease.book(budget_, film.timeline, film.rate, slot.phase, slot.blocks, now);
    ++stream;
  }
  while (stream != film.streams.end()) vacate();
}

void Plant::book(const Viewer& viewer, const Route& route, const Timetable& timetable, Time now) {
  Film& film = *viewer.film;
  for (const Ride& ride : route) {
    const Slot* slot = timetable.find(viewer, ride.phase);
    auto stream = film.streams.begin() + std::ptrdiff_t(film.stream_index(ride.phase, viewer));
    if (slot == nullptr) {
      stream->riders = 0;
      stream->lease = {};
      continue;
    }
    if (stream == film.streams.end() || stream->phase != slot->phase ||
        stream->only != slot->only) {
      stream = film.streams.insert(stream, {slot->phase, slot->only});
    }
    stream->riders = slot->riders;
    stream->lease.book(budget_, film.timeline, film.rate, slot->phase, slot->blocks, now);
  }
}

StreamId Plant::open_stream(const Film& film, Phase phase, Time now) {
  last_id_ = StreamId{std::max(1U, raw(last_id_) + 1)};
  transport_.open(now, last_id_, film.id, Track::kPlay, phase);
  return last_id_;
}

void Plant::board(Viewer& viewer, Route route, Time now) {
  Film& film = *viewer.film;
  const RiderId rider = rider_of(viewer.id);
  for (Ride& ride : route) {
    VirtualStream& stream = film.streams[film.stream_index(ride.phase, viewer)];
    if (stream.id == StreamId{}) stream.id = open_stream(film, stream.phase, now);
    ride.stream = stream.id;
    const auto* const old = std::ranges::find(viewer.route, ride.stream, &Ride::stream);
    if (old == viewer.route.end() || old->blocks != ride.blocks) {
      transport_.ride(now, ride.stream, rider, ride.blocks);
    }
  }
  for (const Ride& old : viewer.route) {
    if (std::ranges::count(route, old.stream, &Ride::stream) == 0) {
      transport_.ride(now, old.stream, rider, {});
    }
  }
  viewer.route = std::move(route);
  viewer.overflowed = viewer.missed = {};
}

bool Plant::is_catching_up(Film& film) {
  std::vector<ViewerId>& viewers = film.catching_up;
  while (!viewers.empty() && transport_.backlog(rider_of(viewers.back())) == ByteCount{}) {
    viewers.pop_back();
  }
  return !viewers.empty();
}

void Plant::sweep(Film& film, Time now) {
  std::erase_if(film.streams, [&](const VirtualStream& stream) {
    if (stream.riders == 0 && stream.id != StreamId{}) transport_.close(now, stream.id);
    return stream.riders == 0;
  });
}

void Plant::alight(Viewer& viewer, Time now) {
  Film& film = *viewer.film;
  viewer.settle(now);
  for (const Ride& ride : viewer.route) {
    VirtualStream& stream = film.streams[film.stream_index(ride.phase, viewer)];
    if (--stream.riders == 0) stream.lease = {};
  }
  board(viewer, {}, now);
  sweep(film, now);
}

}  // namespace kvod::sharing
