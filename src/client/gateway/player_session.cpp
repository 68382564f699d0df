#include "client/gateway/player_session.h"

#include <algorithm>
#include <utility>

#include "base/core/error.h"
#include "protocol/auth/grant.h"

namespace kvod::gateway {
namespace {

using namespace std::chrono_literals;
using Signal = Deck::Signal;

// Reports are rounded and take time to arrive, so a moving picture seems to stand for this long.
constexpr Duration kLongestLag = 2500ms;
// Time enough for a viewer with no picture to have gone to another screen.
constexpr Duration kLongOutage = 10s;
constexpr Duration kLongAgo = 1h;

box::Keys keys_after(Duration delay) {
  return {.late_by = delay >= kLongestLag ? delay : Duration{}};
}

}  // namespace

void PlayerSession::press(settop::Press key, Duration delay) {
  deck_.call(keys_after(delay));
  deck_.press(key);
}

void PlayerSession::open(Time now, std::optional<FrameIndex> frame, box::Opening opening) {
  ensure(!is_open(), "a player's session is closed before it opens again");
  const bool is_chosen = opening == box::Opening::kChosen;
  sitting_ = is_chosen ? Sitting{.is_attended = true, .reached_at = now, .heard_at = {now, now}}
                       : Sitting{.may_only_refill = true, .reached_at = now - kLongAgo};
  tuning_ = {.frame = frame, .opening = opening};
  tune_in();
}

void PlayerSession::go_on(std::optional<FrameIndex> frame) {
  ensure(!is_open(), "a player's session is closed before it goes on");
  sitting_.named.reset();
  tuning_ = {.frame = frame, .opening = box::Opening::kReconnect};
  tune_in();
}

void PlayerSession::tune_in() {
  figures_ = {};
  stage_ = Stage::kOpening;
  tuning_.film = order_.title;
  if (const auto granted = auth::Grant::read(order_.grant)) {
    tuning_.film = box::Reopening{granted->title, order_.grant,
                                  order_.name_means_another && !has_been_admitted()};
  }
  deck_.open(tuning_);
}

void PlayerSession::quit() {
  viewer_leaves();
  if (sitting_.saw_the_end) deck_.call(box::CloseReason::kEnd);  // which keeps the grant
  deck_.call(box::CloseReason::kQuit);
}

void PlayerSession::suspend() {
  deck_.call(sitting_.saw_the_end ? box::CloseReason::kEnd : box::CloseReason::kSuspended);
}

void PlayerSession::key_pressed(Duration delay) {
  sitting_.may_only_refill = false;
  if (sitting_.cut_off_for >= kLongOutage) return;
  const box::Keys keys = keys_after(delay);
  sitting_.is_attended = !keys.are_late();
  deck_.call(keys);
  deck_.call(Signal::kKeyPressed);
}

void PlayerSession::key_pressed_since(Time earliest, Duration delay) {
  if (sitting_.is_undated()) sitting_.reached_at = std::max(sitting_.reached_at, earliest);
  key_pressed(delay);
}

void PlayerSession::sought(Time now, Duration delay) {
  sitting_.spares_saved = false;
  sitting_.named.reset();
  sitting_.reported.reset();
  sitting_.reached_at = now - keys_after(delay).late_by;
  sitting_.lull = Lull::kNone;
  key_pressed(delay);
}

// An app may show an advert after it has read the manifest, and that is no outage.
void PlayerSession::set_off(Time now) {
  if (!sitting_.reported) sitting_.reached_at = now;
  fetches();
}

void PlayerSession::began_unasked(std::optional<FrameIndex> found) {
  sitting_.spares_saved = true;
  sitting_.found = found;
  recall_place_to_spare();
}

// A box heeds no call until it is admitted.
void PlayerSession::recall_place_to_spare() {
  if (is_open() && sitting_.spares_saved && !sitting_.saved) deck_.call(Signal::kRecall);
}

void PlayerSession::shows(FrameIndex frame) {
  deck_.call(Deck::Showing{frame});
  if (std::exchange(sitting_.shown, frame).value_or(frame) != frame) plays();
}

void PlayerSession::reports(Time now, const Report& report) {
  if (!is_open()) return;
  const Seconds place = std::clamp(report.place, 0.0, timeline_->length());
  const Seconds played = follow_picture(now, place);
  const Duration still_for = now - sitting_.reached_at - to_duration(played);
  if (still_for > kLongestLag) {
    follow_lull(still_for, report.buffer);
  } else if (played > 0) {
    if (std::exchange(sitting_.lull, Lull::kNone) == Lull::kPause) key_pressed();
    plays();
  }
  if (!std::exchange(sitting_.is_out_of_sight, false)) figures_.watched += played;
  figures_.stalls += report.stalls;
  deck_.call(Deck::PlayerReported{timeline_->frame_at(figures_.watched), figures_.stalls});
  reached({std::min(timeline_->frame_at(place), timeline_->extent.last()),
           place >= timeline_->length() - kLastMoments, Evidence::kReported},
          sitting_.reached_at);
}

// A report may have waited long on its way, so its arrival dates nothing. But the last report was
// made after the one before it had arrived, and the picture has played on from there. Returns by
// how much.
Seconds PlayerSession::follow_picture(Time now, Seconds place) {
  const Seconds moved = place - std::exchange(sitting_.reported, place).value_or(place);
  const Time set_off_at = std::max(sitting_.reached_at, sitting_.heard_at[0].value_or(Time::min()));
  sitting_.heard_at = {sitting_.heard_at[1], now};
  if (moved == 0) return 0;
  const Seconds played = std::clamp(moved, 0.0, to_seconds(now - set_off_at));
  sitting_.reached_at = std::min(now, set_off_at + to_duration(played));
  return played;
}

// A picture that stands with film in hand has been paused, and only a key will move it again.
void PlayerSession::follow_lull(Duration still_for, Report::Buffer buffer) {
  if (buffer == Report::Buffer::kDry) {
    sitting_.lull = Lull::kOutage;
    went_without_film(still_for);
  } else if (buffer == Report::Buffer::kFed && sitting_.lull == Lull::kNone) {
    sitting_.lull = Lull::kPause;
  }
}

void PlayerSession::reached(Place place, Time at) {
  if (!is_open()) return;
  place.finished &= !timeline_->extent.is_planned;
  if (sitting_.may_only_refill || is_short_of_saved_place(place)) return;
  sitting_.saw_the_end = place.finished && (!place.is_estimate() || sitting_.reported);
  if (std::exchange(sitting_.named, place) == place) return;
  deck_.call(Deck::Reached{place, at, sitting_.saw_the_end});
}

bool PlayerSession::is_short_of_saved_place(Place place) const {
  if (!sitting_.spares_saved || place.finished) return false;
  if (!sitting_.saved) return true;
  return place.frame < sitting_.saved && sitting_.found.value_or(*sitting_.saved) == sitting_.saved;
}

void PlayerSession::plays() {
  sitting_.may_only_refill = false;
  deck_.call(Signal::kPlayerPlays);
}

void PlayerSession::takes_film() {
  if (!sitting_.may_only_refill) plays();
}

void PlayerSession::fetches() {
  if (!sitting_.may_only_refill) deck_.call(Signal::kPlayerFetches);
}

void PlayerSession::went_without_film(Duration length) {
  if (length <= kLongestLag) return;
  sitting_.is_attended = false;
  deck_.call(length < kLongOutage ? Deck::Call(Deck::Interrupted{length}) : Signal::kLeftAlone);
}

void PlayerSession::lost_sight() {
  sitting_.is_out_of_sight = true;
  sitting_.is_attended = false;
}

void PlayerSession::was_cut_off(Duration length) {
  sitting_.cut_off_for = length;
  went_without_film(length);
}

void PlayerSession::spoke(Time now) {
  went_without_film(now - std::exchange(sitting_.spoke_at, now).value_or(now));
}

void PlayerSession::recall(const box::Recalled& recalled) {
  if (!sitting_.saved) sitting_.saved = recalled.frame.value_or(0);
  // A player's first news is its admission, which has the bookmarks, or its refusal.
  if (is_open()) player_.recall(recalled);
}

void PlayerSession::tune(const Title& title) {
  timeline_ = title.timeline;
  // The name may come to mean another master, in which the player's frames would be wrong.
  order_.title.clear();
  player_.tune(title);
}

void PlayerSession::tell(const settop::Notice& notice) {
  using enum settop::Notice::Kind;
  const bool has_spent_grant = notice.kind == kRefused && !notice.may_pass() && tuning_.has_grant();
  if (has_spent_grant && !order_.title.empty()) {
    order_.grant.clear();
    return tune_in();
  }
  if (notice.live && timeline_) {
    timeline_->extent = notice.live->extent;
    live_edge_ = Phase::passing(timeline_->time_of(notice.live->edge), notice.live->at);
  }
  if (notice.kind == kAdmitted) {
    stage_ = Stage::kOpen;
    // A box takes every reconnection for unattended.
    if (tuning_.opening == box::Opening::kReconnect && sitting_.is_attended) {
      deck_.call(Signal::kKeyPressed);
    }
    recall_place_to_spare();
  }
  if (notice.kind == kRefused || notice.kind == kClosed) stage_ = Stage::kShut;
  player_.tell(notice);
}

Seconds PlayerSession::furthest_jump(Time now) const {
  // The box's clock may have been set back since it named the edge.
  constexpr Seconds kJumpBehindEdge = 1;
  return std::max(0.0, live_edge(now) - kJumpBehindEdge);
}

}  // namespace kvod::gateway
