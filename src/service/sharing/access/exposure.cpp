#include "service/sharing/access/exposure.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

// From when some box is next heard, since until then none may be able to come back.
constexpr Duration kTimeToComeBack = 3500ms;
// A box that has lost its power is never refused, so it would come back into the room for a
// failure. This covers a short cut and the box's start.
constexpr Duration kTimeToReboot = 3min;
// A crowd may scatter, and its controls would then wait for whoever had taken streams meanwhile.
constexpr Rate kMostForScattering = from_streams(40);

// Returns how many others there are under that key.
template <typename Counts>
int others_at(Counts& counts, const typename Counts::key_type& key, int change) {
  const int count = counts[key] += change;
  if (count == 0) counts.erase(key);
  return count - std::max(change, 0);
}

}  // namespace

// A crowd lands on each peer as one stream, and each viewer with the largest lease for repair.
void Exposure::count(const Viewer& viewer, int change) {
  const AccessId id = viewer.box.home.value_or(limits_.id);
  const Rate rate = change * viewer.film->rate;
  const double repair =
      limits_.peers.empty() ? viewer.box.repair_share : capacity::kMostRepairShare;
  unleased_repair_ += rate * std::max(0.0, capacity::kMeanRepairAtWorst - repair);
  double streams = repair + (viewer.mode == Mode::kScan ? 1 : 0);
  if (viewer.plays()) {
    const auto second = static_cast<std::int64_t>(std::floor(viewer.picture.offset()));
    others_at(viewer.film->clusters, second, change);
    const int others = others_at(viewer.film->clusters_by_home, {id, second}, change);
    const bool in_crowd = others > 0 && others >= std::ssize(limits_.peers);
    if (in_crowd) in_crowds_ += rate;
    streams += (in_crowd ? 0 : 1) + (viewer.box.hears_groups ? 0 : 1);
  }
  if (viewer.mode == Mode::kPause) {
    others_at(viewer.film->pauses, place_of(viewer.position(viewer.since)), change);
    paused_ += rate * viewer.cost.plant;
    if (viewer.cost.in_crowd) in_crowds_ += rate;
  }
  viewers_ += change;
  Home& home = homes_[id];
  home = {home.viewers + change, home.streams + rate * streams};
  if (home.viewers == 0) homes_.erase(id);
}

void Exposure::expect_back(const Viewer& viewer, Time now) {
  if (!viewer.admitted) return;
  const Home& home = homes_.at(viewer.box.home.value_or(limits_.id));
  const bool keeps_room = !limits_.peers.empty() && !viewer.box.home;
  absences_.push_back({keeps_room ? now + kTimeToReboot : now, home.streams / home.viewers});
  std::ranges::inplace_merge(absences_, absences_.end() - 1, {}, &Absence::until);
  absent_ += home.streams / home.viewers;
  if (now >= back_by_) back_by_ = kNever;
}

void Exposure::arrive(const Viewer& viewer, Time now) {
  back_by_ = std::min(back_by_, now + kTimeToComeBack);
  if (viewer.standing != Standing::kNewcomer && !viewer.box.home) end_an_absence();
}

void Exposure::advance(Time now) {
  while (now >= back_by_ && !absences_.empty() && now >= absences_.front().until) end_an_absence();
}

void Exposure::end_an_absence() {
  if (absences_.empty()) return;
  absent_ -= absences_.front().streams;
  absences_.pop_front();
  if (absences_.empty()) absent_ = {};
}

void Exposure::describe(Occupancy& node) const {
  for (const auto& [id, home] : homes_) {
    const bool is_peer = id != limits_.id && std::ranges::count(limits_.peers, id) > 0;
    (is_peer ? node.guests[id] : node.exposure) += std::max(Rate{}, home.streams);
    (is_peer ? node.guests_work : node.sessions) += home.viewers * capacity::kSessionWork;
  }
  node.scattering = std::min(kMostForScattering, in_crowds_);
  node.repair = std::max(Rate{}, unleased_repair_);
  node.absent = std::max(Rate{}, absent_);
  node.paused = std::max(Rate{}, paused_);
}

}  // namespace kvod::sharing
