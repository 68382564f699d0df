#pragma once

#include <cstdint>

#include "base/core/time.h"
#include "base/core/trouble.h"
#include "service/capacity/processor_meter.h"
#include "service/capacity/timeliness.h"

namespace kvod::capacity {

// Decides whether an access node or a server is short of processor time, and what it then gives up.
// The door, the queue of controls, the sender and the beacon all ask here.
//
// A node that is short of time begins nothing that it cannot finish, and sends nothing that cannot
// be shown. journal/one-governor.md says what each part of that rule gains.
class Governor {
 public:
  static constexpr Duration kBeat = std::chrono::milliseconds(50);
  // With fewer viewers or streams, only its strain can show that it is they that hold a node up.
  static constexpr std::size_t kCrowd = 100;

  enum class Role : bool { kAccess, kServer };

  // Each gives up all that the one before it does.
  enum class State : std::uint8_t {
    kPunctual,
    kCatchingUp,  // it or its servers have been held up: what can wait does
    kBusy,        // it does not keep up: it takes on little more
    kOverloaded,  // for longer than a hiccup lasts: it takes no newcomer
    kRecovering,  // it has stopped below its load, and takes that back as its film allows
    kShedding,    // its film misses its pictures: the newest viewers lose their streams
  };

  // What may be leased. What has been leased within `streams` stands.
  struct Limit {
    Rate streams = Rate::unlimited();
    Rate starts = Rate::unlimited();  // by controls and newcomers
  };

  // What the node's meters say at one beat.
  struct Signs {
    Duration lag{};      // how long after its time this beat has come
    Duration delay{};    // how long other work waits, such as lanes and unread frames
    Duration held_up{};  // the longest of late, for the node or for most of its servers
    Timeliness film;
  };

  struct Load {
    std::size_t crowd = 0;  // its viewers, or a server's streams
    Rate streams;           // that it may lease now
    Rate lasting;
    Rate free;  // beside the room for a failure
  };

  // How the node stands beside the rest of the cluster.
  struct Neighbors {
    bool fully_booked = false;    // the time that is left is kept for controls and for a failure
    bool full_by_itself = false;  // those whom it has now take all but the time for controls
    bool peers_have_time = true;
    bool peers_take_newcomers = false;
    bool late_alone = false;       // by as much as a link's timeout, while its servers are punctual
    bool servers_swamped = false;  // they cannot start all the streams that pictures wait for
  };

  explicit Governor(Role role = Role::kAccess) : role_(role) {}

  void review(Time now, const Signs& signs, const ProcessorMeter& processors, const Load& load);
  // Follows each review, once the node's books have the new limit.
  void compare(Time now, const Neighbors& neighbors);
  // The process has stood still for so long, and those whom it serves have waited for it.
  void stood_still(Time now, Duration pause);
  // It has not kept up with its messages, however punctual its timers are.
  void note_backlog();

  State state() const { return state_; }
  const Limit& limit() const { return limit_; }
  Duration delay() const { return delay_; }
  Troubles troubles() const;

  // Its work waits, beat after beat.
  bool is_late() const;
  bool has_crowd() const { return crowd_; }
  // The node drops stale requests, leaves its sharing as it is, and takes no guest whose own node
  // is alive.
  bool is_short_of_time() const { return state_ >= State::kCatchingUp; }
  bool is_busy() const { return state_ >= State::kBusy; }
  bool admits_homecomings() const;
  bool admits_newcomers() const;
  // Those whom it has no time for would find some at a peer.
  bool has_open_peers() const { return neighbors_.peers_take_newcomers; }
  // Film that a box lacks is likely on its way, so the box keeps its ride if it asks again.
  bool delays_film(Time now) const;
  // Film that seems lost on its way here is likely in a queue, so no server is blamed for it.
  bool excuses_servers() const { return rations_asks() || state_ == State::kCatchingUp; }
  // To ask for all that seems lost would make the node or its servers later still.
  bool rations_asks() const { return is_late() || is_held_up(); }
  // Not all film can be sent, so the sender chooses that which will be of most use.
  bool rations_film(Time now) const;
  // Of time, or of the servers' starts. A box that moved would only take more of what is short.
  bool peers_are_short_too() const {
    return is_short_of_time() ? !neighbors_.peers_have_time : neighbors_.servers_swamped;
  }
  // Patience is for lateness that is shared. A node that stays late by itself stands aside, so that
  // its boxes leave as they would a dead one, while they still have film in hand.
  bool stands_aside(Time now) const { return now < aside_until_; }

 private:
  void hold_streams(const Load& load);
  void ease_streams();
  void stop_at(Rate lasting);
  void shed(Rate lasting, Duration beat);
  void take_back(Duration elapsed);
  bool is_saturated(Time now) const;
  bool must_shed(Time now) const;
  bool may_take_back() const;
  State judge(Time now) const;
  bool is_limited() const { return limit_.streams != Rate::unlimited(); }
  bool has_shed() const { return shed_from_ > Rate{}; }
  bool is_held_up() const;

  Role role_;
  State state_ = State::kPunctual;
  Limit limit_;
  Signs signs_;
  Neighbors neighbors_;
  bool spent_ = false;  // its busiest thread has no time to spare, and its viewers may be the cause
  bool crowd_ = false;  // it has enough viewers or streams for a hold-up to leave a backlog
  bool cores_full_ = false;
  Duration delay_{};      // the mean of the last few beats
  Duration short_for_{};  // grows while the node is late or strained, and shrinks otherwise
  Rate carried_;          // the streams that it last sent on time
  Rate held_at_;          // the limit when it was last late
  Rate shed_from_;        // zero once it has taken all back
  Time catches_up_until_ = Time::min();
  Time straggles_since_ = kNever;
  Time aside_until_{};
};

}  // namespace kvod::capacity
