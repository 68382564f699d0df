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
// On a shared core the strain hardly rises until the core is full. So unless it is low, the viewers
// of a node in a hub grow by no more than this share a second.
constexpr double kRoomy = 0.35;
constexpr double kMostOpening = 0.02;
// So much strain may be no more than the cost of waking up, and says nothing of the load.
constexpr double kIdle = 0.2;
constexpr double kMostStrain = 0.85;
// With fewer viewers, it is not they that keep it at work.
constexpr std::size_t kFewest = 32;
// For each viewer. Whatever the strain, a node that is on time may reserve a little more
// than it has lately, so that nobody waits for good because the machine is busy with other work.
constexpr Rate kCreep = from_streams(0.05);
// Starts have this much, or boxes that had starved would take turns until they starved again.
constexpr Rate kForStarts = from_streams(0.15);
// In a hub, boxes that starve flee, and each flight is a start at a peer that is no better off.
constexpr Rate kForStartsWhenLate = from_streams(0.03);
// Newcomers leave this share of the work for a storm of controls, beside the room for a peer's.
constexpr double kRoomForControls = 0.1;
// And this much more in a hub, for guests cost more as they land than once they play.
constexpr double kLanding = 0.2;
// A limit on its viewers is tested by so large a share of them, and lapses at so many times theirs.
constexpr double kNear = 0.8;
constexpr double kFar = 4;
constexpr Duration kTimeToHearOfViewers = std::chrono::seconds(10);

template <typename Value>
void blend(Value& mean, Value value, Seconds elapsed, Seconds over) {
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
  const Rate leased = load.reserved + load.starting;
  const auto viewers = static_cast<double>(load.viewers);
  // Threads that wait for each other, or are stopped, neither run nor wait for a processor.
  blend(strain_, load.late && strain > kIdle / 2 ? 1 : std::min(strain, 1.0), elapsed, kBriefly);
  blend(leased_, leased, elapsed, kBriefly);
  // A viewer who shares a stream costs time too.
  blend(work_, std::max(leased, viewers * kOneStream), elapsed, kBriefly);
  blend(reserved_, load.reserved, elapsed, load.reserved > reserved_ ? kLately : kRemembered);
  // Whoever is let in during a lull stays, so admission goes by the strain's recent peaks.
  blend(peak_, strain_, elapsed, strain_ > peak_ ? kBriefly : kLately);
  review_crowd(now, elapsed, load);
  spent_ = load.viewers >= kFewest && strain_ > kMostStrain;
  const Rate proved =
      load.viewers < kFewest ? Rate::unlimited() : leased_ + growth_at(strain_) * work_;
  const bool late_in_a_hub = load.late && load.peers > 0;
  const Rate may_creep_to = late_in_a_hub ? Rate{} : reserved_ + kCreep * viewers;
  const Rate for_starts = late_in_a_hub ? kForStartsWhenLate : kForStarts;
  allowance_ = {.reserved = std::max(proved, may_creep_to),
                .with_starts = std::max(proved, load.reserved + for_starts * viewers)};
}

void ProcessorLimit::review_crowd(Time now, Seconds elapsed, const Load& load) {
  away_ = load.away / kOneStream;
  const auto viewers = static_cast<double>(load.viewers);
  const double for_a_peer = load.peers == 0 ? 0 : kLanding + 1 / static_cast<double>(load.peers);
  const double surplus =
      load.viewers < kFewest ? kNone : growth_at(peak_) - for_a_peer - kRoomForControls;
  // A node that is idle because its viewers have yet to come back has proved nothing.
  const bool awaits_viewers =
      viewers < kNear * most_viewers_ && (away_ >= 1 || now < recalled_until_);
  if (surplus < 0) {
    most_viewers_ = std::min(most_viewers_, viewers);
  } else if (!awaits_viewers && elapsed > 0) {
    // Those whom it has turned away are waiting to rush in, so it opens slowly.
    const double rate = surplus / kOpensOver;
    const bool wary = load.peers > 0 && peak_ > kRoomy;
    most_viewers_ = std::max(most_viewers_, viewers);  // it has room beside those that it carries
    most_viewers_ *= std::exp((wary ? std::min(rate, kMostOpening) : rate) * elapsed);
    if (most_viewers_ > kFar * std::max(viewers, 1.0)) most_viewers_ = kNone;
  }
}

void ProcessorLimit::recall(Time now, double viewers) {
  most_viewers_ = std::max<double>(viewers, kFewest);
  recalled_until_ = now + kTimeToHearOfViewers;
}

std::optional<double> ProcessorLimit::most_viewers() const {
  return most_viewers_ < kNone ? std::optional(most_viewers_) : std::nullopt;
}

}  // namespace kvod::access
