#include "service/access/processor_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kvod::access {
namespace {

// Thousands of refused boxes may be trying again, and a slower meter would let them all in.
constexpr Seconds kBriefly = 0.4;
constexpr Seconds kLately = 5;
constexpr Seconds kRemembered = 30;
constexpr Seconds kOpensOver = 8;
// So much strain may be no more than the cost of waking up, and says nothing of the load.
constexpr double kIdle = 0.2;
constexpr double kMostStrain = 0.85;
// With fewer viewers, it is not they that keep it at work.
constexpr std::size_t kFewest = 32;
// In streams for each viewer. Whatever the strain, a node may reserve a little more than it has
// lately, so that nobody waits for good because the machine is busy with other work.
constexpr double kCreep = 0.05;
// Starts have this much, or boxes that had starved would take turns until they starved again.
// A node that runs late halves it.
constexpr double kForStarts = 0.4;
// Newcomers leave this share of the work for a storm of controls, beside the room for a peer's.
constexpr double kRoomForControls = 0.1;

void blend(double& mean, double value, Seconds elapsed, Seconds over) {
  mean += (value - mean) * -std::expm1(-elapsed / over);
}

// By what share the work may grow, if strain grows with it. Under nothing if it is too much
// already.
double growth_at(double strain) {
  return strain > kIdle ? (kMostStrain - kIdle) / (strain - kIdle) - 1 : ProcessorLimit::kNone;
}

}  // namespace

void ProcessorLimit::note(Time now, double strain, const Load& load) {
  const Seconds elapsed = to_seconds(now - std::exchange(noted_at_, now));
  const double leased = load.reserved + load.starting;
  const auto viewers = static_cast<double>(load.viewers);
  // Threads that wait for each other, or are stopped, neither run nor wait for a processor.
  blend(strain_, load.late && strain > kIdle / 2 ? 1 : std::min(strain, 1.0), elapsed, kBriefly);
  blend(leased_, leased, elapsed, kBriefly);
  // A viewer who shares a stream costs time too.
  blend(work_, std::max(leased, viewers), elapsed, kBriefly);
  blend(reserved_, load.reserved, elapsed, load.reserved > reserved_ ? kLately : kRemembered);
  // Whoever is let in during a lull stays, so admission goes by the strain's recent peaks.
  blend(peak_, strain_, elapsed, strain_ > peak_ ? kBriefly : kLately);
  if (load.viewers < kFewest) {
    allowance_ = {};
    most_viewers_ = kNone;
    spent_ = false;
    return;
  }
  const double proved = leased_ + growth_at(strain_) * work_;
  allowance_.reserved = std::max(proved, reserved_ + kCreep * viewers);
  allowance_.with_starts = std::max(proved, load.reserved + kForStarts * viewers);
  const double for_a_peer = load.peers == 0 ? 0 : 1 / static_cast<double>(load.peers);
  const double surplus = growth_at(peak_) - for_a_peer - kRoomForControls;
  // Once it has been full, those whom it turned away are waiting to rush in, so it opens slowly.
  most_viewers_ = surplus < 0 ? std::min(most_viewers_, viewers)
                              : most_viewers_ * std::exp(surplus * elapsed / kOpensOver);
  spent_ = strain_ > kMostStrain;
}

}  // namespace kvod::access
