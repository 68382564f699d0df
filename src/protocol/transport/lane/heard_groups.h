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

  double bytes_per_s = 0;  // none once the group has ended
};

// The groups that are on one box's line, with those that it has left and that may still flow.
class HeardGroups {
 public:
  explicit HeardGroups(Appetite box) : most_(box.line.most_groups(box.title)) {}

  enum class Left : std::uint8_t { kFlowing, kStopped };

  void join(std::shared_ptr<const GroupLoad> group);
  void leave(Time now, const GroupLoad& group);
  // Another node may be sending to the box for a while yet.
  void share(Time now);
  // Returns how many of them ended so lately that a last train may still be in the queue.
  std::size_t forget_silent(Time now);

  std::size_t most() const { return most_; }
  bool has_room(Time now);
  std::size_t count(Time now) const;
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
