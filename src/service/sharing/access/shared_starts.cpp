#include "service/sharing/access/shared_starts.h"

#include "service/sharing/start.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

// A shared start takes about 3 s. It is used once unicast starts would take half as long in turn,
// which leaves it room beside those that have begun.
constexpr Duration kLongLine = 1500ms;
// Shared starts serve a longer line, which must therefore not be remembered for as long.
constexpr Duration kLongestLine = 5s;
// A shared start takes about as much of a link as two unicast ones, and is slower.
constexpr std::size_t kFewestCallers = 3;
// Pictures that begin a little late still lie in one second of phase, and so reserve as a crowd.
constexpr Seconds kInSecond = 0.9;

// Only a picture that begins at a fixed frame can wait for that frame to come by.
bool can_wait_for_one(const Viewer& viewer) {
  const Request& request = *viewer.request;
  return viewer.box.service_group != nullptr && viewer.box.hears_groups && !viewer.shared_lead &&
         request.priority != Priority::kNewcomer && !request.plays_on && viewer.mode != Mode::kScan;
}

// Until the grant, a box keeps the film of its old picture before any other.
bool fits_box(const Viewer& viewer, const SharedLead& lead, Time now) {
  const Film& film = *viewer.film;
  const BlockRange ahead{film.block_at(viewer.position(now)), film.timeline.blocks()};
  BlockIndex blocks = viewer.admitted ? (BlockSet(ahead) - viewer.lacking).size() : 0;
  for (const Ride& ride : lead.rides) blocks += ride.blocks.size();
  return std::ssize(viewer.route) + std::ssize(lead.rides) <= viewer.most_rides() &&
         (blocks + 1) * film.timeline.block_length() <= viewer.box.buffer / film.rate;
}

// From the next shared start that will pass its first block once the box can have joined. A box
// that also rides the one before takes only what that has passed from the next, and is ready
// sooner.
SharedLead next_lead(const Viewer& viewer, BlockSet lacking, bool rides_two, Time now) {
  const Film& film = *viewer.film;
  const Timeline& timeline = film.timeline;
  const Phase latest = Phase::passing(timeline.start_of(lacking.hull().from), now + kJoinMargin);
  const Seconds second = std::floor(latest.offset() - kInSecond);
  const Phase next(second + kInSecond);
  const Phase last = rides_two ? Phase(second + 1 + kInSecond) : next;

  SharedLead lead{.frame = viewer.request->command.frame};
  const BlockRange on_last = film.coming(last, now + kJoinMargin);
  lead.sent_at = std::max({now, last.reaches(timeline.time_of(lead.frame) + kLead),
                           due_at(timeline, next, on_last.from - 1)});
  // The stream that the viewer then rides may be a little further on.
  lacking = lacking & BlockRange{0, due_until(timeline, last + kLevel, lead.sent_at)};
  for (const Ride& ride : {Ride{next, rides_two ? lacking - on_last : lacking},
                           Ride{last, rides_two ? lacking & on_last : BlockSet{}}}) {
    if (!ride.blocks.empty()) lead.rides.push_back(ride);
  }
  return lead;
}

Time end_of(const Viewer& viewer, const Ride& ride) {
  return due_at(viewer.film->timeline, ride.phase, ride.blocks.hull().until);
}

}  // namespace

SharedStarts::Start& SharedStarts::start_of(const Viewer& viewer, const Ride& ride) {
  const Film& film = *viewer.film;
  const Time needed_at = due_at(film.timeline, ride.phase, ride.blocks.hull().from);
  review_at_ = std::min(review_at_, needed_at);
  return starts_
      .try_emplace({film.id, viewer.box.service_group->id(), ride.phase}, Start{.until = needed_at})
      .first->second;
}

bool SharedStarts::is_crowded(Viewer& viewer, Time now) {
  Time& served_by = served_by_[viewer.box.service_group->id()];
  if (!std::exchange(viewer.request->is_in_line, true)) {
    const Film& film = *viewer.film;
    const ByteCount lead = bytes_in(kLead + film.timeline.block_length(), film.rate);
    const Duration turn = to_duration(lead / plant_.service_groups().for_starts(viewer));
    served_by = std::min(std::max(served_by, now) + turn, now + kLongestLine);
  }
  return served_by > now + kLongLine;
}

std::optional<SharedLead> SharedStarts::offer(Viewer& viewer, const BlockSet& lacking, Time now) {
  if (!can_wait_for_one(viewer) || !is_crowded(viewer, now)) return std::nullopt;
  // Its line needs room for the stream that it will then ride. After a failure, the grant also
  // keeps room there for what the box's last node may still send.
  const int groups = plant_.transport().free_groups(now, rider_of(viewer.id)) - 1;
  if (groups < 1) return std::nullopt;
  const bool rides_two = groups >= 2 && viewer.request->priority == Priority::kControl;
  SharedLead lead = next_lead(viewer, lacking, rides_two, now);
  if (lead.rides.empty() || !fits_box(viewer, lead, now)) return std::nullopt;
  Rate more;
  bool are_wanted = true;
  bool prolongs = false;
  for (const Ride& ride : lead.rides) {
    Start& start = start_of(viewer, ride);
    prolongs = prolongs || end_of(viewer, ride) > start.until;
    if (start.stream != StreamId{}) continue;
    auto& callers = start.callers;
    if (callers.size() < kFewestCallers && std::ranges::count(callers, viewer.id) == 0) {
      callers.push_back(viewer.id);
    }
    are_wanted = are_wanted && callers.size() == kFewestCallers;
    more += viewer.film->rate;
  }
  // The spare may have shrunk since they were opened, and a control can wait for it.
  const bool can_wait = viewer.request->priority == Priority::kControl;
  if (more == Rate{} && !(prolongs && can_wait)) return lead;
  const bool fits = plant_.budget().can_start(Backlog::as_shown(more)) &&
                    plant_.service_groups().fits_shared_start(viewer, more, now);
  return are_wanted && fits ? std::optional(std::move(lead)) : std::nullopt;
}

void SharedStarts::board(Viewer& viewer, SharedLead lead, Time now) {
  const Film& film = *viewer.film;
  for (Ride& ride : lead.rides) {
    Start& start = start_of(viewer, ride);
    if (start.stream == StreamId{}) {
      start.stream = plant_.open_stream(film, ride.phase, now);
      start.lease = plant_.budget().hold_start(Backlog::as_shown(film.rate));
    }
    start.until = std::max(start.until, end_of(viewer, ride));
    ride.stream = start.stream;
    plant_.service_groups().add_shared_start(viewer, ride.stream, {film.rate, start.until}, now);
    plant_.transport().ride(now, ride.stream, rider_of(viewer.id), ride.blocks);
  }
  viewer.shared_lead = std::make_unique<SharedLead>(std::move(lead));
}

void SharedStarts::alight(Viewer& viewer, Time now) {
  if (!viewer.shared_lead) return;
  for (const Ride& ride : viewer.shared_lead->rides) {
    if (ride.blocks.intersects(viewer.film->coming(ride.phase, now))) {
      plant_.transport().ride(now, ride.stream, rider_of(viewer.id), {});
    }
  }
  viewer.shared_lead.reset();
}

void SharedStarts::advance(Time now) {
  if (now < review_at_) return;
  review_at_ = kNever;
  absl::erase_if(starts_, [&](const auto& each) {
    const Start& start = each.second;
    if (now < start.until) {
      review_at_ = std::min(review_at_, start.until);
      return false;
    }
    if (start.stream != StreamId{}) plant_.transport().close(now, start.stream);
    return true;
  });
}

}  // namespace kvod::sharing
