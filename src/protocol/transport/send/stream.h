#pragma once

#include <map>
#include <memory>

#include "protocol/transport/send/group_flow.h"
#include "protocol/transport/send/group_pool.h"
#include "protocol/transport/send/private_flow.h"
#include "protocol/transport/send/scheduler.h"

namespace kvod::transport {

class GroupListener {
 public:
  virtual ~GroupListener() = default;
  // The receiver must be told, and must confirm its new version. May not re-enter the sender.
  virtual void regrouped(const Receiver& receiver, Address group, bool member) = 0;
};

// Hands each block of one stream, as it falls due, to the flows that are to carry it: the group
// for the riders who hear that, and their own for the rest. Only one of them gets its lease.
class Stream : public Timer {
 public:
  // What the streams of one sender have in common.
  struct Surroundings {
    const Hop& hop;
    Depot& depot;
    Scheduler& scheduler;
    GroupListener& listener;
    GroupPool groups;
    ParityLevel::Experience experience{};
  };

  struct Outcome {
    Time again = kNever;
    std::vector<sharing::RiderId> finished;  // to be removed
  };

  Stream(Time now, Surroundings& around, const Course& course);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() { dissolve_group(); }

  // True if the rider is new to the stream. Its flow must last until it is removed.
  bool ride(Time now, sharing::RiderId rider, PrivateFlow& flow, const BlockSet& blocks);
  void remove(Time now, sharing::RiderId rider);
  void close(Time now);
  Outcome advance(Time now);

  // As Backlog::trim.
  bool trim_ask(Time now, sharing::RiderId rider, BlockIndex block, PacketList& packets) const;
  void note_loss(sharing::RiderId rider, BlockIndex block, std::size_t packets);
  // Strikes from an ask what a crowd has lost, which goes to the group. False if nothing is left.
  bool share_repair(Time now, sharing::RiderId rider, BlockIndex block, PacketList& packets);
  // About how many were sent the same copy of the block as this rider.
  std::size_t sharers(sharing::RiderId rider, BlockIndex block) const;
  // Adds the blocks that are due to some rider, or next to be.
  void list_awaited(std::vector<BlockRange>& ranges) const;

  const Course& course() const { return course_; }
  GroupFlow* group() const { return group_.get(); }
  bool is_running() const { return running_; }
  bool is_over() const { return closed_ && rides_.empty(); }

 private:
  struct Ride {
    Ride(PrivateFlow& its_flow, const Course& course) : flow(its_flow), backlog(course) {}

    PrivateFlow& flow;
    BlockSet wanted;  // as policy last said
    BlockSet had;     // what fell due under its earlier words
    Backlog backlog;

    Receiver::Version joined_in = 0;  // 0: not in the group
    Time joined_at;
    BlockRange multicast;  // the last run of blocks that the group was given for it

    bool hears_group(Time now) const;
  };

  void set_wanted(Ride& ride, const BlockSet& blocks) const;
  BlockIndex next_wanted() const;
  Time notice_at(BlockIndex block) const;
  BlockRange coming(Time now) const;
  void release_due(Time now);
  void release(Time now, BlockIndex block);
  bool awaits_crowd(Time now) const;
  void look_ahead(Time now);

  Time regroup(Time now);
  bool form_group();
  void dissolve_group();
  bool awaits_group(const Ride& ride) const;
  void seat(Time now, Ride& ride, bool member);
  std::vector<Receiver*> hearers_of(BlockIndex block) const;

  Surroundings& around_;
  Course course_;
  BlockIndex head_;  // the next block to fall due
  BlockIndex expected_until_ = 0;
  bool running_ = false;
  bool closed_ = false;
  std::map<sharing::RiderId, Ride> rides_;
  std::unique_ptr<GroupFlow> group_;
  const Ride* payee_ = nullptr;  // who had the lease last, unless the group did
  Time leased_until_;
};

}  // namespace kvod::transport
