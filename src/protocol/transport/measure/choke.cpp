#include "protocol/transport/measure/choke.h"

#include <algorithm>
#include <utility>

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// A trial that fails costs the viewers some film, which the spare must bring again before the next.
constexpr Duration kPadsFor = 200ms;
constexpr Duration kGentleTrialsEvery = 1s;
constexpr Duration kTrialsOfABusyLinkEvery = 4s;
constexpr Duration kBusyFor = 400ms;  // after a queue
// After one that met no queue, the link has most likely healed.
constexpr Duration kBoldTrialsEvery = 500ms;
constexpr double kBoldStep = 2;
constexpr Duration kTrialIsReadFor = 400ms;
constexpr double kNarrowerBy = 0.85;
constexpr int kQueuedToFail = 2;  // one may be a train's
// Servers that are full send no padding, and a finding that no trial can check must not stand.
constexpr Duration kUncheckedLapse = 15s;

}  // namespace

// Until the feeds that were shed have stopped, what arrives says nothing of the link.
void Choke::narrow_to(Time now, Rate streams) {
  if (now >= tries_from_ && streams < kNarrowerBy * streams_) *this = Choke(now, streams, needed_);
}

ByteCount Choke::advance(Time now, Duration date, Reading reading, Rate feeds) {
  const Duration before = std::exchange(date_, date);
  if (reading.queues) queued_at_ = now;
  if (trial_) {
    trial_->best = std::max(trial_->best, reading.arriving);
    trial_->queued += reading.queues ? 1 : 0;
    if (trial_->queued == kQueuedToFail || now >= trial_->ends_at) {
      conclude(now, *std::exchange(trial_, std::nullopt));
    }
    return {};
  }
  const Duration every = step_ != kGentleStep          ? kBoldTrialsEvery
                         : now < queued_at_ + kBusyFor ? kTrialsOfABusyLinkEvery
                                                       : kGentleTrialsEvery;
  if (now < tries_from_ || date / every == before / every) return {};
  trial_ = {now + kTrialIsReadFor};
  return bytes_in(to_seconds(kPadsFor), std::max(kOneStream, offered() - feeds));
}

void Choke::conclude(Time now, const Trial& trial) {
  if (trial.queued == kQueuedToFail) {
    confirmed_at_ = now;
    step_ = kGentleStep;
    return;
  }
  streams_ = std::clamp(trial.best, streams_, step_ * streams_);
  step_ = kBoldStep;
}

bool Choke::is_over(Time now) const {
  return streams_ >= needed_ || now >= confirmed_at_ + kUncheckedLapse;
}

}  // namespace kvod::transport
