#pragma once

#include "base/core/random.h"
#include "base/core/time.h"
#include "client/box/beacon_record.h"
#include "client/box/memberships.h"
#include "client/box/reception.h"
#include "client/box/uplink.h"

namespace kvod::box {

enum class Goodbye : std::uint8_t { kLeft, kFled, kSuspended };  // see wire::Leave

// A session's dealings with one access node: when to repeat its Want, the groups that the node
// has told it to join, whether the node is alive, and how its film arrives.
class Attachment {
 public:
  // Until its beacon has come or stayed away, it is as `hears_multicast` expects.
  Attachment(Time now, Node node, std::uint32_t command, Uplink& uplink, Random& jitter,
             bool hears_multicast = true);

  // There is a new command, to be sent now and repeated until it is granted.
  void demand(Time now, std::uint32_t command);
  void ask_now() { copies_owed_ = 2; }
  // A box that is not pressed for film gives the node longer to answer.
  void set_pressed(bool pressed) { pressed_ = pressed; }
  // A box with neither picture nor beacons draws only answers, which no lease covers, and its whole
  // street may be so placed. Haste would save it no film, so it asks seldom.
  void ask_seldom(bool seldom) { asks_seldom_ = seldom; }
  // If it hears no beacon, it asks often, to see whether the node flaps. That is for a trial only.
  void poll_for_want_of_beacons() { polls_ = true; }
  void stop_polling() { polls_ = false; }
  // All the boxes of a failed node ask at once, and their repeats would bury the node that adopts
  // them. Its film comes whether or not the box has heard of the grant.
  void ask_as_one_of_a_crowd();
  // The box has no other node, so it does not back off until this one has answered.
  void ask_as_an_orphan() { is_orphan_ = true; }
  // Whatever has held the box up may have held up its node too, and all the other boxes. So the box
  // then takes the node for busy, and holds nothing against it for a moment.
  void notice_hold_up(Time now);
  bool is_excused(Time now) const { return now < excused_until_; }
  // When three of its beacons will have been missed, unless it is heard before.
  Time quiet_at() const;
  // The servers have given it up. That counts only while the box does not hear it either.
  void note_lost(Time now);
  bool is_lost() const { return lost_; }
  Time want_due() const;
  Time repeat_due() const;  // the same, if the node is never silent
  void send(Time now, wire::Want want);
  void say_goodbye(std::uint64_t session, Goodbye why = Goodbye::kLeft);

  void receive(Time now, const wire::Packets& packets);
  void receive(Time now, const wire::Status& status);
  void receive(Time now, const wire::Beacon& beacon);
  void blame_for(Piece damaged) { reception_.spoil(damaged); }
  void forget_loss() { reception_.forget_loss(); }

  const Node& node() const { return node_; }
  const Reception& reception() const { return reception_; }
  bool granted() const { return granted_ >= command_; }
  Time demanded() const { return demanded_; }
  // Since when the node has said that the command waits, or else that it is granted.
  Time standing_since() const { return standing_since_; }
  Time answered_at() const { return answered_at_; }  // for the first time
  // It is silent, deaf, or says that it cannot serve.
  bool failed() const { return !serving_ || is_silent(); }
  bool is_silent() const;
  bool is_serving() const { return serving_; }
  // It has had to be asked whether it is alive, within the last second.
  bool falters(Time now) const;
  bool sends_away() const { return sends_away_; }
  bool keeps_session() const { return wants_heard_ > 0; }
  // It keeps the session in a queue, with no stream.
  bool full() const { return full_; }
  // It has not leased the box's lead to come much faster than it is shown.
  bool slow() const { return slow_; }
  bool link_narrow() const { return link_narrow_; }
  // It says that it is catching up, and that commands wait their turn.
  bool busy() const { return busy_; }
  bool is_late(Time now) const { return busy_ || is_excused(now); }
  // It says that its peers are no better off.
  bool peers_busy() const { return peers_busy_; }
  bool out_of_touch() const { return out_of_touch_; }  // with the store
  // It has not heard that a programme's recording was extended so far.
  bool knows_fewer_than(FrameIndex frames) const { return frames_ != 0 && frames_ < frames; }
  bool hears_multicast() const { return beacons_owed_ == 0; }
  bool misses_beacon() const;  // and none has come since
  const BeaconRecord& beacons() const { return beacons_; }
  const BeaconRecord& answers() const { return answers_; }
  // The peer that it would have this box try first.
  std::optional<AccessId> standby() const { return standby_; }

 private:
  void heard(Time now);
  void heard_talking(Time now);
  Time silent_at() const;
  void follow(const wire::Status& status);

  Node node_;
  Uplink& uplink_;
  Random& jitter_;
  Memberships groups_;
  std::uint32_t groups_version_ = 0;
  std::optional<AccessId> standby_;

  std::uint32_t command_;
  std::uint32_t granted_ = 0;
  Time demanded_;
  Time standing_since_ = kNever;
  Time sent_;
  int copies_owed_ = 2;  // to be sent at once
  int repeats_ = 0;      // of the command, to a busy node
  Duration busy_repeat_{};

  Time heard_;
  Time answered_at_ = kNever;
  Time wary_until_ = Time::min();
  Time excused_until_ = Time::min();
  int probes_ = 0;      // Wants sent since it fell silent
  int unanswered_ = 0;  // Wants sent since its last answer
  std::uint32_t wants_heard_ = 0;
  bool pressed_ = true;
  bool asks_seldom_ = false;
  bool is_orphan_ = false;
  bool in_crowd_ = false;
  bool serving_ = true;
  bool lost_ = false;
  bool full_ = false;
  bool slow_ = false;
  bool link_narrow_ = false;
  bool sends_away_ = false;
  bool busy_ = false;
  bool peers_busy_ = false;
  bool out_of_touch_ = false;
  FrameIndex frames_ = 0;  // of a live edition

  BeaconRecord beacons_;
  BeaconRecord answers_;
  bool polls_ = false;
  Time talks_since_ = kNever;  // with no beacon
  int beacons_owed_;           // before its multicast is trusted again
  Reception reception_;
};

}  // namespace kvod::box
