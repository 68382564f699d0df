#include "service/access/strain.h"

#include <algorithm>

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

// One hiccup, however long, does not make a node late; three in a row do.
constexpr Duration kLongestLag = 60ms;
constexpr int kSmoothing = 8;

// With fewer sessions, it is not they that hold the node up.
constexpr std::size_t kCrowd = 100;
// The least ration, for each session: about a fifth more work than normal play.
constexpr double kLeastShare = 0.05;
constexpr double kGrowth = 1.05;  // at each beat, so 2.7 times in a second
constexpr Duration kBurst = 100ms;

}  // namespace

void Strain::note_lag(Duration lag, std::size_t sessions) {
  lag_ += (std::min(lag, kLongestLag) - lag_) / kSmoothing;
  starts_per_s_ *= kGrowth;
  if (starts_per_s_ >= std::min(crowd_, kMostStarts)) starts_per_s_ = kMostStarts;
  if (late() && sessions >= kCrowd) {
    crowd_ = static_cast<double>(sessions);
    starts_per_s_ = kLeastShare * crowd_;
  }
}

void Strain::note_backlog() { lag_ += (kLongestLag - lag_) / 4; }

void Strain::started(Time now) {
  next_start_ = std::max(next_start_, now - kBurst) + to_duration(1 / starts_per_s_);
}

}  // namespace kvod::access
