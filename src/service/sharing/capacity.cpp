#include "service/sharing/capacity.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace kvod::sharing {
namespace {

constexpr Seconds kAsksAgainWithin = 0.3;

// A large budget's pool absorbs a scattering, so no more than this is kept for one.
constexpr double kMostScatteredOnPlant = 40;
constexpr double kMostScatteredOnServers = 30;

double once_scattered(double viewers, double reserved, double most) {
  return std::clamp(viewers, reserved, reserved + most);
}

}  // namespace

Capacity::Capacity(double streams, int peers, double pool_share) {
  const double reservable = std::max(1.0, std::floor(streams * 0.985 - std::sqrt(streams) / 2));
  const double unharmed =
      std::max(1.0, peers > 1 ? std::floor(reservable * (peers - 1) / peers) : reservable);
  // Demand for controls is Poisson, so a small node needs a larger share for the same odds.
  const double pool = std::ceil(std::max(unharmed * pool_share, std::sqrt(unharmed) / 2));
  whole_ = static_cast<std::size_t>(reservable);
  share_of_a_peer_ = static_cast<std::size_t>(reservable - unharmed);
  pool_ = static_cast<std::size_t>(std::min(pool, unharmed - 1));
  turned_away_at_.fill(-kForever);
}

std::size_t Capacity::below(std::size_t for_failure, std::size_t pools) const {
  return whole_ - std::min(whole_, for_failure + pools * pool_);
}

void Capacity::turn_away(Seconds now, Priority priority) {
  if (priority < Priority::kControl) turned_away_at_[raw(priority)] = now;
}

bool Capacity::outranked(Seconds now, Priority priority) const {
  const auto above = turned_away_at_ | std::views::take(raw(priority));
  return std::ranges::any_of(above, [now](Seconds at) { return now < at + kAsksAgainWithin; });
}

bool ServerCapacity::has_room(Seconds now, std::size_t wanted, Priority priority) const {
  if (outranked(now, priority)) return false;
  if (priority <= Priority::kReboot) return wanted <= whole();
  return wanted <= (priority <= Priority::kControl ? below(for_failure(), 0) : for_newcomers());
}

void ServerCapacity::note_title(std::size_t streams, std::size_t copies) {
  if (copies > 1) share_of_a_title_ = std::max(share_of_a_title_, streams / (copies - 1));
}

std::size_t ServerCapacity::for_failure() const {
  return std::max(share_of_a_peer(), share_of_a_title_);
}

bool PlantCapacity::has_room(Seconds now, std::size_t wanted, Priority priority) const {
  if (outranked(now, priority)) return false;
  if (priority <= Priority::kControl) return wanted <= whole();
  // Regrouping can wait, so it must not be what turns a newcomer away.
  if (priority == Priority::kRegroup) return wanted <= below(for_failure(), 2);
  // A node with no peer adopts nobody, and its own viewers keep what they have while they wait.
  const double most = nodes_ > 1 ? kMostScatteredOnPlant : 0;
  return once_scattered(viewers_, wanted, most) <= below(for_failure(), 1);
}

bool PlantCapacity::servers_have_room(const ServersLoad& load) const {
  constexpr double kLargestShare = 0.65;  // so that a crowd on a few streams is still let in
  constexpr double kCatchingUp = 0.8;     // the rest rebuilds leads after a failure
  const double left = load.capacity * (load.servers > 1 ? (load.servers - 1) / load.servers : 1);
  const double limit = std::max(kCatchingUp * left, left - kMostScatteredOnServers);
  const double most = std::min(kMostScatteredOnServers, kLargestShare * limit);
  return left == 0 || once_scattered((viewers_ - guests_) * nodes_, load.reserved, most) <= limit;
}

std::size_t PlantCapacity::for_failure() const {
  return share_of_a_peer() - std::min(guests_, share_of_a_peer());
}

void PlantCapacity::count(bool guest, int change) {
  viewers_ += change;
  if (guest) guests_ += change;
}

}  // namespace kvod::sharing
