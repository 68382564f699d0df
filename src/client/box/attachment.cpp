#include "client/box/attachment.h"

#include <algorithm>

#include "base/core/backoff.h"
#include "protocol/wire/location.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRepeat = 30ms;
constexpr Duration kSlowRepeat = 250ms;
constexpr Duration kCrowdRepeat = 500ms;
constexpr Duration kPoll = 20ms;  // so that jitter leaves no break in the answers
constexpr Duration kAnswerWait = 100ms;
constexpr Backoff kBusyRepeat{500ms, 2s};
constexpr Duration kKeepAlive = 1s;
// Short enough to find a node deaf, and move, before that node ends the session.
constexpr Duration kPatientKeepAlive = 2s;

// Three beacons missed may be a burst of loss, or this box's own lateness, so the node is asked
// before it is given up. Counting tries instead of time is what makes a late box safe.
constexpr Duration kSilence = 160ms;
constexpr int kProbes = 4;
// A box that is not pressed for film waits until a block should have come, which no burst of loss
// swallows, and keeps quiet for most of that time.
constexpr Duration kPatientSilence = 340ms;
constexpr int kPatientProbes = 6;
constexpr int kDeafAfter = 16;
// A node that was only late is asked by all its boxes at once, which makes it later still. So after
// a false alarm a box allows a longer silence for a while.
constexpr Duration kSilenceAfterAlarm = 3 * kSilence;
constexpr Duration kAlarmRemembered = 10s;
// A box that is held up again and again must still find a dead node, so excuses are far apart.
constexpr Duration kHeldUp = 250ms;
constexpr Duration kLongestExcuse = 1500ms;
constexpr Duration kExcusesApart = 3s;

// A node that talks for so long with no beacon is alive, and its multicast does not come here.
constexpr Duration kNoBeacon = 450ms;
constexpr Duration kNoBeaconWhenBusy = 3 * kNoBeacon;  // a false alarm costs the node a start
constexpr int kBeaconsToTrust = 20;

}  // namespace

Attachment::Attachment(Time now, Node node, std::uint32_t command, Uplink& uplink, Random& jitter,
                       bool hears_multicast)
    : node_(node),
      uplink_(uplink),
      jitter_(jitter),
      groups_(uplink.network()),
      command_(command),
      demanded_(now),
      sent_(now),
      heard_(now),
      beacons_owed_(hears_multicast ? 0 : 1) {}

void Attachment::demand(Time now, std::uint32_t command) {
  notice_hold_up(now);
  command_ = command;
  demanded_ = now;
  standing_since_ = kNever;
  copies_owed_ = 2;
  repeats_ = 0;
  in_crowd_ = false;
}

void Attachment::ask_as_one_of_a_crowd() {
  in_crowd_ = true;
  copies_owed_ = 1;
}

void Attachment::notice_hold_up(Time now) {
  // A punctual box would have heard from the node by then, or asked.
  const Duration held_up = now - std::max(heard_, sent_) - kSilenceAfterAlarm;
  if (held_up < kHeldUp || now < excused_until_ + kExcusesApart) return;
  excused_until_ = now + std::min(held_up, kLongestExcuse);
  wary_until_ = now + kAlarmRemembered;
  heard_ = now;
  talks_since_ = kNever;
}

Time Attachment::quiet_at() const { return heard_ + kSilence; }

void Attachment::note_lost(Time now) {
  notice_hold_up(now);
  lost_ = now >= quiet_at();
}

Time Attachment::want_due() const {
  if (unanswered_ > kDeafAfter) return repeat_due();
  return std::min(repeat_due(), std::max(silent_at(), sent_ + kRepeat));
}

Time Attachment::repeat_due() const {
  if (copies_owed_ > 0) return sent_;
  if (unanswered_ > kDeafAfter) return sent_ + kSlowRepeat;
  Duration interval = pressed_ && !busy_ ? kKeepAlive : kPatientKeepAlive;
  if (unanswered_ > 0) interval = kAnswerWait;
  const bool is_queued = standing_since_ != kNever;
  if (!granted() && (in_crowd_ || (asks_seldom_ && is_queued))) {
    interval = std::min(interval, kCrowdRepeat);
  } else if (!granted()) {
    interval = std::min(interval, std::clamp((sent_ - demanded_) / 8, kRepeat, kSlowRepeat));
  }
  if (polls_ && !beacons_.ever_heard()) interval = std::min(interval, kPoll);
  if (is_late(sent_)) interval = std::max(interval, busy_repeat_);
  // A busy node drops what it has not read by then. A box that backed off would lose its picture.
  if (is_orphan_ && answered_at_ == kNever) interval = std::min(interval, kSlowRepeat);
  return sent_ + interval;
}

void Attachment::send(Time now, wire::Want want) {
  wire::FromBox message;
  want.set_groups_seen(groups_version_);
  want.set_no_multicast(!hears_multicast());
  want.set_film_damaged(reception_.keeps_spoiling());
  *message.mutable_want() = std::move(want);
  for (int copies = std::max(std::exchange(copies_owed_, 0), 1); copies > 0; --copies) {
    uplink_.send(node_.address, message);
  }
  // Wants that follow each other within a round trip prove nothing.
  if (now >= sent_ + kRepeat || unanswered_ == 0) {
    ++unanswered_;
    if (now >= silent_at()) ++probes_;
  }
  sent_ = now;
  busy_repeat_ = kBusyRepeat.wait(granted() ? unanswered_ - 1 : busy_ ? repeats_++ : 0, jitter_);
}

void Attachment::say_goodbye(std::uint64_t session, Goodbye why) {
  wire::FromBox message;
  message.mutable_leave()->set_session(session);
  message.mutable_leave()->set_fled(why == Goodbye::kFled);
  message.mutable_leave()->set_may_return(why == Goodbye::kSuspended);
  uplink_.send(node_.address, message);
  uplink_.send(node_.address, message);
}

void Attachment::heard(Time now) {
  notice_hold_up(now);
  if (std::exchange(probes_, 0) > 0) wary_until_ = now + kAlarmRemembered;
  heard_ = now;
  lost_ = false;
}

void Attachment::heard_talking(Time now) {
  // A box that was frozen finds its messages waiting, and its beacons perhaps behind them.
  if (now > heard_ + 2 * kSilenceAfterAlarm) talks_since_ = kNever;
  heard(now);
  talks_since_ = std::min(talks_since_, now);
  if (now < talks_since_ + (busy_ ? kNoBeaconWhenBusy : kNoBeacon)) return;
  if (hears_multicast()) copies_owed_ = 2;
  beacons_owed_ = kBeaconsToTrust;
}

void Attachment::receive(Time now, const wire::Packets& packets) {
  heard_talking(now);
  reception_.count(now, packets);
}

Time Attachment::silent_at() const {
  if (busy_ || asks_seldom_ || heard_ < wary_until_) return heard_ + kSilenceAfterAlarm;
  return heard_ + (pressed_ ? kSilence : kPatientSilence);
}

void Attachment::receive(Time now, const wire::Status& status) {
  heard_talking(now);
  answered_at_ = std::min(answered_at_, now);
  answers_.heard(now);
  if (status.has_standby()) standby_ = AccessId{status.standby()};
  // A node speaks unasked only until it hears that its groups are joined, and holds film back.
  const bool prompted = unanswered_ == 0 && now >= sent_ + kRepeat;
  // A box of a crowd leaves its first answer and its grant unanswered, unless they name a group.
  const bool needs_no_answer = in_crowd_ && !granted() && status.groups().empty();
  if ((prompted || groups_version_ != status.groups_version()) && !needs_no_answer) {
    copies_owed_ = std::max(copies_owed_, 1);
  }
  // One that is only repeated does not show that the node hears the box. A node that keeps no
  // session for it has no count, and repeats nothing.
  const bool answers = status.wants_heard() != wants_heard_ || status.wants_heard() == 0;
  wants_heard_ = status.wants_heard();
  const bool news =
      (answers && unanswered_ > kProbes) || granted() != (status.granted() >= command_);
  if (news || standing_since_ == kNever) standing_since_ = now;
  if (answers) unanswered_ = 0;
  sends_away_ = status.go_elsewhere();
  full_ = status.full();
  link_narrow_ = status.link_narrow();
  slow_ = status.slow();
  out_of_touch_ = status.out_of_touch();
  frames_ = status.frames();
  if (!hears_multicast()) {
    busy_ = status.busy();
    peers_busy_ = status.peers_busy();
  }
  // The latest word counts, not the highest: a node that has restarted counts from nothing.
  granted_ = status.granted();
  follow(status);
}

void Attachment::receive(Time now, const wire::Beacon& beacon) {
  serving_ = beacon.serving();
  busy_ = beacon.busy();
  peers_busy_ = beacon.peers_busy();
  beacons_.heard(now);
  talks_since_ = kNever;
  if (beacons_owed_ == 1) copies_owed_ = 2;
  beacons_owed_ = std::max(0, beacons_owed_ - 1);
  heard(now);
}

void Attachment::follow(const wire::Status& status) {
  Memberships::Sources groups;
  for (const wire::Location& group : status.groups()) groups[address_of(group)] = node_.address;
  groups_.change_to(std::move(groups));
  groups_version_ = status.groups_version();
}

bool Attachment::misses_beacon() const { return beacons_owed_ == kBeaconsToTrust; }

bool Attachment::falters(Time now) const {
  return probes_ > 0 || now + kAlarmRemembered < wary_until_ + 1s;
}

bool Attachment::is_silent() const {
  return lost_ || probes_ > (pressed_ ? kProbes : kPatientProbes) || unanswered_ > kDeafAfter;
}

}  // namespace kvod::box
