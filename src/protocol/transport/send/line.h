#pragma once

#include <memory>
#include <vector>

#include "protocol/transport/send/hop.h"
#include "protocol/wire/network.h"

namespace kvod::transport {

// What a group puts on the line of each box that hears it.
struct GroupLoad {
  static constexpr std::size_t kTrain = 8;  // packets, at most

  Address address;
  double bytes_per_s = 0;  // none once the group has ended
};

// The longest train for a box. On a thin line a long one would hold up all that comes after it.
std::size_t longest_train(const Hop& hop, Rate line);

enum class Haste : std::uint8_t {
  kNone,      // it waits for the queue to empty, so that it can be longer, which costs less
  kShort,     // the box is short of this film
  kStarting,  // a viewer is waiting for it
};

// Paces one box's private film, so that 64 KB of queue is enough for its line. Groups never wait
// for a line, or one box could hold up a crowd, so private film leaves room for those that it
// hears.
class Line {
 public:
  Line(const Hop& hop, Rate rate) : hop_(hop), rate_(rate) {}

  Rate rate() const { return rate_; }

  void join(std::shared_ptr<const GroupLoad> group);
  void leave(Time now, const GroupLoad& group);
  // Another node may be sending to the box for a while yet.
  void share(Time now);
  bool has_room_for_group(Time now);

  // When the next train may go.
  Time open_at(Time now, Haste haste);
  std::size_t train(Time now) const;
  // The stamp goes with the train.
  const wire::DepartureStamp& carry(Time now, double bytes);
  bool is_idle(Time now) const { return now >= pace_at_; }

 private:
  struct Heard {
    std::shared_ptr<const GroupLoad> group;
    Time left_at = kNever;
  };

  bool allow_for_last_train();
  void forget_silent(Time now);
  std::size_t groups(Time now) const;
  enum class Left : std::uint8_t { kFlowing, kStopped };
  Duration time_for(Time now, double bytes, Left left) const;

  const Hop& hop_;
  Rate rate_;
  std::vector<Heard> heard_;
  Time shared_until_;
  Time pace_at_;     // when what has been sent will have left the queue
  Time soonest_at_;  // the same, if the groups that the box has left have stopped already
  wire::DepartureStamp left_at_ = std::make_shared<std::atomic<Time>>();  // of the last train
  Duration last_takes_{};                                                 // on the line
};

}  // namespace kvod::transport
