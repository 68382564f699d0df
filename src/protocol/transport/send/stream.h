#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <ranges>

#include "protocol/transport/send/group_pool.h"
#include "protocol/transport/send/link_shares.h"
#include "protocol/transport/send/rider.h"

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
    LinkShares& shares;
    GroupListener& listener;
    GroupPool groups;
    std::uint64_t groups_formed = 0;  // they go to the lanes in turn
  };

  struct Outcome {
    Time again = kNever;
    std::vector<sharing::RiderId> finished;  // to be removed
  };

  Stream(Time now, Surroundings& around, const Course& course, const Timeline& timeline);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() { dissolve_group(); }

  // True if the rider is new to the stream. It must last until it is removed.
  bool ride(Time now, Rider& rider, const BlockSet& blocks);
  void remove(Time now, sharing::RiderId rider);
  void close(Time now);
  void prefetch() const;  // what a stream of one rider reads as it advances
  Outcome advance(Time now);
  // When to advance after a rider has come, gone or changed.
  Time review_at() const;

  // Leads an ask by the backlog that carries its block for this rider. False if that is still to
  // send all that is asked for. Losses on a `congested` link say nothing of the lines.
  bool route(Time now, sharing::RiderId rider, order::Ask& ask, bool congested);
  bool has_just_sent(sharing::RiderId rider, BlockIndex block) const;
  // Counts the block and its parity against each hearer.
  void share_out(const report::GroupBegan& began);
  // Adds the blocks that are due to some rider, or next to be.
  void list_awaited(std::vector<BlockRange>& ranges) const;

  const Course& course() const { return course_; }
  bool has_group() const { return group_ != nullptr; }
  bool is_running() const { return running_; }
  bool is_over() const { return closed_ && rides_.empty(); }

 private:
  struct Ride {
    Ride(Rider& its_rider, Depot& depot, const Course& course)
        : rider(its_rider), backlog(depot, its_rider.lane, course, &its_rider) {}

    Rider& rider;
    BlockSet wanted;  // as policy last said
    BlockSet had;     // what fell due under its earlier words
    Consignment backlog;
    Time boarded_at;

    Receiver::Version joined_in = 0;  // 0: not in the group
    Time joined_at;
    BlockRange multicast;  // the last run of blocks that the group was given for it

    bool hears_group(Time now) const;
  };

  struct Group : Receiver::Group {
    Group(Depot& depot, LaneIndex lane, const Course& course, Address its_address,
          double bytes_per_s);

    Consignment backlog;
  };

  auto rides() const {
    return rides_ | std::views::transform([](const auto& seat) -> Ride& { return *seat.second; });
  }
  bool knows_the_unsettled() const { return !settled_for_.empty() && settled_for_.from == head_; }
  // Visits at least those that are unsettled.
  template <typename Visit>
  void visit_unsettled(const Visit& visit) const;
  Ride& ride_of(sharing::RiderId rider) const;
  void note_first_ride();
  void set_wanted(Ride& ride, const BlockSet& blocks) const;
  BlockIndex next_wanted() const;
  Time notice_at(BlockIndex block) const;
  BlockRange coming(Time now) const;
  void release_due(Time now);
  void release(Time now, BlockIndex block);
  order::Grant grant(const Consignment& payee, Time until, Duration grace);
  bool awaits_crowd(Time now) const;
  void look_ahead(Time now);

  Time regroup(Time now);
  bool form_group();
  void dissolve_group();
  void choose_trains(Time now);
  bool is_in_arrears(Time now) const;
  void skip_what_nobody_can_use(Time now);
  Seconds wait_of(Time now, const Consignment& backlog, Time boarded_at = Time::min()) const;
  bool is_rationed_at_server() const;
  void skip_stale_backlogs(Time now);
  Phase picture_of(const Ride& ride) const;
  void skip_to_a_lead(Time now, Consignment& backlog, Phase picture);
  bool awaits_group(const Ride& ride) const;
  void seat(Time now, Ride& ride, bool member);

  Surroundings& around_;
  Course course_;
  const Timeline& timeline_;
  BlockIndex head_;     // the next block to fall due
  BlockRange skipped_;  // most lately, as too late to show
  BlockIndex expected_until_ = 0;
  bool running_ = false;
  bool closed_ = false;
  // A whole crowd may board or leave in one turn, which in an array would take quadratic time.
  absl::btree_map<sharing::RiderId, std::unique_ptr<Ride>> rides_;
  // Nearly all streams have one rider. These let it be fetched without waiting for the tree.
  const void* first_seat_ = nullptr;
  const Ride* first_ride_ = nullptr;
  // A ride is settled while it is in the group, wants one of these blocks and is owed none. Most of
  // a crowd's are, so until the next block falls due only the others are looked at.
  BlockRange settled_for_;
  std::vector<sharing::RiderId> unsettled_;  // some may have left
  Time advanced_at_;
  Time again_{};  // as that advance said
  std::unique_ptr<Group> group_;
  const Ride* payee_ = nullptr;  // who had the lease last, unless the group did
  Time leased_until_;
};

}  // namespace kvod::transport
