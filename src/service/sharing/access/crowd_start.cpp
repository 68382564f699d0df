#include "service/sharing/access/crowd_start.h"

#include "service/sharing/access/regrouper.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToJoin = 200ms;
// A new stream waits this long for the rest of the crowd, and a stopped picture twice as long for
// one that has been opened already.
constexpr Seconds kGathers = 0.3;
// A block takes its own length to come, and this is left for its repair.
constexpr Seconds kTimeToRepair = 0.3;

}  // namespace

bool is_one_of_a_crowd(const Viewer& viewer, Time now) {
  constexpr std::int64_t kSecondsApart = 2;
  const Film& film = *viewer.film;
  if (!viewer.box.hears_groups || std::ssize(film.viewers) <= kCrowd) return false;
  const auto own = static_cast<std::int64_t>(std::floor(start_of(viewer, now).first.offset()));
  int near = 0;
  for (std::int64_t second = own - kSecondsApart; second <= own + kSecondsApart; ++second) {
    if (const auto found = film.clusters.find(second); found != film.clusters.end()) {
      near += found->second;
    }
  }
  return near > kCrowd;
}

std::optional<CrowdStart> find_crowd_start(const Viewer& viewer, Phase picture, BlockIndex first,
                                           Time now) {
  const Film& film = *viewer.film;
  const Seconds lead = film.timeline.block_length() + kTimeToRepair;
  const Phase most = Phase::passing(film.timeline.start_of(first), now + kTimeToJoin);
  const bool is_stopped = film.block_at(picture.position_at(now)) >= first;
  const Phase least = is_stopped ? most - 2 * kGathers : picture + lead;
  if (most < least || most >= picture + (kLead - kLeadSlack)) return std::nullopt;

  Phase stream = std::max(least, most - kGathers);
  for (std::size_t at = film.stream_index(most, viewer);
       at < film.streams.size() && film.streams[at].phase >= least; ++at) {
    if (film.streams[at].only != ViewerId{}) continue;
    stream = film.streams[at].phase;
    break;
  }
  return CrowdStart{stream, is_stopped ? stream - lead : picture};
}

Time share_backlog(const Film& film, const CrowdStart& start, Route& route, Time now) {
  BlockSet backlog;
  for (Ride& ride : route) {
    const BlockRange coming = film.coming(ride.phase, now + kTimeToJoin);
    backlog.insert(ride.blocks - coming);
    ride.blocks = ride.blocks & coming;
  }
  const auto is_empty = [](const Ride& ride) { return ride.blocks.empty(); };
  route.erase(std::remove_if(route.begin(), route.end(), is_empty), route.end());
  if (backlog.empty()) return now;
  route.push_back({start.stream, backlog});
  return due_at(film.timeline, start.stream, backlog.hull().until);
}

}  // namespace kvod::sharing
