#include "protocol/transport/link/link.h"

#include <algorithm>
#include <array>

#include "base/core/backoff.h"
#include "protocol/transport/measure/lateness.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;
using wire::link::Frame;

constexpr Duration kAckDelay = 4ms;
constexpr Backoff kResend{20ms, 320ms};
// A frame and its answer wait for a turn at each end, and the next turns may be longer than the
// last.
constexpr int kPatienceInHoldUps = 8;
constexpr Duration kMostPatience = 3s - Link::kTimeout;
// Well inside a box's lead, so that the others can take over unseen.
constexpr Duration kPatienceWithOne = 1s - Link::kTimeout;
// Once a heartbeat is overdue we probe fast, so that a burst of loss is not taken for a failure.
constexpr Duration kOverdue = 120ms;
constexpr Duration kProbe = 5ms;
// Dozens of resends. A peer that leaves a hole for so long does not know that it owes the segment.
constexpr Duration kLongestHole = 1s;

constexpr std::size_t kWindow = 128;  // segments
constexpr std::size_t kResendBurst = 8;
constexpr std::size_t kMaxOutbox = 100'000;  // a peer so far behind is better started afresh
constexpr std::size_t kFieldBytes = 3;       // a message's tag and length

constexpr Duration kRoundTripAging = 20us;  // for each sample, so that a longer path is learnt

Time time_of(std::int64_t nanoseconds) { return Time(Duration(nanoseconds)); }

Duration lateness_of(const Frame& frame) {
  return std::min<Duration>(std::chrono::milliseconds(frame.late_ms()), Lateness::kMost);
}

Duration patience_for(Duration lateness) {
  return std::min(kPatienceInHoldUps * lateness, kMostPatience);
}

bool has_sane_times(const Frame& frame) {
  return std::ranges::all_of(std::array{frame.sent_ns(), frame.echo_ns(), frame.echo_held_ns()},
                             is_sane_time);
}

}  // namespace

void Link::send(wire::link::Message message) {
  if (up_) outbox_.push_back(std::move(message));
}

bool Link::carries(const Frame& frame) const {
  return up_ && frame.incarnation() == peer_incarnation_ &&
         frame.peer_incarnation() == incarnation_;
}

Link::Outcome Link::receive(Time now, Time arrived, Frame frame) {
  Outcome outcome;
  if (!has_sane_times(frame)) return outcome;
  // Only a frame that has lately heard this very incarnation can be trusted not to be an old one.
  const Duration lately = kTimeout + patience_for(std::max(own_lateness_, lateness_of(frame)));
  const bool hears_us =
      frame.peer_incarnation() == incarnation_ && time_of(frame.echo_ns()) > now - lately;
  // A peer that counts a segment which we have yet to send would drop the true one as a repeat.
  if (up_ && (!carries(frame) || frame.received() > segments_sent_)) {
    rouse(now);
    if (!hears_us) return outcome;
    reset();
    outcome.went_down = true;
  }
  hear(now, arrived, frame);
  if (!up_ && hears_us && !outcome.went_down) {
    up_ = outcome.came_up = true;
    echoed_ = Time::min();
    round_trip_ = kTimeout;
    answer_at_ = now;
  }
  if (up_) {
    outcome.echo = measure(now, arrived, frame);
    if (may_rest() && !frame.resting()) answer_at_ = std::min(answer_at_, now + kAckDelay);
    accept(now, std::move(frame), outcome);
  }
  return outcome;
}

void Link::hear(Time now, Time arrived, const Frame& frame) {
  if (frame.incarnation() != peer_incarnation_) {
    peer_incarnation_ = frame.incarnation();
    answer_at_ = now;
  } else if (time_of(frame.sent_ns()) < peer_sent_at_) {
    return;
  }
  peer_sent_at_ = time_of(frame.sent_ns());
  heard_at_ = arrived;
  peer_rest_ = std::chrono::milliseconds(frame.rest_ms());
  peer_lateness_ = lateness_of(frame);
  peers_intake_ = {frame.intake_full(), frame.intake_narrow()};
  rouse(now + rest());
}

std::optional<Link::Echo> Link::measure(Time now, Time arrived, const Frame& frame) {
  const Time echo = time_of(frame.echo_ns());
  if (echo <= echoed_) return std::nullopt;
  echoed_ = echo;
  progress_at_ = rest_until_ = now;
  // Links that came up together are not to wake together.
  if (may_rest()) rest_until_ += to_duration(to_seconds(rest()) * random_.between(0.75, 1));

  // As in NTP, the quickest round trips say the most about the peer's clock.
  const Duration round_trip = std::max(arrived - echo - Duration(frame.echo_held_ns()), 0ns);
  round_trip_ += kRoundTripAging;
  if (round_trip <= round_trip_) {
    round_trip_ = round_trip;
    offset_ = to_seconds(time_of(frame.sent_ns()) + round_trip / 2 - arrived);
  }
  queue_from_peer_ = arrived + to_duration(offset_) - time_of(frame.sent_ns()) - round_trip_ / 2;
  return Echo{echo, time_of(frame.sent_ns() - frame.echo_held_ns()) - echo};
}

void Link::accept(Time now, Frame frame, Outcome& outcome) {
  while (!unacknowledged_.empty() &&
         unacknowledged_.front().content.segment() <= frame.received()) {
    unacknowledged_.pop_front();
    blind_resends_ = 0;
  }
  const std::uint64_t segment = frame.segment();
  if (segment == 0) return;
  answer_at_ = std::min(answer_at_, now + kAckDelay);
  if (segment > segments_received_ && segment <= segments_received_ + kWindow) {
    if (early_.empty()) hole_since_ = now;
    early_[segment] = std::move(frame);
  }
  while (auto next = early_.extract(segments_received_ + 1)) {
    ++segments_received_;
    hole_since_ = now;
    std::ranges::move(*next.mapped().mutable_messages(), std::back_inserter(outcome.messages));
  }
}

Link::Outcome Link::advance(Time now) {
  Outcome outcome;
  const bool blocked = !early_.empty() && now >= hole_since_ + kLongestHole + patience();
  if (up_ && (now >= silent_since() + kTimeout || outbox_.size() > kMaxOutbox || blocked)) {
    reset();
    outcome.went_down = true;
  }
  if (now >= resend_time()) resend(now, outcome);
  flush(now, outcome);
  if (now >= std::min(answer_at_, heartbeat_time())) outcome.frames.push_back(bare_frame(now));
  return outcome;
}

// A peer that is late, or overdue, has probably yet to read the segments, and has all its other
// links' resends to read too.
void Link::resend(Time now, Outcome& outcome) {
  const bool lost = is_proven_lost(unacknowledged_.front());
  const bool unread = is_overdue(now) || (!lost && lateness() > Duration::zero());
  blind_resends_ = lost ? 0 : blind_resends_ + 1;
  outcome.resent = std::min(unread ? 1 : kResendBurst, unacknowledged_.size());
  for (std::size_t i = 0; i < outcome.resent; ++i) {
    Segment& segment = unacknowledged_[i];
    segment.sent_at = now;
    segment.followed_at = kNever;
    outcome.frames.push_back(frame_of(now, segment));
  }
}

void Link::flush(Time now, Outcome& outcome) {
  while (can_flush()) {
    Segment& segment = unacknowledged_.emplace_back(Segment{{}, now});
    segment.content.set_segment(++segments_sent_);
    for (std::size_t bytes = 0; !outbox_.empty(); outbox_.pop_front()) {
      bytes += outbox_.front().ByteSizeLong() + kFieldBytes;
      if (bytes > kMaxContent) break;
      *segment.content.add_messages() = std::move(outbox_.front());
    }
    outcome.frames.push_back(frame_of(now, segment));
  }
}

Frame Link::bare_frame(Time now) {
  Frame frame;
  frame.set_incarnation(incarnation_);
  frame.set_peer_incarnation(peer_incarnation_);
  frame.set_sent_ns(now.time_since_epoch().count());
  frame.set_echo_ns(peer_sent_at_.time_since_epoch().count());
  frame.set_echo_held_ns((now - heard_at_).count());
  frame.set_received(segments_received_);
  frame.set_rest_ms(std::chrono::floor<std::chrono::milliseconds>(own_rest_).count());
  frame.set_resting(now < rest_until_);
  frame.set_intake_full(intake_.is_full);
  frame.set_intake_narrow(intake_.is_narrow);
  frame.set_late_ms(std::chrono::ceil<std::chrono::milliseconds>(own_lateness_).count());
  if (!unacknowledged_.empty() && now > unacknowledged_.front().sent_at) {
    unacknowledged_.front().followed_at = std::min(unacknowledged_.front().followed_at, now);
  }
  spoke_at_ = now;
  answer_at_ = kNever;
  return frame;
}

Frame Link::frame_of(Time now, const Segment& segment) {
  rouse(now);
  Frame frame = bare_frame(now);
  frame.MergeFrom(segment.content);
  return frame;
}

void Link::reset() {
  Link fresh(random_);
  fresh.own_rest_ = own_rest_;
  fresh.own_lateness_ = own_lateness_;
  *this = std::move(fresh);
}

Duration Link::patience() const {
  return std::min(patience_for(lateness()), others_are_prompt_ ? kPatienceWithOne : kMostPatience);
}

bool Link::is_prompt(Time now) const {
  return up_ && !peer_is_late() && now < silent_since() - patience() + kOverdue;
}

void Link::allow_rest(Time now, Duration rest) {
  own_rest_ = rest;
  rouse(now + rest);
}

// Whoever found the peer overdue has spent the patience that a lone peer gets.
void Link::doubt(Time now) {
  rouse(now + kHeartbeat - kOverdue - (others_are_prompt_ ? patience() : Duration::zero()));
}

bool Link::is_overdue(Time now) const { return up_ && now >= silent_since() + kOverdue; }

// The end of a rest counts as the first heartbeat that may go unanswered. Silence that lateness
// explains does not count.
Time Link::silent_since() const {
  return std::max(progress_at_, rest_until_ - kHeartbeat) + patience();
}

bool Link::can_flush() const { return !outbox_.empty() && unacknowledged_.size() < kWindow; }

Time Link::resend_time() const {
  if (unacknowledged_.empty()) return kNever;
  const Segment& oldest = unacknowledged_.front();
  const Time answer_due = oldest.sent_at + round_trip_;
  // Between punctual ends no answer means a loss, and the timeout soon ends resends that are in
  // vain.
  if (lateness() == Duration::zero() || is_proven_lost(oldest)) return answer_due + kResend.first;
  Random jitter(incarnation_ + oldest.content.segment(), blind_resends_);
  return answer_due + kResend.beyond(lateness() / 2).wait(blind_resends_ - 1, jitter);
}

Time Link::heartbeat_time() const {
  const Time usual = std::max(spoke_at_ + kHeartbeat, rest_until_);
  return up_ ? std::min(usual, std::max(silent_since() + kOverdue, spoke_at_ + kProbe)) : usual;
}

Time Link::deadline() const {
  if (can_flush()) return spoke_at_;
  return std::min(
      {answer_at_, heartbeat_time(), resend_time(), up_ ? silent_since() + kTimeout : kNever});
}

}  // namespace kvod::transport
