#include "protocol/transport/measure/link_meter.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUsualOver = 10s;

// A late echo scores one and any other minus two, so an alarm needs over two thirds to be late.
constexpr Duration kLate = 3ms;
constexpr int kAlarmPerWitness = 3;
constexpr int kLeastAlarm = 6;
constexpr int kMostAlarm = 24;
constexpr int kAlertScore = 3;

constexpr double kWorstUsualLoss = 0.12;
constexpr double kOverrunLoss = 0.15;  // repair makes any lasting overrun as bad as this
constexpr Duration kOwnLag = 4ms;
constexpr Duration kDistrust = 150ms;
constexpr Duration kLapse = 15s;
// Trouble at a smaller share of the budget than this is far more likely a busy machine's.
constexpr double kLeastToBlame = 0.02;
constexpr double kCut = 0.85;
constexpr Duration kLongestSilence = 100ms;
constexpr Duration kCongestionLingers = 1s;

constexpr Duration kHush = 25ms;
constexpr Duration kHushAgain = 400ms;
constexpr Duration kPuzzledAfter = 150ms;  // of loss with no alarm

constexpr Duration kTrial = 250ms;
constexpr Duration kRest = 100ms;
constexpr Duration kLongestStage = 1s;
constexpr Duration kTryAgain = 3s;
constexpr int kStrikes = 3;
// A load is tried ahead once it is within a fifth of what has been proved, unless it is tiny.
constexpr double kNear = 1.25;
constexpr double kAhead = 1.5;
constexpr double kTinyLoad = 6;
// A narrow link is tried for this much more, and then for twice as much more while it passes.
constexpr double kLeastStep = 0.1;
constexpr double kMostStep = 0.8;
constexpr double kMargin = 0.95;

void blend(double& mean, double value, Seconds elapsed, Seconds over) {
  mean += (value - mean) * -std::expm1(-elapsed / over);
}

}  // namespace

void UsualDelay::learn(Time now, Duration round_trip) {
  const Duration elapsed = std::min(now - std::exchange(sampled_at_, now), kUsualOver / 10);
  samples_ = std::min(samples_ + 1, 1000);
  const double weight = std::max(1.0 / samples_, to_seconds(elapsed) / to_seconds(kUsualOver));
  mean_ += std::chrono::duration_cast<Duration>((round_trip - mean_) * weight);
}

std::optional<Duration> UsualDelay::excess(Duration round_trip) const {
  return samples_ >= kFewestSamples ? std::optional(round_trip - mean_) : std::nullopt;
}

void LinkMeter::set_budget(double streams) {
  capacity_ = is_narrow() ? std::min(capacity_, streams) : streams;
  budget_ = streams;
  trial_ = std::min(trial_, streams);
}

// A queue that padding or a load has made must not come to be taken for usual.
void LinkMeter::hear_echo(Time now, Time sent_at, Duration round_trip, UsualDelay& usual) {
  const std::optional<Duration> excess = usual.excess(round_trip);
  if (stage_ == Stage::kWatching && !is_losing()) usual.learn(now, round_trip);
  if (!excess || sent_at < std::max(since_, trusted_from_)) return;
  ++echoes_;
  score_ = std::clamp(score_ + (excess > kLate ? 1 : -2), 0, 2 * alarm_);
  if (excess > kLate) queue_ += (*excess - queue_) / 8;
}

bool LinkMeter::is_alert() const {
  return stage_ != Stage::kWatching || score_ >= kAlertScore || read_at_ < hushed_until_ + kTrial;
}

LinkMeter::Orders LinkMeter::advance(Time now, Duration lag, const Use& use,
                                     std::size_t witnesses) {
  smooth(now, use);
  if (lag > kOwnLag) {
    trusted_from_ = now + kDistrust;
    score_ = 0;
  }
  alarm_ = std::clamp(kAlarmPerWitness * static_cast<int>(witnesses), kLeastAlarm, kMostAlarm);
  if (2 * score_ >= alarm_) congested_until_ = now + kCongestionLingers;
  if (now < congested_until_ && is_losing() && (stage_ != Stage::kWatching || is_overrun())) {
    confirmed_at_ = now;
  }
  let_lapse(now);
  if (stage_ == Stage::kPadding) {
    pad(now);
  } else if (is_alarmed() && is_overrun() && load_ >= kLeastToBlame * budget_ &&
             (is_narrow() || witnesses >= quorum_)) {
    cut(now);
  } else if (stage_ == Stage::kResting) {
    rest(now);
  } else {
    watch(now, witnesses);
  }
  return {.capacity = capacity_,
          .padding = stage_ == Stage::kPadding ? trial_ : 0,
          .silent_until = since_,
          .congested = now < congested_until_};
}

void LinkMeter::smooth(Time now, const Use& use) {
  const Time before = std::exchange(read_at_, now);
  const Use earlier = std::exchange(use_, use);
  if (before >= now) return;
  const Seconds elapsed = to_seconds(now - before);
  const double sent = (use.sent - earlier.sent) / elapsed;
  blend(sending_, sent, elapsed, 0.1);
  blend(load_, sent, elapsed, 0.5);
  blend(asked_, (use.asked - earlier.asked) / elapsed, elapsed, 0.2);
  losing_since_ = is_losing() ? std::min(losing_since_, now) : kNever;
  if (now >= congested_until_ && sending_ > 0) {
    if (!is_losing()) calm_load_ = load_;
    blend(usual_loss_, std::min(asked_ / sending_, kWorstUsualLoss), elapsed,
          to_seconds(kUsualOver));
  }
}

// Receivers that run late together, as on one busy machine, delay echoes but lose nothing.
bool LinkMeter::is_losing() const { return asked_ > (1.5 * usual_loss_ + 0.02) * sending_; }

bool LinkMeter::is_overrun() const { return is_losing() && asked_ > kOverrunLoss * sending_; }

// A finding may have been wrong, and one that no trial can check must not stand for ever.
void LinkMeter::let_lapse(Time now) {
  if (!is_narrow() || now < confirmed_at_ + kLapse) return;
  capacity_ = budget_;
  proved_ = 0;
  enter(now, Stage::kWatching);
}

void LinkMeter::watch(Time now, std::size_t witnesses) {
  if (witnesses == 0) {
    // Enough to admit somebody, who will be a witness.
    capacity_ = std::max(capacity_, std::min(budget_, kTinyLoad));
    return;
  }
  if (std::max(losing_since_, since_) <= now - kPuzzledAfter) hush(now);
  if (now < std::max(try_at_, since_) || score_ >= kAlertScore || is_losing()) return;
  const bool nears =
      witnesses >= quorum_ && load_ > kTinyLoad && proved_ < std::min(budget_, kNear * load_);
  if (!is_narrow() && !nears) return;
  if (now > hushed_until_ + kTryAgain && hush(now)) return;
  trial_ =
      std::min(budget_, is_narrow() ? (1 + step_) * std::max(proved_, capacity_) : kAhead * load_);
  enter(now, Stage::kPadding);
}

bool LinkMeter::hush(Time now) {
  if (!may_hush_ || now < hushed_until_ + kHushAgain) return false;
  enter(hushed_until_ = now + kHush, Stage::kWatching);
  return true;
}

void LinkMeter::pad(Time now) {
  // It goes on until loss confirms the delay. A queue that is too short to delay anything only
  // drops.
  const bool failed =
      is_losing() ? is_alarmed() || is_narrow() : is_alarmed() && now >= since_ + kTrial;
  if (failed) return enter(now, Stage::kResting);
  const bool clear = now >= since_ + kTrial && echoes_ >= alarm_ && 4 * score_ <= alarm_;
  if (clear) {
    proved_ = trial_;
    capacity_ = trial_ < budget_ ? std::max(capacity_, kMargin * trial_) : budget_;
    step_ = std::min(2 * step_, kMostStep);
    strikes_ = 0;
  } else if (now < since_ + kLongestStage) {
    return;
  } else {
    try_at_ = now + kTryAgain;
  }
  enter(now, Stage::kWatching);
}

// The padding is to blame only if the delay comes and goes with it, several times.
void LinkMeter::rest(Time now) {
  const bool gone = now >= since_ + kRest && 2 * echoes_ >= alarm_ && score_ < kAlertScore;
  if (!gone && now < since_ + (is_losing() ? kTrial : kLongestStage)) return;
  strikes_ = gone ? strikes_ + 1 : 0;
  if (gone && !is_narrow() && strikes_ < kStrikes) return enter(now, Stage::kPadding);
  const bool confirmed = now < confirmed_at_ + kLongestStage;
  if (gone && confirmed && !is_narrow() && trial_ >= kLeastToBlame * budget_) {
    capacity_ = std::min(std::max(proved_, kNear * load_), kMargin * trial_);
  }
  strikes_ = 0;
  step_ = confirmed ? kLeastStep : std::clamp(2 * step_, kLeastStep, kMostStep);
  try_at_ = now + kTryAgain;
  enter(now, Stage::kWatching);
}

// By now repair has swollen what is sent, but what is asked for has not been carried.
void LinkMeter::cut(Time now) {
  const double carried = std::min({capacity_, sending_, std::max(calm_load_, sending_ - asked_)});
  proved_ = capacity_ = std::min(budget_, std::max(1.0, kCut * carried));
  step_ = kLeastStep;
  strikes_ = 0;
  try_at_ = now + kTryAgain;
  enter(now + std::min(queue_, kLongestSilence), Stage::kWatching);
}

void LinkMeter::enter(Time now, Stage stage) {
  stage_ = stage;
  since_ = now;
  score_ = echoes_ = 0;
}

Troubles LinkMeter::troubles() const {
  if (!is_narrow()) return {};
  return {
      {"link_narrow",
       fmt::format("its link carries only about {:.0f} of its {:.0f} streams, so it takes no more",
                   capacity_, budget_)}};
}

}  // namespace kvod::transport
