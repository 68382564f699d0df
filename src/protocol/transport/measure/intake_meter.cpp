#include "protocol/transport/measure/intake_meter.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBurst = 100ms;   // much longer than a link's queue
constexpr Duration kLoad = 1s;       // two blocks of every stream, so their bursts even out
constexpr double kMostLost = 0.04;   // the core itself should lose a hundredth at most
constexpr double kChanceLosses = 8;  // packets
constexpr Seconds kProofFadesIn = 1800;

// A link is offered a little more than it has been seen to carry, unless that has lately cost film.
constexpr double kTried = 1.2;
constexpr double kSafe = 0.9;
constexpr Duration kOverrunRemembered = 30s;

// Loss marks a link's limit only if it sets in at about the best load so far.
constexpr double kLeastOfBest = 0.97;
constexpr double kMostOfBest = 1.5;
constexpr double kEven = 0.08;
constexpr double kDisproves = 1.1;  // times a finding
constexpr double kForFeeds = 0.85;  // of a finding. The rest is for starts and repair
// Only more load can show that a link has healed. It is let in so slowly that a link which has not
// is overfilled by very little before it loses film again.
constexpr Duration kRisesAfter = 10s;
constexpr double kRisePerSecond = 0.005;
constexpr Duration kLapse = 90s;

constexpr Duration kShortQueue = 3ms;  // which a server already takes for a sign of a full link
constexpr Duration kQueueLingers = 300ms;
constexpr Duration kLongQueue = 20ms;  // more than another route through a core would add
constexpr Duration kStanding = 300ms;
constexpr Duration kQueueUnseen = 120ms;  // a full link loses the frames that would show it
constexpr Duration kChokeProof = 400ms;
constexpr double kLostInBursts = 0.15;  // took none of the link, so it can be asked for besides

// Feeds overlap while streams merge, and may fill the link. Starts must still gain on their film.
constexpr double kLeastSpare = 0.05;
constexpr Rate kOneStart = from_streams(2);

}  // namespace

ByteCount IntakeMeter::advance(Time now, const Use& use, const Signs& signs) {
  const Duration queue = signs.queue;
  if (queue > kShortQueue) queued_at_ = now;
  queued_since_ = now < queued_at_ + kQueueUnseen ? std::min(queued_since_, now) : kNever;
  long_queue_since_ = queue > kLongQueue ? std::min(long_queue_since_, now) : kNever;
  const Seconds step = readings_.empty() ? 0 : to_seconds(now - readings_.back().at);
  for (Rate* best : {&best_burst_, &best_load_}) *best = *best * std::exp(-step / kProofFadesIn);
  readings_.push_back({now, use});
  if (now < readings_.front().at + kBurst) return {};
  while (readings_[1].at + kLoad <= now) readings_.pop_front();
  weigh_bursts(now);
  weigh_load(now, signs.shared);
  look_for_choke(now, signs);
  if (choke_ && choke_->is_over(now)) choke_.reset();
  if (!choke_) return {};
  const Rate arriving = now > held_up_at_ + kStanding ? last(2 * kBurst).arriving : Rate{};
  return choke_->advance(now, signs.date, {arriving, queue > kShortQueue || last(kBurst).loses},
                         signs.feeds);
}

IntakeMeter::Spell IntakeMeter::last(Duration length) const {
  const auto& [now, use] = readings_.back();
  auto from = readings_.begin();
  while (std::next(from)->at + length <= now) ++from;
  const auto packets = static_cast<double>(use.packets - from->use.packets);
  return {rate_of(use.arrived - from->use.arrived, to_seconds(now - from->at)),
          static_cast<double>(use.lost - from->use.lost) > kMostLost * packets + kChanceLosses};
}

void IntakeMeter::weigh_bursts(Time now) {
  const auto [arriving, loses] = last(kBurst);
  if (narrow_ && long_queue_since_ <= now) overrun_at_ = now;
  if (loses) {
    overrun_at_ = now;
    if (arriving >= kSafe * budget_) best_burst_ = std::min(best_burst_, arriving);
  } else if (now > held_up_at_ + 2 * kBurst) {
    best_burst_ = std::max(best_burst_, arriving);
  }
}

// Bursts that overflow a short queue lose film too, but leave the link idle between them.
bool IntakeMeter::is_saturated() const {
  const Rate mean = last(kLoad / 2).arriving;
  const Time since = readings_.back().at - kLoad / 2;
  for (auto to = readings_.rbegin(), from = to; from != readings_.rend() && from->at >= since;
       ++from) {
    if (to->at < from->at + kBurst) continue;
    const Rate arriving =
        rate_of(to->use.arrived - from->use.arrived, to_seconds(to->at - from->at));
    if (abs(arriving - mean) > kEven * mean) return false;
    to = from;
  }
  return true;
}

bool IntakeMeter::was_overrun(Time now) const {
  return choke_ || now < overrun_at_ + kOverrunRemembered;
}

// A link is never idle while it has a queue, so it then brings in as much as in any burst.
bool IntakeMeter::has_standing_queue(Time now) const {
  return long_queue_since_ <= now - kStanding && now > held_up_at_ + kStanding &&
         last(kStanding).arriving > kSafe * best_burst_;
}

bool IntakeMeter::can_drain_queue(Rate feeds, Time now) const {
  if (now >= queued_at_ + kQueueLingers || readings_.size() < 2) return false;
  const Rate burst = last(kBurst).arriving;
  return burst < kSafe * budget_ || feeds < std::max(burst, last(kLoad).arriving);
}

// A longer route delays all servers' film too, but loses none. A lossy link loses it, but delays
// none. Only a full queue on this node's own link does both.
void IntakeMeter::look_for_choke(Time now, const Signs& signs) {
  // A link that is kept nearly full has a queue and a loss now and then.
  const Duration proof = choke_ ? kLoad : kChokeProof;
  if (!signs.shared || queued_since_ > now - proof || now <= held_up_at_ + proof) return;
  const auto [arriving, loses] = last(proof - kBurst);
  if (!loses || arriving >= std::min(signs.feeds, kSafe * budget_)) return;
  const Rate streams = std::max(arriving, kOneStart);
  if (choke_) {
    choke_->narrow_to(now, streams);
  } else {
    choke_.emplace(now, streams, signs.feeds);
  }
  queued_since_ = now;
}

void IntakeMeter::weigh_load(Time now, bool shared) {
  if (has_standing_queue(now)) {
    narrow_ = {narrow_ ? narrow_->streams : last(kStanding).arriving, now};
  }
  const auto [arriving, loses] = last(kLoad);
  if (!loses) {
    best_load_ = std::max(best_load_, arriving);
  } else if (narrow_) {
    narrow_->confirmed_at = now;
  } else if (shared && is_saturated() && arriving >= kLeastOfBest * best_load_ &&
             arriving <= kMostOfBest * best_load_) {
    narrow_ = {arriving, now};
  }
  if (narrow_ && (narrow_->streams >= kSafe * budget_ || now >= narrow_->confirmed_at + kLapse ||
                  arriving > kDisproves * narrow_->streams)) {
    narrow_.reset();
  }
}

Rate IntakeMeter::capacity(Time now) const {
  if (choke_) return choke_->offered();
  if (narrow_) return narrow_->streams;
  return std::max(budget_, (was_overrun(now) ? kSafe : kTried) * best_burst_);
}

Rate IntakeMeter::spare_beside(Rate feeds, Time now) const {
  return std::max({capacity(now) - feeds, kLeastSpare * capacity(now), kOneStart});
}

// Film that only waits in a long queue would be asked for again, and keep that queue full.
Rate IntakeMeter::for_repair(Rate feeds, Time now) const {
  if (!choke_) return Rate::unlimited();
  const Rate spare = std::max(choke_->streams() - feeds, kLeastSpare * choke_->streams());
  return long_queue_since_ <= now - kStanding ? spare / 2
                                              : spare + kLostInBursts * choke_->streams();
}

Rate IntakeMeter::for_feeds(Time now) const {
  if (!narrow_) return Rate::unlimited();
  const Seconds rising = std::floor(to_seconds(now - narrow_->confirmed_at - kRisesAfter));
  return (kForFeeds + kRisePerSecond * std::max(0.0, rising)) * narrow_->streams;
}

Troubles IntakeMeter::troubles() const {
  if (!is_suspect()) return {};
  const Rate streams = choke_ ? choke_->streams() : narrow_->streams;
  return {{"intake_narrow",
           fmt::format("its link brings in only about {:.0f} of its {:.0f} streams, so it takes no "
                       "more",
                       to_streams(streams), to_streams(budget_))}};
}

}  // namespace kvod::transport
