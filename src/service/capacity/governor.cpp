#include "service/capacity/governor.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace kvod::capacity {
namespace {

using namespace std::chrono_literals;

// One hiccup, however long, does not make a node late; three in a row do.
constexpr Duration kLate = 15ms;
constexpr Duration kLongestDelay = 60ms;
constexpr int kSmoothing = 8;
constexpr double kSpent = 0.85;
// Through a shortage no longer than this, newcomers wait their turn, and are not refused.
constexpr Duration kHiccup = 1s;
// Newcomers leave the rest of the cores to a storm, to a failure, and to catching up.
constexpr double kMostOfTheCores = 0.875;

// After so long a hold-up, boxes have begun to ask whether the node is alive.
constexpr Duration kNoticed = 100ms;
// A hold-up of this length leaves most of a lead.
constexpr Duration kHarmless = 400ms;
// A turn this long lets a whole block fall due.
constexpr Duration kLongTurn = 500ms;
// With a third of its time to spare, a node takes so many times a pause to send what fell due in
// it.
constexpr int kCatchUpInPauses = 2;
// The first boxes to leave make this node punctual and its peers busy. The others must still go,
// since their film is already overdue.
constexpr Duration kTimeToLeave = 1s;
// If all were held up together, their links have said so by then.
constexpr Duration kTimeToHearOthers = 600ms;

// For each of the crowd. With a quarter of this, boxes that had starved took turns for so long that
// they starved again.
constexpr Rate kKeptFree = from_streams(0.2);
// Once it is on time, the limit is gone in under three seconds.
constexpr double kGrowth = 1.02;
constexpr double kRecovered = 3;

// Streams that are shared go last. They serve many, and cost less than their viewers' asks would.
constexpr double kNeverShed = 0.125;
// So it has shed all that it may before a box has been ten seconds in a gap, and has given up.
constexpr Seconds kHalvedIn = 1.5;
// A stream that comes back needs two seconds of film at once. So they come back no faster than the
// unused time can start them, and all of them take about six seconds.
constexpr Seconds kTakenBackIn = 2.5;
constexpr double kWithItsSpare = 1.1;
constexpr double kBeatsInALoad = 20;

// The budget in which so many streams can go on: it keeps its own square root for starts.
Rate with_headroom(Rate streams) {
  const double root = 0.5 + std::sqrt(0.25 + to_streams(streams));
  return from_streams(root * root);
}

}  // namespace

void Governor::review(Time now, const Signs& signs, const ProcessorMeter& processors,
                      const Load& load) {
  signs_ = signs;
  const bool strained = processors.strain() > kSpent;
  spent_ = strained && std::min(load.crowd, processors.viewers()) >= kFewestThatStrain;
  crowd_ = spent_ || load.crowd >= kCrowd || has_shed();
  cores_full_ = crowd_ && processors.cores_used() > kMostOfTheCores;
  delay_ += (std::min(std::max(signs.lag, signs.delay), kLongestDelay) - delay_) / kSmoothing;
  // One long hold-up counts for little, since it is over.
  const Duration beat = kBeat + std::clamp<Duration>(signs.lag, 0ms, 2 * kBeat);
  short_for_ = std::clamp<Duration>(short_for_ + (is_late() || strained ? beat : -beat / 2), 0s,
                                    2 * kHiccup);

  limit_.starts = is_late() && spent_ ? least_starts(load.crowd) : Rate::unlimited();
  if (signs.film.is_on_time() && (!has_shed() || load.lasting > carried_)) {
    carried_ += (load.lasting - carried_) / kBeatsInALoad;
  }
  if (!has_shed() && !is_late()) ease_streams();
  if (!has_shed() && is_late() && crowd_) hold_streams(load);
  if (is_saturated(now)) stop_at(load.lasting);
  const bool sheds = must_shed(now);
  if (sheds) shed(load.lasting, beat);
  if (!sheds && may_take_back()) take_back(kBeat + std::clamp<Duration>(signs.lag, 0ms, kHarmless));
  state_ = sheds ? State::kShedding : judge(now);
}

// A start costs as much as seconds of normal play, and starts are leased from what is free. So a
// late node gives up nearly all that is free.
void Governor::hold_streams(const Load& load) {
  const Rate surplus = load.free - kKeptFree * static_cast<double>(load.crowd);
  held_at_ = limit_.streams = std::max(load.streams - std::max(Rate{}, surplus), kOneStream);
}

void Governor::ease_streams() {
  if (!is_limited()) return;
  limit_.streams *= kGrowth;
  if (limit_.streams > kRecovered * held_at_) limit_.streams = Rate::unlimited();
}

// A stream that a server refuses is asked of another. A box that a node refuses has no picture
// until it has moved, so a node goes on until it must shed.
bool Governor::is_saturated(Time now) const {
  if (role_ != Role::kServer || !crowd_ || !is_late() || short_for_ < kHiccup) return false;
  const bool falls_back = signs_.film.behind || signs_.lag >= (has_shed() ? kLongTurn : kNoticed);
  return falls_back && now >= catches_up_until_;
}

void Governor::stop_at(Rate lasting) {
  shed_from_ = with_headroom(carried_);
  limit_.streams =
      std::min(limit_.streams, with_headroom(std::max(lasting, kNeverShed * carried_)));
}

bool Governor::must_shed(Time now) const {
  return signs_.film.loses_ground && signs_.film.misses_pictures && crowd_ && rations_asks() &&
         now >= catches_up_until_;
}

void Governor::shed(Rate lasting, Duration beat) {
  stop_at(lasting);
  const Rate least = std::min(limit_.streams, with_headroom(kNeverShed * carried_));
  limit_.streams = std::max(least, limit_.streams * std::exp2(-to_seconds(beat) / kHalvedIn));
}

// Servers that are nearly full are never quite punctual, so their film is the judge.
bool Governor::may_take_back() const {
  if (!has_shed()) return false;
  if (role_ == Role::kServer) return !signs_.film.behind && signs_.lag < kLongTurn;
  return !is_late() &&
         (signs_.held_up < kBeat || (signs_.film.is_on_time() && signs_.held_up < kHarmless));
}

void Governor::take_back(Duration elapsed) {
  const Rate lacking = std::max(Rate{}, kWithItsSpare * shed_from_ - limit_.streams);
  limit_.streams += lacking * (to_seconds(elapsed) / kTakenBackIn);
  if (limit_.streams > shed_from_ && signs_.lag < kNoticed) {
    held_at_ = std::exchange(shed_from_, {});
  }
}

Governor::State Governor::judge(Time now) const {
  if (has_shed()) return State::kRecovering;
  if (is_limited() || spent_) return short_for_ >= kHiccup ? State::kOverloaded : State::kBusy;
  const bool held_up = signs_.held_up >= kNoticed || now < catches_up_until_;
  return held_up && crowd_ ? State::kCatchingUp : State::kPunctual;
}

void Governor::compare(Time now, const Neighbors& neighbors) {
  neighbors_ = neighbors;
  const bool straggles = is_short_of_time() && neighbors.peers_have_time && neighbors.late_alone;
  straggles_since_ = straggles ? std::min(straggles_since_, now) : kNever;
  if (straggles_since_ <= now - kTimeToHearOthers) aside_until_ = now + kTimeToLeave;
}

void Governor::stood_still(Time now, Duration pause) {
  catches_up_until_ = now + kCatchUpInPauses * pause;
}

void Governor::note_backlog() { delay_ += (kLongestDelay - delay_) / 4; }

bool Governor::is_late() const { return delay_ > kLate; }

bool Governor::is_held_up() const { return crowd_ && signs_.held_up >= kNoticed; }

// A slow node's newcomers have been sent to its peers, and would fill it if they all came home.
bool Governor::admits_homecomings() const {
  return state_ < State::kOverloaded && !(neighbors_.full_by_itself && has_open_peers());
}

bool Governor::admits_newcomers() const {
  return admits_homecomings() && !neighbors_.fully_booked && !cores_full_;
}

bool Governor::delays_film(Time now) const {
  return is_short_of_time() && (is_limited() || signs_.film.misses_pictures ||
                                signs_.held_up >= kNoticed || now < catches_up_until_);
}

// The boxes' leads cover a hiccup, if all share it. After a standstill they wait for all their
// film.
bool Governor::rations_film(Time now) const {
  return (short_for_ >= kHiccup || signs_.film.misses_pictures) && is_limited() &&
         now >= catches_up_until_;
}

Troubles Governor::troubles() const {
  if (!is_limited()) return {};
  return {{"cpu_short",
           fmt::format("it is short of processor time, so it takes no more than {:.0f} streams",
                       to_streams(limit_.streams)),
           is_late() ? Trouble::Grade::kFault : Trouble::Grade::kNotice}};
}

}  // namespace kvod::capacity
