#include "protocol/transport/send/line.h"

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

// A switch goes on sending a group for 2 s after the box has left it, and the box is told late.
constexpr Duration kLeaving = 2200ms;
constexpr Duration kLastTrain = 20ms;  // of a group that has ended may still be in the queue
constexpr std::size_t kMostGroups = 4;
// What another node is taken to send to a box that has just come from it.
constexpr std::size_t kForeignGroups = 2;

// Of the line: the most that is ever used, and the least that is left to private film.
constexpr double kFull = 0.99;
constexpr double kLeastPrivate = 0.25;

}  // namespace

std::size_t longest_train(const Hop& hop, Rate line) {
  const double packets = kLongestTrain * hop.line_bytes(line) / wire::kMaxPayload;
  return std::clamp(static_cast<std::size_t>(packets), kShortestTrain, kRestedTrain);
}

void Line::join(std::shared_ptr<const GroupLoad> group) {
  std::erase_if(heard_, [&](const Heard& heard) { return heard.group == group; });
  heard_.push_back({std::move(group)});
}

void Line::leave(Time now, const GroupLoad& group) {
  for (Heard& heard : heard_) {
    if (heard.group.get() == &group) heard.left_at = std::min(heard.left_at, now);
  }
}

void Line::share(Time now) { shared_until_ = now + kLeaving; }

bool Line::has_room_for_group(Time now) {
  forget_silent(now);
  return groups(now) < kMostGroups;
}

// Private film that has filled the line since a group ended has kept that group's last train in the
// queue, so the train is charged to it.
void Line::forget_silent(Time now) {
  std::erase_if(heard_, [&](const Heard& heard) {
    if (heard.group->bytes_per_s > 0) return heard.left_at <= now - kLeaving;
    if (heard.left_at > now - kLastTrain) return false;
    const std::size_t packets = std::min(GroupLoad::kTrain, longest_train(hop_, rate_));
    pace_at_ +=
        to_duration(static_cast<double>(packets * wire::kMaxPayload) / hop_.line_bytes(rate_));
    return true;
  });
}

std::size_t Line::groups(Time now) const {
  return heard_.size() + (now < shared_until_ ? kForeignGroups : 0);
}

// Most switches stop a group long before they must. A start takes that chance, as far as the queue
// would hold what it has sent too soon. Only a thin line's has room to spare.
Time Line::open_at(Time now, Haste haste) {
  if (!allow_for_last_train()) return std::max(now + kTick, soonest_at_ - kTick);
  forget_silent(now);
  if (haste == Haste::kStarting) {
    const std::size_t taken =
        train(now) + groups(now) * std::min(GroupLoad::kTrain, longest_train(hop_, rate_));
    const auto spare = static_cast<double>(kCloseTrain - std::min(taken, kCloseTrain));
    const Duration early = time_for(now, spare * wire::kMaxPayload, Left::kStopped);
    return std::max(soonest_at_, pace_at_ - early) - kTick;
  }
  const bool rests =
      haste == Haste::kNone && groups(now) == 0 && longest_train(hop_, rate_) > kCloseTrain;
  return rests ? pace_at_ + kRest : pace_at_ - kTick;
}

std::size_t Line::train(Time now) const {
  const std::size_t taken = groups(now) * GroupLoad::kTrain;
  const std::size_t fits = taken == 0 && now >= pace_at_ + kRest
                               ? kRestedTrain
                               : kCloseTrain - std::min(taken, kCloseTrain - kShortestTrain);
  return std::min(fits, longest_train(hop_, rate_));
}

const wire::DepartureStamp& Line::carry(Time now, double bytes) {
  last_takes_ = time_for(now, bytes, Left::kStopped);
  pace_at_ = std::max(pace_at_, now) + time_for(now, bytes, Left::kFlowing);
  soonest_at_ = std::max(soonest_at_, now) + last_takes_;
  return left_at_;
}

// A train that was held up on its way out would meet the next in the queue. False until it has
// left. The queue has room for a tick of such delay.
bool Line::allow_for_last_train() {
  const Time left_at = left_at_->load(std::memory_order_relaxed);
  if (left_at == kNever) return false;
  const Duration late = std::max(Duration(), left_at - kTick + last_takes_ - soonest_at_);
  soonest_at_ += late;
  pace_at_ += late;
  return true;
}

Duration Line::time_for(Time now, double bytes, Left left) const {
  double rate = kFull * hop_.line_bytes(rate_);
  for (const Heard& heard : heard_) {
    if (left == Left::kFlowing || heard.left_at == kNever) rate -= heard.group->bytes_per_s;
  }
  if (now < shared_until_) rate -= kForeignGroups * hop_.stream_bytes();
  return to_duration(bytes / std::max(rate, kLeastPrivate * hop_.line_bytes(rate_)));
}

}  // namespace kvod::transport
