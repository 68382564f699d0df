#include "protocol/transport/lane/line.h"

#include "protocol/transport/timer_wheel.h"
#include "protocol/wire/packet.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRest = 5ms;
constexpr Seconds kLongestTrain = 0.0105;
constexpr std::size_t kMostForOneCall = 45;  // packets in 64 KiB, each with a relay's header

constexpr double kFull = 0.99;  // the most of a line that is ever used
// Groups seldom all catch up at once. So for each group that a line has room for, this share of the
// line is left to private film regardless.
constexpr double kLeastPrivate = 0.0625;
// Times normal. The node that a box has left may be dead, so a slow line's film does not wait for
// it.
constexpr double kLeastSpeed = 1.3;

}  // namespace

std::size_t longest_train(const Hop& hop, Rate line) {
  const double packets = kLongestTrain * hop.line_bytes(line) / wire::kMaxPayload;
  constexpr LineCapacity kUsual;
  return std::clamp(static_cast<std::size_t>(packets), kUsual.shortest_train(),
                    hop.to_boxes() ? kUsual.queue : kMostForOneCall);
}

std::size_t group_train(const Hop& hop, LineCapacity line) {
  return std::min(line.group_train(), longest_train(hop, line.rate));
}

// A box takes a much longer pause for a loss.
bool suits_long_trains(const Hop& hop, Rate title) {
  constexpr std::size_t kPackets = GroupLoad::kLongTrain * LineCapacity{}.group_train();
  return hop.to_boxes() && kPackets <= longest_train(hop, sharing::kUsualLine) &&
         kPackets * wire::kMaxPayload <= to_seconds(GroupLoad::kLongestPause) * hop.bytes_at(title);
}

// Private film that has filled the line since a group ended has kept that group's last train in the
// queue, so the train is charged to it.
void Line::forget_silent(Time now) {
  for (std::size_t ended = groups_.forget_silent(now); ended > 0; --ended) {
    const std::size_t packets = group_train(hop_, capacity_);
    pace_at_ +=
        to_duration(static_cast<double>(packets * wire::kMaxPayload) / hop_.line_bytes(rate()));
  }
}

// Most switches stop a group long before they must. A start takes that chance, as far as the queue
// would hold what it has sent too soon. Only a thin line's has room to spare.
Time Line::open_at(Time now, Haste haste) {
  forget_silent(now);
  if (haste == Haste::kStarting) {
    const std::size_t taken = train(now) + groups_.trains(now) * group_train(hop_, capacity_);
    const std::size_t close = capacity_.close_train();
    const auto spare = static_cast<double>(close - std::min(taken, close));
    const Duration early = time_for(now, spare * wire::kMaxPayload, Left::kStopped);
    return std::max(soonest_at_, pace_at_ - early) - kTick;
  }
  const bool rests = haste == Haste::kNone && groups_.count(now) == 0 &&
                     longest_train(hop_, rate()) > capacity_.close_train();
  return rests ? pace_at_ + kRest : pace_at_ - kTick;
}

// Close trains leave room for what private film gains when one is early or late. Groups slow that
// film, so beside them it needs less of such room.
std::size_t Line::train(Time now) const {
  const std::size_t taken = groups_.trains(now) * capacity_.group_train();
  const std::size_t longest = longest_train(hop_, rate());
  if (taken == 0 && now >= pace_at_ + kRest) return std::min(capacity_.queue, longest);
  const double slowed = 1 - private_rate(now, Left::kFlowing) / hop_.line_bytes(rate());
  const auto room = static_cast<double>(capacity_.queue - capacity_.close_train());
  const std::size_t close =
      capacity_.close_train() + static_cast<std::size_t>(std::max(0.0, slowed * room));
  return std::min(close - std::min(taken, close - capacity_.shortest_train()), longest);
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
  return to_duration(bytes / private_rate(now, left));
}

double Line::private_rate(Time now, Left left) const {
  const double line = hop_.line_bytes(rate());
  const double free = kFull * line - groups_.load(now, hop_.bytes_at(title_), left);
  const double least = groups_.most() == 0
                           ? kLeastSpeed * hop_.bytes_at(title_)
                           : kLeastPrivate * static_cast<double>(groups_.most()) * line;
  return std::max(free, least);
}

}  // namespace kvod::transport
