#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/transport/lane/heard_groups.h"
#include "protocol/transport/send/lane_set.h"
#include "protocol/transport/send/train_length.h"
#include "service/capacity/repair_share.h"

namespace kvod::transport {

// What a receiver's losses have cost, in packets.
struct LossRecord {
  double film = 0;  // that it has been sent
  double asked =
      0;  // that it has asked for. Whole blocks are asked for after a failure, and do not count
  double parity = 0;  // its part of its groups'

  // Old film fades, or a path that had been sound for weeks would get no repair once it is not.
  void add_film(double packets);
  double repair_share() const { return capacity::repair_share(asked + parity, film); }
  // The share of its next packets that it is likely to lose.
  double expected_loss() const;
};

// One box or access node, as a sender's head sees it: the groups that it is told to be in, and what
// its losses have cost. It keeps the lanes that send to it informed.
class Receiver {
 public:
  using Version = std::uint32_t;

  // Its groups are numbered from `version` on, which should differ from any it has seen before.
  Receiver(const Hop& hop, LaneSet& lanes, ReceiverId id, Address address, Version version,
           Appetite appetite = {});
  Receiver(const Receiver&) = delete;
  Receiver& operator=(const Receiver&) = delete;
  ~Receiver();

  ReceiverId id() const { return id_; }
  LaneIndex lane() const { return lane_; }  // that answers what it asks

  struct Group {
    BacklogId id;
    Address address;
    std::shared_ptr<GroupLoad> load;
    std::optional<TrainLength> trains;  // none if they are always short
  };
  // The group must last until it is left.
  void join(Time now, Group& group);
  void leave(Time now, Group& group);
  int free_groups(Time now) { return heard_.room(now); }
  const std::vector<Address>& groups() const { return groups_; }
  Version version() const { return version_; }
  void confirm(Version version);
  bool has_seen(Version version) const { return version <= seen_; }
  void set_hears_groups(bool hears);
  bool hears_groups() const { return hears_groups_; }

  void show(Phase picture);
  std::optional<Phase> picture() const { return picture_; }  // a node has many, and so none

  LineCapacity line() const { return line_; }
  // A narrow line has no room for them, nor has a queue that a service group shares.
  bool takes_long_trains() const {
    return !line_.is_narrow() && service_group_ == ServiceGroupId{};
  }
  // Another node may be sending to the box for a while yet.
  void share_line(Time now);
  // Until this, and the lane's answer, the line is taken to be busy.
  void watch_line();
  void note_line_busy(Time until) { line_busy_until_ = until; }
  bool is_line_idle(Time now) const { return now >= line_busy_until_; }

  void note_sent(const Course& course) {
    if (course.track == Track::kPlay) play_sent += course.cadence.block_length();
  }

  LossRecord losses;
  Seconds play_sent = 0;  // by its streams, since its owner last took this count

 private:
  void tell_lanes(const Order& order);
  void describe();
  void shorten_trains(Time now);

  const Hop& hop_;
  LaneSet& lanes_;
  ReceiverId id_;
  LineCapacity line_;
  ServiceGroupId service_group_;
  LaneIndex lane_;
  Version version_;
  Version seen_;
  bool hears_groups_ = true;
  std::optional<Phase> picture_;
  order::Describe described_;
  std::vector<Address> groups_;  // one that it has joined twice is listed twice
  HeardGroups heard_;
  std::vector<TrainLength*> trains_;  // of its groups
  Time line_busy_until_ = kNever;
};

}  // namespace kvod::transport
