#pragma once

#include <cstdint>

#include "base/core/time.h"

namespace kvod::capacity {

// Decides whether an access node or a server is short of processor time, and what it then gives up.
// The door, the queue of controls, the sender and the beacon all ask here.
//
// A node that is short of time begins nothing that it cannot finish, and sends nothing that cannot
// be shown. journal/short-of-time.md says what each part of that rule gains.
class Governor {
 public:
  static constexpr Duration kBeat = std::chrono::milliseconds(50);
  // What a beat that came so late counts for. One long hold-up counts for little, since it is over.
  static Duration length_of_beat(Duration lag);

  // What the node's meters say at one beat.
  struct Signs {
    Duration lag{};         // how long after its time this beat has come
    Duration held_up{};     // the longest of late, for the node or for most of its servers
    bool crowd = false;     // it has enough viewers or streams for a hold-up to leave a backlog
    bool late = false;      // its timers are, beat after beat
    bool limited = false;   // it has given up streams because they were
    bool strained = false;  // its busiest thread has next to no time to spare
    bool spent = false;     // and its own viewers may be the cause
    bool misses_pictures = false;  // much of its film has yet to go when it should be shown
    bool loses_ground = false;     // more film falls due than it sends
    bool sends_on_time = false;    // nearly all of its film
  };

  // How the node stands beside the rest of the cluster.
  struct Neighbors {
    bool fully_booked = false;  // the time that is left is kept for controls and for a failure
    bool peers_have_time = true;
    bool late_alone = false;       // by as much as a link's timeout, while its servers are punctual
    bool servers_swamped = false;  // they cannot start all the streams that pictures wait for
  };

  void review(Time now, const Signs& signs);
  // Follows each review.
  void compare(Time now, const Neighbors& neighbors);
  // About once a second: the share of the node's cores that its whole cluster has filled.
  void note_cores_used(double share);
  // The process has stood still for so long, and those whom it serves have waited for it.
  void stood_still(Time now, Duration pause);

  // The node drops stale requests, leaves its sharing as it is, and takes no guest whose own node
  // is alive.
  bool is_short_of_time() const { return pace_ != Pace::kPunctual; }
  // Film that a box lacks is likely on its way, so the box keeps its ride if it asks again.
  bool delays_film(Time now) const;
  // Film that seems lost on its way here is likely in a queue, so no server is blamed for it.
  bool excuses_servers() const { return rations_asks() || pace_ == Pace::kCatchingUp; }
  // To ask for all that seems lost would make the node or its servers later still.
  bool rations_asks() const { return signs_.late || is_held_up(); }
  bool is_busy() const { return pace_ >= Pace::kBusy; }
  // Of time, or of the servers' starts. A box that moved would only take more of what is short.
  bool peers_are_short_too() const {
    return is_short_of_time() ? !neighbors_.peers_have_time : neighbors_.servers_swamped;
  }

  bool admits_homecomings() const { return pace_ != Pace::kOverloaded; }
  bool admits_newcomers() const;
  // Controls wait, with their pictures playing, and begin one at a time.
  bool holds_starts() const { return signs_.late && signs_.spent; }
  // Not all film can be sent, so the sender chooses that which will be of most use.
  bool rations_film(Time now) const;
  // Not even that is enough, here or at the servers. The newest viewers give up their streams, and
  // wait for them as after a failure, so that the rest have all of their film.
  bool sheds_streams(Time now) const;
  bool takes_streams_back() const;
  // Patience is for lateness that is shared. A node that stays late by itself stands aside, so that
  // its boxes leave as they would a dead one, while they still have film in hand.
  bool stands_aside(Time now) const { return now < aside_until_; }

 private:
  enum class Pace : std::uint8_t {
    kPunctual,
    kCatchingUp,  // it has been held up with a crowd
    kBusy,        // it does not keep up
    kOverloaded,  // and has not for longer than a hiccup lasts
  };

  Pace judge(Time now) const;
  bool is_held_up() const;

  Pace pace_ = Pace::kPunctual;
  Signs signs_;
  Neighbors neighbors_;
  Duration short_for_{};   // grows while the node is late or strained, and shrinks otherwise
  double cores_used_ = 0;  // the mean of the last few seconds
  Time catches_up_until_ = Time::min();
  Time straggles_since_ = kNever;
  Time aside_until_{};
};

}  // namespace kvod::capacity
