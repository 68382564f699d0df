#include "protocol/transport/measure/cpu_meter.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// One hiccup, however long, does not make a node late; three in a row do.
constexpr Duration kLate = 15ms;
constexpr Duration kLongestLag = 60ms;
constexpr int kSmoothing = 8;

// For each of the crowd. With a quarter of this, boxes that had starved took turns for so
// long that they starved again.
constexpr Rate kKeptFree = from_streams(0.2);

// After a second of this, it sheds a fifth of its load in each further second, for three at most.
constexpr Duration kSwamped = 50ms;
constexpr int kShedFrom = 20;
constexpr int kShedUntil = 80;
constexpr double kShed = 0.99;

// Once it is on time, the limit is gone in under three seconds.
constexpr double kGrowth = 1.02;
constexpr double kRecovered = 3;

// Streams that are shared go last. They serve many, and cost less than their viewers' asks would.
constexpr double kNeverShed = 0.125;
// So it has shed all that it may before a box has been ten seconds in a gap, and has given up.
constexpr Seconds kHalvedIn = 1.5;
// A stream that comes back needs two seconds of film at once. So a beat takes back no more than the
// unused time can start, and all of them take about six seconds.
constexpr double kTakenBack = 0.02;
constexpr double kWithItsSpare = 1.1;

}  // namespace

void CpuMeter::note_lag(Duration lag) {
  lag_ += (std::min(lag, kLongestLag) - lag_) / kSmoothing;
  swamped_for_ = lag_ > kSwamped ? swamped_for_ + 1 : 0;
  if (is_late() || shed_from_ > Rate{}) return;
  capacity_ *= kGrowth;
  if (capacity_ > kRecovered * lowered_to_) capacity_ = Rate::unlimited();
}

void CpuMeter::note_backlog() { lag_ += (kLongestLag - lag_) / 4; }

void CpuMeter::lower(const Load& load) {
  if (load.crowd < kCrowd && !load.strains_it) return;
  const Rate kept = shed_from_ > Rate{} ? Rate{} : kKeptFree * static_cast<double>(load.crowd);
  const Rate surplus = load.free - kept;
  capacity_ = load.streams - (load.may_grow ? surplus : std::max(Rate{}, surplus));
  if (load.peers_have_time && swamped_for_ > kShedFrom && swamped_for_ <= kShedUntil) {
    capacity_ *= kShed;
  }
  lowered_to_ = capacity_ = std::max(capacity_, kOneStream);
}

void CpuMeter::shed(Rate leased, Duration elapsed) {
  const Rate kept = leased * std::exp2(-to_seconds(elapsed) / kHalvedIn);
  shed_from_ = std::max({shed_from_, leased, kOneStream});
  capacity_ = std::min(capacity_, std::max({kept, kNeverShed * shed_from_, kOneStream}));
}

void CpuMeter::take_back() {
  if (shed_from_ == Rate{}) return;
  capacity_ += kTakenBack * (kWithItsSpare * shed_from_ - capacity_);
  if (capacity_ > shed_from_) lowered_to_ = std::exchange(shed_from_, {});
}

bool CpuMeter::is_late() const { return lag_ > kLate; }

Troubles CpuMeter::troubles() const {
  if (!is_limited()) return {};
  return {{"cpu_short",
           fmt::format("it is short of processor time, so it takes no more than {:.0f} streams",
                       to_streams(capacity_)),
           is_late() ? Trouble::Grade::kFault : Trouble::Grade::kNotice}};
}

}  // namespace kvod::transport
