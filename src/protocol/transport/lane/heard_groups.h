#pragma once

#include <memory>
#include <vector>

#include "base/core/time.h"
#include "protocol/transport/send/hop.h"

namespace kvod::transport {

// What a group puts on the line of each box that hears it.
struct GroupLoad {
  // Times normal speed. A group that has been held up must win back its riders' lead.
  static constexpr double kUsualSpeed = 1.1;
  static constexpr double kCatchUpSpeed = 1.7;

  // A long train is as long as so many short ones, and the next follows it within this time.
  static constexpr std::size_t kLongTrain = 3;
  static constexpr Duration kLongestPause = std::chrono::milliseconds(100);

  // The most that it may have in a line's queue, in short trains.
  std::size_t trains(Time now) const { return now < long_until ? kLongTrain : 1; }

  double bytes_per_s = 0;         // none once the group has ended
  Time long_until = Time::min();  // kNever while it sends long trains
};

// The groups that are on one box's line, with those that it has left and that may still flow.
class HeardGroups {
 public:
  explicit HeardGroups(Appetite box) : most_(box.line.most_groups(box.title)) {}

  // A switch goes on sending a group for 2 s after the box has left it, and the box is told late.
  static constexpr Duration kLeaving = std::chrono::milliseconds(2200);

  enum class Left : std::uint8_t { kFlowing, kStopped };

  void join(std::shared_ptr<const GroupLoad> group);
  void leave(Time now, const GroupLoad& group);
  // Another node may be sending to the box for a while yet.
  void share(Time now);
  // Returns what those that ended just now may have left in the queue, in short trains.
  std::size_t forget_silent(Time now);

  std::size_t most() const { return most_; }
  int room(Time now);  // for so many more
  std::size_t count(Time now) const;
  // The most that they may have in the queue, in short trains.
  std::size_t trains(Time now) const;
  // In bytes a second, of which the box's title takes `title_bytes`.
  double load(Time now, double title_bytes, Left left) const;

 private:
  struct Heard {
    std::shared_ptr<const GroupLoad> group;
    Time left_at = kNever;
  };

  std::size_t foreign(Time now) const;

  std::size_t most_;
  std::vector<Heard> heard_;
  Time shared_until_;
};

}  // namespace kvod::transport
