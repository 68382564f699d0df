#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/core/random.h"
#include "base/core/time.h"
#include "protocol/wire/link.pb.h"

namespace kvod::transport {

// No clock reads over 70 years, and sums of such times cannot overflow.
constexpr bool is_sane_time(std::int64_t nanoseconds) {
  constexpr std::int64_t kMost = std::int64_t{1} << 61;
  return nanoseconds > -kMost && nanoseconds < kMost;
}

// One end of the link between an access node and a server. While it is up, messages arrive once
// and in order. When it goes down all that is on its way is dropped, and the other end is sure to
// go down too before it is up again.
//
// If both ends allow it, the link rests after each sign of life: it has no heartbeat and cannot
// time out, until the rest is over or an end has something to say.
//
// Late is not dead. Each frame says how late its sender has been running, and both ends then wait
// longer in proportion, before they resend a segment and before they give the link up.
class Link {
 public:
  static constexpr Duration kHeartbeat = std::chrono::milliseconds(50);
  // Without news that the peer hears us. A cut in either direction stops that news.
  static constexpr Duration kTimeout = std::chrono::milliseconds(300);
  static constexpr std::size_t kMaxContent = 1280;  // bytes of messages or asks in one frame

  // One of our frames that the peer has answered.
  struct Echo {
    Time sent_at;
    Duration delay;  // on its way there, plus the difference of the clocks
  };

  // What a call brought about, in this order.
  struct Outcome {
    bool went_down = false;
    bool came_up = false;
    std::vector<wire::link::Message> messages;
    std::vector<wire::link::Frame> frames;  // to send
    std::size_t resent = 0;
    std::optional<Echo> echo;
  };

  explicit Link(Random random) : random_(random), incarnation_(random_.next()) {}

  void send(wire::link::Message message);  // dropped unless the link is up
  Outcome receive(Time now, Time arrived, wire::link::Frame frame);
  Outcome advance(Time now);
  Time deadline() const;

  // A frame with no messages, for asks to ride on.
  wire::link::Frame bare_frame(Time now);

  void allow_rest(Time now, Duration rest);
  bool may_rest() const { return rest() > Duration::zero(); }
  // Ends a rest, so that the peer must answer in time.
  void rouse(Time now) { rest_until_ = std::min(rest_until_, now); }
  // The same for a peer that has already been silent to others, so that it is overdue at once.
  void doubt(Time now);
  bool is_overdue(Time now) const;

  // Whether `frame` belongs to the link as it is up now.
  bool carries(const wire::link::Frame& frame) const;

  // What an access node says of its link's way in, as in a Frame.
  struct Intake {
    bool is_full = false;
    bool is_narrow = false;
  };

  void set_lateness(Duration own) { own_lateness_ = own; }
  Duration peer_lateness() const { return peer_lateness_; }
  // How much longer than the quickest of late the peer's last answer was on its way here.
  Duration queue_from_peer() const { return queue_from_peer_; }
  void set_intake(Intake own) { intake_ = own; }
  Intake peers_intake() const { return peers_intake_; }
  bool peer_is_late() const { return peer_lateness_ > Duration::zero(); }
  // How much longer than usual anything from the peer may take. Zero between punctual ends.
  Duration patience() const;
  // The peer is on time, and needs none of that.
  bool is_prompt(Time now) const;
  // So it is not the whole cluster that is short of time, and patience is short.
  void set_others_are_prompt(bool are) { others_are_prompt_ = are; }

  void reset();
  // This process stood still for `pause`, which is no fault of the peer's.
  void forgive(Duration pause) {
    progress_at_ += pause;
    rest_until_ += pause;
    hole_since_ += pause;
  }

  bool up() const { return up_; }
  // The peer's clock minus ours.
  Seconds offset() const { return offset_; }

 private:
  struct Segment {
    wire::link::Frame content;
    Time sent_at;
    Time followed_at = kNever;  // by a later frame, whose echo would prove this one lost
  };

  void hear(Time now, Time arrived, const wire::link::Frame& frame);
  std::optional<Echo> measure(Time now, Time arrived, const wire::link::Frame& frame);
  void accept(Time now, wire::link::Frame frame, Outcome& outcome);
  void resend(Time now, Outcome& outcome);
  void flush(Time now, Outcome& outcome);
  wire::link::Frame frame_of(Time now, const Segment& segment);
  bool can_flush() const;
  bool is_proven_lost(const Segment& segment) const { return echoed_ >= segment.followed_at; }
  Duration lateness() const { return std::max(own_lateness_, peer_lateness_); }
  Time resend_time() const;
  Time heartbeat_time() const;
  Time silent_since() const;
  Duration rest() const { return std::min(own_rest_, peer_rest_); }

  Random random_;
  std::uint64_t incarnation_;
  std::uint64_t peer_incarnation_ = 0;
  bool up_ = false;

  Time spoke_at_ = Time::min();
  Time answer_at_ = kNever;
  Time heard_at_;
  Time peer_sent_at_;  // by its clock
  Time echoed_;        // the newest of our own times that it has echoed
  Time progress_at_;

  Duration own_rest_{};
  Duration peer_rest_{};
  Time rest_until_;

  Duration own_lateness_{};
  Duration peer_lateness_{};
  bool others_are_prompt_ = false;
  Intake intake_;
  Intake peers_intake_;

  Duration round_trip_{};  // the shortest of late
  Seconds offset_ = 0;
  Duration queue_from_peer_{};

  std::deque<wire::link::Message> outbox_;
  std::deque<Segment> unacknowledged_;
  int blind_resends_ = 0;  // in a row, with no sign that the peer has read what came before
  std::uint64_t segments_sent_ = 0;
  std::uint64_t segments_received_ = 0;
  std::map<std::uint64_t, wire::link::Frame> early_;
  Time hole_since_;  // when the segment that those wait for became the next one due
};

}  // namespace kvod::transport
