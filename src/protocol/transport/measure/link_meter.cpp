#include "protocol/transport/measure/link_meter.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr Duration kUsualOver = 10s;
constexpr Duration kLongestQueue = 2s;

// A late echo scores one and any other minus two, so an alarm needs over two thirds to be late.
constexpr Duration kLate = 3ms;
constexpr int kAlarmPerWitness = 3;
constexpr int kLeastAlarm = 6;
constexpr int kMostAlarm = 24;
constexpr int kAlertScore = 3;
// Messages to many peers at once queue behind each other on a thin link, and each is an echo.
constexpr Duration kLongestBurst = 40ms;

constexpr double kWorstUsualLoss = 0.12;
constexpr double kOverrunLoss = 0.15;  // repair makes any lasting overrun as bad as this
constexpr Duration kStanding = 300ms;  // a queue that lasts so long is no burst's
constexpr Duration kLapse = 15s;
constexpr double kCut = 0.85;
// A link that flaps passes its trials, and is found again only when a load meets a bad moment.
constexpr Duration kDoubtLasts = 2min;
// With less loss than this the link is only just too narrow, and a deep cut would shed viewers.
constexpr double kDeepLoss = 0.25;
constexpr double kTrim = 0.9;
constexpr Duration kLongestSilence = 100ms;
constexpr Duration kCongestionLingers = 1s;

constexpr Duration kHush = 25ms;
constexpr Duration kHushAgain = 400ms;
constexpr Duration kPuzzledAfter = 150ms;  // of loss with no alarm

constexpr Duration kTrial = 250ms;
constexpr Duration kTimeToAsk = 400ms;  // for film that was lost
constexpr double kChanceLosses = 2;     // packets
constexpr double kDeviations = 4;
constexpr Duration kRest = 100ms;
constexpr Duration kLongestStage = 1s;
constexpr Duration kTrySoon = 400ms;
constexpr Duration kTryAgain = 3s;
constexpr Duration kTryNarrowAgain = 1500ms;  // viewers may be waiting for it
constexpr int kStrikes = 3;
// A load is tried ahead once it is within a fifth of what has been proved, unless it is tiny.
constexpr double kNear = 1.25;
constexpr double kAhead = 1.5;
constexpr Rate kTinyLoad = from_streams(6);
constexpr double kDeepCut = 0.25;  // of what a link carried before
// A block goes at the speed of a box's line, so a small load's peaks are this far above its mean.
constexpr Rate kPeaks = from_streams(48);
constexpr std::size_t kPeaksFrom = 16;  // witnesses
// A narrow link is tried for this much more, and then for twice as much more while it passes.
constexpr double kLeastStep = 0.05;
constexpr double kMostStep = 1.6;
constexpr double kMargin = 0.95;
// What a load may have leased, with its repair. A capacity of so much sheds nobody.
constexpr double kLeased = 1.15;
// A leap may lose this part of what it would if the link were as narrow as before.
constexpr double kLeapSlack = 0.25;
// With less padding in it, a trial's losses may be those of a sender that is busy and slow.
constexpr double kLeastPadding = 0.1;

template <typename Value>
void blend(Value& mean, Value value, Seconds elapsed, Seconds over) {
  mean += (value - mean) * -std::expm1(-elapsed / over);
}

}  // namespace

void UsualDelay::forget_if_far(Duration delay) {
  if (std::chrono::abs(delay - mean_) > kLongestQueue) samples_ = 0;
}

void UsualDelay::learn(Time now, Duration delay) {
  const Duration elapsed = std::min(now - std::exchange(sampled_at_, now), kUsualOver / 10);
  samples_ = std::min(samples_ + 1, 1000);
  const double weight = std::max(1.0 / samples_, to_seconds(elapsed) / to_seconds(kUsualOver));
  mean_ += std::chrono::duration_cast<Duration>((delay - mean_) * weight);
}

std::optional<Duration> UsualDelay::excess(Duration delay) const {
  return samples_ >= kFewestSamples ? std::optional(delay - mean_) : std::nullopt;
}

void LinkMeter::set_budget(Rate streams) {
  capacity_ = is_narrow() ? std::min(capacity_, streams) : streams;
  budget_ = streams;
  trial_ = std::min(trial_, streams);
}

void LinkMeter::recall(Time now, Rate streams) {
  proved_ = found_with_ = capacity_ =
      std::clamp(streams, kOneStream, std::max(kOneStream, budget_));
  found_at_ = confirmed_at_ = now;
  back_off(now);
}

std::optional<Rate> LinkMeter::finding() const {
  return is_narrow() ? std::optional(capacity_) : std::nullopt;
}

// A queue that padding or a load has made must not come to be taken for usual.
bool LinkMeter::hear_echo(Time now, Time sent_at, Duration delay, UsualDelay& usual) {
  usual.forget_if_far(delay);
  const std::optional<Duration> excess = usual.excess(delay);
  if (stage_ == Stage::kWatching && !is_losing()) usual.learn(now, delay);
  if (!excess || sent_at < since_) return false;
  ++echoes_;
  if (score_ == 0) first_late_ = sent_at;
  if (excess > kLate) last_late_ = sent_at;
  score_ = std::clamp(score_ + (excess > kLate ? 1 : -2), 0, 2 * alarm_);
  if (excess > kLate) queue_ += (std::min(*excess, kLongestSilence) - queue_) / 8;
  return excess <= kLate && score_ > 0;
}

bool LinkMeter::is_alert() const {
  return stage_ != Stage::kWatching || score_ >= kAlertScore || read_at_ < hushed_until_ + kTrial;
}

LinkMeter::Orders LinkMeter::advance(Time now, const Use& use, std::size_t witnesses) {
  // The queue that those made says nothing of the link.
  if (use.crowded > use_.crowded) enter(std::max(now, since_), Stage::kWatching);
  smooth(now, use);
  alarm_ = std::clamp(kAlarmPerWitness * static_cast<int>(witnesses), kLeastAlarm, kMostAlarm);
  if (2 * score_ >= alarm_) congested_until_ = now + kCongestionLingers;
  alarmed_since_ = is_alarmed() ? std::min(alarmed_since_, now) : kNever;
  if (is_alarmed() && (stage_ == Stage::kPadding || is_losing())) confirmed_at_ = now;
  let_lapse(now);
  look_for_policer(now, witnesses);
  is_narrow() ? weigh_proofs(now) : weigh_trials_ahead(now);
  const bool pads = stage_ == Stage::kPadding && trial_ > sending_;
  const bool full = is_full(now) && (is_narrow() || (witnesses >= quorum_ && !use.some_are_spared));
  if (!pads && (full || is_still_overrun(now))) {
    cut(now);
  } else if (stage_ == Stage::kPadding) {
    pad(now);
  } else if (stage_ == Stage::kResting) {
    rest(now);
  } else {
    watch(now, witnesses);
  }
  if (is_narrow()) doubted_until_ = now + kDoubtLasts;
  return {.capacity = capacity_,
          .padding = stage_ == Stage::kPadding ? trial_ : policer_.padding(),
          // A silence that is over would still keep a late node from making up what it has missed.
          .silent_until = since_ > now ? since_ : Time{},
          .congested = now < congested_until_,
          .narrow = is_narrow(),
          .in_doubt = now < doubted_until_};
}

void LinkMeter::smooth(Time now, const Use& use) {
  const Time before = std::exchange(read_at_, now);
  const Use earlier = std::exchange(use_, use);
  if (before >= now) return;
  const Seconds elapsed = to_seconds(now - before);
  const Rate sent = rate_of(use.sent - earlier.sent, elapsed);
  blend(sending_, sent, elapsed, 0.1);
  blend(load_, sent, elapsed, 0.5);
  blend(asked_, rate_of(use.asked - earlier.asked, elapsed), elapsed, 0.2);
  blend(lost_, rate_of(use.lost - earlier.lost, elapsed), elapsed, 0.2);
  losing_since_ = is_losing() ? std::min(losing_since_, now) : kNever;
  if (stage_ == Stage::kWatching && now >= since_ + kTimeToAsk && sending_ > Rate{}) {
    blend(resting_loss_, std::min(lost_ / sending_, 1.0), elapsed, 1);
  }
  if (now >= congested_until_ && sending_ > Rate{}) {
    if (!is_losing()) calm_load_ = load_;
    if (is_narrow()) return;
    blend(usual_loss_, std::min(asked_ / sending_, kWorstUsualLoss), elapsed,
          to_seconds(kUsualOver));
    blend(calm_loss_, std::min(lost_ / sending_, 1.0), elapsed, to_seconds(kUsualOver));
  }
}

bool LinkMeter::is_alarmed() const {
  return score_ >= alarm_ && last_late_ >= first_late_ + kLongestBurst;
}

bool LinkMeter::is_losing() const { return asked_ > (1.5 * usual_loss_ + 0.02) * sending_; }

// So few viewers are served that a trial has little to harm, and all the others wait for one.
bool LinkMeter::is_tiny() const { return is_narrow() && capacity_ < kTinyLoad / 2; }

bool LinkMeter::is_losing_much() const { return lost_ > (calm_loss_ + kDeepLoss) * sending_; }

// A longer route delays every echo too, but loses nothing.
bool LinkMeter::is_full(Time now) const {
  return is_alarmed() && is_losing() &&
         (asked_ > kOverrunLoss * sending_ || alarmed_since_ <= now - kStanding);
}

// A link that is known to be narrow may drop what it cannot carry without delaying the rest.
bool LinkMeter::is_still_overrun(Time now) const {
  return is_narrow() && is_losing_much() && std::max(losing_since_, since_) <= now - kLongestStage;
}

void LinkMeter::look_for_policer(Time now, std::size_t witnesses) {
  const Rate most = is_narrow() || witnesses < crowd_ ? Rate{} : budget_;
  const auto found = policer_.advance(now, {use_.sent, use_.padding, use_.lost}, most);
  if (!found || is_narrow()) return;
  cut(now);
  confirmed_at_ = now;
  proved_ = capacity_ = std::min(capacity_, std::max(kOneStream, kCut * found->carries));
  // What the link has dropped meanwhile was taken for the lines' loss.
  usual_loss_ = resting_loss_ = calm_loss_ = found->line_loss;
}

// A finding may have been wrong, and one that no trial can check must not stand for ever.
void LinkMeter::let_lapse(Time now) {
  if (!is_narrow() || now < confirmed_at_ + kLapse) return;
  capacity_ = budget_;
  proved_ = {};
  proofs_.clear();
  leaps_ = false;
  enter(now, Stage::kWatching);
}

void LinkMeter::watch(Time now, std::size_t witnesses) {
  if (witnesses == 0) {
    // Enough to admit somebody, who will be a witness.
    capacity_ = std::max(capacity_, std::min(budget_, kTinyLoad));
    return;
  }
  if (std::max(losing_since_, since_) <= now - kPuzzledAfter && 2 * score_ < alarm_) hush(now);
  if (now < std::max(try_at_, since_) || score_ >= kAlertScore) return;
  const Rate peaks = witnesses >= kPeaksFrom ? kPeaks : Rate{};
  const bool nears = witnesses >= crowd_ && load_ > kTinyLoad &&
                     proved_ < std::min(budget_, std::max(kNear * load_, load_ + peaks));
  if (leaps_ && !proofs_.empty()) return;
  if (is_narrow() ? passed() >= enough() || (is_losing_much() && !is_tiny()) : !nears) return;
  if (now > hushed_until_ + kTryAgain && hush(now)) return;
  // A link that carries what it could not before has changed, and is most likely whole again.
  // But a leap that fails can stall somebody, so it is only for the sake of those who wait.
  leaps_ = is_narrow() && use_.viewers_wait && (passed() > failed_at_ || is_leap_due(now));
  if (leaps_) {
    proofs_.clear();
    leapt_at_ = now;
  }
  began_calm_ = kAhead * lost_ <= tolerated_loss() * sending_;
  trial_ = leaps_ ? enough() : std::min(budget_, next_trial(peaks));
  enter(now, Stage::kPadding);
}

// Small trials of a link that carries little are a few packets each, and fail by chance. Most
// viewers then have no picture to lose, so the whole is tried now and then, whatever those trials
// say.
bool LinkMeter::is_leap_due(Time now) const {
  return capacity_ < kDeepCut * found_with_ &&
         now >= std::max(leapt_at_, found_at_) + kTryNarrowAgain;
}

Rate LinkMeter::next_trial(Rate peaks) const {
  if (is_narrow()) {
    const Rate known = std::max(passed(), capacity_);
    return known + std::max(step_ * known, rate_of(use_.packet, to_seconds(kTrial)));
  }
  return std::clamp(2 * std::max(proved_, load_), kAhead * load_, kAhead * load_ + peaks);
}

bool LinkMeter::hush(Time now) {
  if (!may_hush_ || now < hushed_until_ + kHushAgain) return false;
  enter(hushed_until_ = now + kHush, Stage::kWatching);
  return true;
}

void LinkMeter::pad(Time now) {
  if (is_alarmed()) return enter(now, Stage::kResting);
  const bool clear = now >= since_ + kTrial && echoes_ >= alarm_ && score_ < kAlertScore;
  if (!clear && now < since_ + kLongestStage) return;
  if (!clear || !note_proof(now)) try_at_ = now + (is_narrow() ? kTrySoon : kTryAgain);
  enter(now, Stage::kWatching);
}

// A node that runs late pads less than it means to, and has proved only what it sent. False if that
// is nothing new.
bool LinkMeter::note_proof(Time now) {
  const ByteCount film = use_.total() - before_.total() + use_.packet;  // one may be just due
  const Rate sent = std::min(trial_, rate_of(film, to_seconds(now - since_)));
  const Rate before = passed();
  const Rate streams =
      trial_ == budget_ && sent >= kTrim * budget_ ? budget_ : std::max(before, sent);
  if (is_narrow()) {
    proofs_.push_back({streams, before_, now + kTimeToAsk});
  } else {
    if (!unweighed_ && began_calm_ && use_.padding - before_.padding > kLeastPadding * film) {
      unweighed_ = {proved_, before_};
    }
    if (unweighed_) unweighed_->stands_at = now + kTimeToAsk;
    proved_ = streams;
  }
  step_ = std::min(2 * step_, kMostStep);
  strikes_ = 0;
  return kMargin * streams > before || sent >= kMargin * trial_;
}

// A policer, or a very short queue, delays nothing. So a trial also fails if it cost film.
void LinkMeter::weigh_proofs(Time now) {
  if (stage_ != Stage::kPadding && proofs_.empty()) return;
  if (lost_film_since(proofs_.empty() ? before_ : proofs_.front().before)) {
    proofs_.clear();
    // Lines that have turned bad would fail every trial, and the finding must then lapse.
    if (resting_loss_ < tolerated_loss()) confirmed_at_ = now;
    back_off(now);
    return enter(now, Stage::kWatching);
  }
  if (proofs_.empty() || now < proofs_.front().stands_at) return;
  proved_ = proofs_.front().streams;
  proofs_.pop_front();
  const bool leapt = std::exchange(leaps_, false) && proved_ >= kTrim * trial_;
  capacity_ = leapt || proved_ >= enough() ? budget_ : std::max(capacity_, kMargin * proved_);
  if (!is_narrow()) proofs_.clear();
}

// Lossy lines lose as much between trials, so only loss that comes with each is the link's.
void LinkMeter::weigh_trials_ahead(Time now) {
  if (!unweighed_) return;
  if (!lost_film_since(unweighed_->before)) {
    if (now < unweighed_->stands_at) return;
    losing_trials_ = 0;
    return unweighed_.reset();
  }
  proved_ = unweighed_->streams;
  unweighed_.reset();
  try_at_ = now + kTimeToAsk + kTrySoon;
  if (++losing_trials_ == kStrikes) {
    find_narrow(now, std::max(kCut * proved_, kLeased * load_));
    back_off(now);
  }
  enter(now, Stage::kWatching);
}

void LinkMeter::find_narrow(Time now, Rate streams) {
  capacity_ = std::min(streams, kMargin * trial_);
  proved_ = std::min(proved_, capacity_);
  found_with_ = trial_;
  found_at_ = confirmed_at_ = now;
}

bool LinkMeter::lost_film_since(const Use& before) const {
  const double slack = leaps_ ? kLeapSlack * (1 - capacity_ / trial_) : 0;
  const ByteCount tolerated = (tolerated_loss() + slack) * (use_.sent - before.sent);
  const double variance = to_stream_seconds(tolerated) * to_stream_seconds(use_.packet);
  // It takes more to find a link narrow than to keep it so.
  const ByteCount noise =
      (is_narrow() ? kDeviations / 2 : kDeviations) * from_stream_seconds(std::sqrt(variance));
  return use_.lost - before.lost > tolerated + noise + kChanceLosses * use_.packet;
}

// A sender that is held to its capacity is slow, and is asked for packets that are on their way.
double LinkMeter::tolerated_loss() const {
  return 1.5 * std::max(calm_loss_, std::min(resting_loss_, kWorstUsualLoss)) + 0.02;
}

// A link that is well ahead of its load is as good as any other, and more padding would be waste.
Rate LinkMeter::enough() const {
  return std::min(budget_, kAhead * std::max(load_, found_with_) + kPeaks);
}

// The padding is to blame only if the delay comes and goes with it, several times.
void LinkMeter::rest(Time now) {
  const bool gone = now >= since_ + kRest && 2 * echoes_ >= alarm_ && score_ < kAlertScore;
  if (!gone && now < since_ + (is_losing() ? kTrial : kLongestStage)) return;
  strikes_ = gone ? strikes_ + 1 : 0;
  if (gone && !is_narrow() && strikes_ < kStrikes) return enter(now, Stage::kPadding);
  if (gone && !is_narrow()) find_narrow(now, std::max(proved_, kNear * load_));
  back_off(now);
  enter(now, Stage::kWatching);
}

// A finding that is new is the likeliest to be too low, or over already.
void LinkMeter::back_off(Time now) {
  strikes_ = losing_trials_ = 0;
  unweighed_.reset();
  step_ = kLeastStep;
  leaps_ = false;
  failed_at_ = std::clamp(trial_, capacity_, kAhead * capacity_);
  const bool hurries = is_tiny() || (use_.viewers_wait && capacity_ < kDeepCut * found_with_);
  try_at_ =
      now + (hurries ? kTrySoon : std::clamp((now - found_at_) / 4, kTrySoon, kTryNarrowAgain));
}

// By now repair has swollen what is sent, but what is asked for has not been carried.
void LinkMeter::cut(Time now) {
  found_with_ = std::max(is_narrow() ? found_with_ : Rate{}, calm_load_);
  const Rate carried = std::min({capacity_, sending_, std::max(calm_load_, sending_ - asked_)});
  const Rate safe =
      asked_ > kDeepLoss * sending_ ? kCut * carried : kTrim * std::min(capacity_, load_ / kCut);
  proved_ = capacity_ = std::min(budget_, std::max(kOneStream, safe));
  found_at_ = now;
  proofs_.clear();
  trial_ = {};
  back_off(now);
  failed_at_ = carried;
  enter(now + queue_, Stage::kWatching);
}

void LinkMeter::enter(Time now, Stage stage) {
  stage_ = stage;
  since_ = now;
  before_ = use_;
  score_ = echoes_ = 0;
  alarmed_since_ = kNever;
}

Troubles LinkMeter::troubles() const {
  if (!is_narrow()) return {};
  return {
      {"link_narrow",
       fmt::format("its link carries only about {:.0f} of its {:.0f} streams, so it takes no more",
                   to_streams(capacity_), to_streams(budget_))}};
}

}  // namespace kvod::transport
