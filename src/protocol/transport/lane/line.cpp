#include "protocol/transport/lane/line.h"

#include "protocol/transport/timer_wheel.h"
#include "protocol/wire/packet.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// In packets. The queue holds 43. Trains that follow each other closely leave room for a tick.
constexpr std::size_t kRestedTrain = 43;
constexpr std::size_t kCloseTrain = 32;
constexpr std::size_t kShortestTrain = 3;
constexpr Duration kRest = 5ms;
constexpr Seconds kLongestTrain = 0.0105;

// Of the line: the most that is ever used, and the least that is left to private film.
constexpr double kFull = 0.99;
constexpr double kLeastPrivate = 0.25;

}  // namespace

std::size_t longest_train(const Hop& hop, Rate line) {
  const double packets = kLongestTrain * hop.line_bytes(line) / wire::kMaxPayload;
  return std::clamp(static_cast<std::size_t>(packets), kShortestTrain, kRestedTrain);
}

// Private film that has filled the line since a group ended has kept that group's last train in the
// queue, so the train is charged to it.
void Line::forget_silent(Time now) {
  for (std::size_t ended = groups_.forget_silent(now); ended > 0; --ended) {
    const std::size_t packets = std::min(GroupLoad::kTrain, longest_train(hop_, rate_));
    pace_at_ +=
        to_duration(static_cast<double>(packets * wire::kMaxPayload) / hop_.line_bytes(rate_));
  }
}

// Most switches stop a group long before they must. A start takes that chance, as far as the queue
// would hold what it has sent too soon. Only a thin line's has room to spare.
Time Line::open_at(Time now, Haste haste) {
  forget_silent(now);
  if (haste == Haste::kStarting) {
    const std::size_t taken =
        train(now) + groups_.count(now) * std::min(GroupLoad::kTrain, longest_train(hop_, rate_));
    const auto spare = static_cast<double>(kCloseTrain - std::min(taken, kCloseTrain));
    const Duration early = time_for(now, spare * wire::kMaxPayload, Left::kStopped);
    return std::max(soonest_at_, pace_at_ - early) - kTick;
  }
  const bool rests =
      haste == Haste::kNone && groups_.count(now) == 0 && longest_train(hop_, rate_) > kCloseTrain;
  return rests ? pace_at_ + kRest : pace_at_ - kTick;
}

std::size_t Line::train(Time now) const {
  const std::size_t taken = groups_.count(now) * GroupLoad::kTrain;
  const std::size_t fits = taken == 0 && now >= pace_at_ + kRest
                               ? kRestedTrain
                               : kCloseTrain - std::min(taken, kCloseTrain - kShortestTrain);
  return std::min(fits, longest_train(hop_, rate_));
}

void Line::carry(Time now, double bytes) {
  last_takes_ = time_for(now, bytes, Left::kStopped);
  pace_at_ = std::max(pace_at_, now) + time_for(now, bytes, Left::kFlowing);
  soonest_at_ = std::max(soonest_at_, now) + last_takes_;
}

// A train that was held up on its way out would meet the next in the queue. The queue has room for
// a tick of such delay.
void Line::note_departure(Time at) {
  const Duration late = std::max(Duration(), at - kTick + last_takes_ - soonest_at_);
  soonest_at_ += late;
  pace_at_ += late;
}

Duration Line::time_for(Time now, double bytes, Left left) const {
  const double rate =
      kFull * hop_.line_bytes(rate_) - groups_.load(now, hop_.bytes_at(title_), left);
  return to_duration(bytes / std::max(rate, kLeastPrivate * hop_.line_bytes(rate_)));
}

}  // namespace kvod::transport
