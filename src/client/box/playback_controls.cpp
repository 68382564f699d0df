// The part of a Playback that turns controls into commands, and commands into pictures.
#include "client/box/playback.h"

namespace kvod::box {
namespace {

using Phase = Playout::Phase;

// The node starts its clock at the grant. If the picture cannot start for this long, the two are
// too far apart, and the command is made afresh.
constexpr Duration kRenewal = std::chrono::seconds(2);
constexpr Duration kStale = std::chrono::milliseconds(500);
constexpr Duration kSaveAfterLeap = std::chrono::seconds(2);
constexpr Duration kSameMoment = std::chrono::seconds(2);  // for the acts of two screens
constexpr Duration kOutage = std::chrono::seconds(10);  // of a still picture, while a control waits
constexpr BlockIndex kWorthAPatch = 4;
constexpr Duration kTimeToBridge = std::chrono::milliseconds(700);  // after a control's grant
constexpr Duration kTimeToBridgeSlowly = std::chrono::seconds(4);

// Nobody is told of the box's own play after an interruption until it can take effect.
bool is_unannounced(const Command& command) { return command.automatic && command.id == 0; }

}  // namespace

void Playback::play(Time now) {
  note_control(now);
  const auto* newest = waiting_.newest();
  const bool plays_anyway =
      newest != nullptr ? newest->command.kind != CommandKind::kScan : state() == State::kPlaying;
  if (plays_anyway) return end_rest(now);
  if (const std::optional<FrameIndex> target = waiting_.target()) return jump(now, *target);
  // Calling off a scan that has not begun leaves the picture as it is, so it need not wait.
  if (playout_.phase() == Phase::kPlaying) return obey(now, CommandKind::kPlay);
  if (playout_.played_out()) return waiting_.clear();
  // Play names its frame now, so no earlier command may move the picture first.
  waiting_.clear();
  issue(now, {.kind = CommandKind::kPlay, .frame = playout_.place()});
  if (playout_.phase() == Phase::kScanning) playout_.hold();
}

void Playback::pause(Time now) {
  // An owner that takes up a lost session pauses it again by itself.
  if (!keeper_.is_reconnecting()) note_control(now);
  // A pause needs no film, so a seek that waits for film takes the viewer to its target at once.
  if (const std::optional<Command> seek = waiting_.seek()) {
    playout_.stop(now);
    playout_.move_to(now, seek->frame);
    observer_.took_effect(now, *seek);
  }
  if (playout_.phase() != Phase::kPaused || !waiting_.empty()) obey(now, CommandKind::kPause);
}

void Playback::obey(Time now, CommandKind kind) {
  const Command command = announce(now, {.kind = kind, .frame = playout_.place()});
  waiting_.clear();
  take_effect(now, {command, demand(now)});
}

void Playback::scan(Time now, int speed) {
  note_control(now);
  const Timeline& timeline = title_.timeline;
  const FrameIndex nearest = clamp(origin() + (timeline.frames_per_block - 1) / 2);
  const FrameIndex key_frame = timeline.first_frame(timeline.block_of(nearest));
  // With no picture to keep going, an earlier seek need not show itself first.
  if (playout_.in_gap() || playout_.phase() == Phase::kInterrupted) waiting_.replace();
  issue(now, {.kind = CommandKind::kScan, .frame = key_frame, .speed = speed});
  // A scan that has broken off would come back far from the picture that this one starts at.
  if (playout_.in_gap() && playout_.phase() == Phase::kScanning) playout_.hold();
}

void Playback::skip(Time now, Seconds by) {
  const Timeline& timeline = title_.timeline;
  jump(now, origin() + timeline.frame_at(std::clamp(by, -timeline.length(), timeline.length())));
}

// A skip or a scan does not undo a seek that has yet to show itself.
FrameIndex Playback::origin() const { return waiting_.target().value_or(playout_.place()); }

void Playback::jump(Time now, FrameIndex to) {
  note_control(now);
  issue(now, seek_to(now, to));
}

Command Playback::seek_to(Time now, FrameIndex frame) const {
  const std::optional<FrameIndex> edge = live_edge(now);
  const bool lands_live = edge && frame >= *edge;
  return {.kind = CommandKind::kSeek,
          .frame = lands_live ? *edge : clamp(frame),
          .lands_live = lands_live};
}

void Playback::bookmark(Time now) {
  note_control(now);
  save_stand_in(now);
  saver_.edit_bookmark(now, position(now), SaveKind::kBookmark);
}

void Playback::remove_bookmark(Time now, FrameIndex frame) {
  note_control(now);
  // It may lie beyond the end of a master that has replaced a longer one.
  if (frame >= 0) saver_.edit_bookmark(now, frame, SaveKind::kBookmarkRemoval);
}

void Playback::showing(Time now, FrameIndex frame) { playout_.showing(now, frame); }

void Playback::reached(Place place, std::optional<Time> at) {
  place.frame = clamp(place.frame);
  place.finished &= !title_.timeline.extent.is_planned;
  keeper_.name(place, at);
}

void Playback::key_pressed(Time now) {
  if (!keeper_.is_attended()) next_save_ = now;
  keeper_.key_pressed(now);
}

void Playback::note_control(Time now) {
  if (!keeper_.owner_names_place()) key_pressed(now);
}

void Playback::close(Time now, CloseReason reason) {
  if (keeps_grant() && (reason == CloseReason::kQuit || viewer_leaves_)) {
    saver_.viewer_left(now, reason);
  }
  if (stage_ == Stage::kOver) return;
  if (admitted()) {
    // The store takes this save for unattended, so it must not stand in for those that still wait.
    if (reason == CloseReason::kDisplaced && saver_.has_chosen_place_waiting()) {
      keeper_.left_alone();
    }
    const Place picture{.frame = position(now),
                        .finished = reason == CloseReason::kEnd && !playout_.in_gap()};
    const std::optional<Reached> last = keeper_.choose(picture, playout_.reached_at(now));
    playout_.stop(now);
    wire::Ending how = ending(reason);
    if (!saver_.has_ticket() && !how.keeps_grant()) {
      // The goodbye of a viewing that came back may be all that tells how its earlier play ended.
      how.set_never_played(entry_ != Entry::kReopened);
      how.never_played() ? saver_.use_ticket(ticket_) : go_on_record(now);
    }
    saver_.close(now, last, std::move(how));
    report_harm(now);
    observer_.stopped_at(now, picture.frame);
  }
  // Its grant lets it back in unjudged, so its room must not go to a newcomer meanwhile.
  const bool may_return =
      reason == CloseReason::kSuspended && saver_.has_ticket() && !viewer_leaves_;
  end(may_return ? Goodbye::kSuspended : Goodbye::kLeft);
  observer_.closed(now, reason);
}

void Playback::issue(Time now, const Command& command) {
  if (!waiting_.empty() && is_unannounced(waiting_.newest()->command)) waiting_.clear();
  if (command.kind != CommandKind::kScan) {
    buffer_.keep_ahead_of(title_.timeline.block_of(command.frame));
  }
  // A play that waits may still take effect, at the picture that is held for it.
  if (waiting_.empty()) playout_.release();
  const Command announced = announce(now, command);
  waiting_.add(announced, withholds(now) ? 0 : demand(now));
}

// Each grant takes the feed from the command before. A viewer who keeps pressing would starve them
// all, so the node hears of the next only once the picture has film to last until that one starts.
bool Playback::withholds(Time now) const {
  return now < withholds_until() && playout_.runs_dry(now, longest_start());
}

Duration Playback::longest_start() const {
  if (is_on_narrow_link()) return kRenewal;
  return playout_.slow_start(intake_.large_block_on_line());
}

// A slow line also gains slowly on its picture, once that has started. Behind a node's narrow link
// even a first control can find the picture with too little in hand.
Time Playback::withholds_until() const {
  if (is_on_narrow_link()) return pressed_at_ + kTimeToBridgeSlowly;
  return control_granted_at_ +
         (2 * longest_start() > kTimeToBridge ? kTimeToBridgeSlowly : kTimeToBridge);
}

Command Playback::announce(Time now, Command command) {
  command.id = ++commands_;
  if (!command.automatic) pressed_at_ = now;
  breaker_.end_rest();
  playout_.name_gap(now);
  observer_.commanded(now, command);
  return command;
}

void Playback::start_over(Time now, Command command) {
  waiting_.replace();
  waiting_.add(command, demand(now));
}

bool Playback::grant(Time now, std::uint32_t number) {
  if (!waiting_.grant(now, number)) return false;
  if (waiting_.granted()->command.id != 0) control_granted_at_ = now;
  return true;
}

std::uint32_t Playback::demand(Time now) {
  roaming_->demand(now, ++numbers_);
  return numbers_;
}

// A position is saved only once the picture is there, so a failure never resumes short of it.
void Playback::take_effect(Time now, WaitingCommands::Entry entry) {
  auto& [command, number] = entry;
  current_number_ = number;
  if (start_ms_ == 0) start_ms_ = 1 + (now - opened_at_) / std::chrono::milliseconds(1);
  if (command.id == 0 && playout_.phase() == Phase::kHeld) return playout_.go_on(now);
  const bool comes_back = command.automatic && playout_.phase() == Phase::kInterrupted;
  const bool alone = viewer_may_have_left(now);
  // An automatic command begins at the last picture that the viewer saw, which counts as before.
  if (alone && !command.automatic) keeper_.left_alone();
  playout_.stop(now);
  if (is_unannounced(command)) command = announce(now, command);
  if (command.id != 0) {
    observer_.took_effect(now, command);
    const bool moves = !command.automatic && command.kind != CommandKind::kPause;
    if (command.kind == CommandKind::kPause) save_stand_in(now);
    if (!command.automatic || !options_.decoder) {
      save_place(now, {command.frame}, moves ? now : playout_.reached_at(now));
    } else if (comes_back) {
      save_place(now, {position(now)}, playout_.reached_at(now));
    }
  }
  if (alone) keeper_.left_alone();
  playout_.begin(now, command, live_edge(now));
}

// When a picture comes back, a viewer who has had none for long may be at another screen.
bool Playback::viewer_may_have_left(Time now) const {
  if (playout_.phase() == Phase::kInterrupted) return now > keeper_.heard_at() + kSameMoment;
  return now > std::max(pressed_at_, playout_.reached_at(now).value_or(pressed_at_)) + kOutage;
}

// A viewer who pauses or sets a bookmark before the first picture is only taken to be there.
void Playback::save_stand_in(Time now) {
  if (playout_.reached_at(now) || keeper_.owner_names_place()) return;
  const Place estimate{.frame = position(now), .evidence = Evidence::kFetched};
  if (const auto reached = keeper_.choose(estimate, now)) saver_.save(now, *reached);
}

void Playback::save_place(Time now, Place picture, std::optional<Time> at) {
  const std::optional<Reached> reached = keeper_.choose(picture, at);
  if (!reached) return;
  saver_.save(now, *reached);
  next_save_ = now + to_duration(options_.save_every);
}

// A box that wakes plays on by itself.
void Playback::notice_sleep(Time now) {
  if (saver_.clock().notice_sleep(now)) keeper_.left_alone();
}

void Playback::catch_up(Time now) {
  now_ = std::max(now_, now);
  notice_sleep(now);
  if (!admitted()) return;
  keeper_.advance(now);
  const Phase before = playout_.phase();
  playout_.advance(now);
  if (playout_.over() && waiting_.empty()) return reach_end(now);
  if (playout_.phase() == before) return;
  if (playout_.phase() == Phase::kHeld && waiting_.empty()) current_number_ = demand(now);
  if (playout_.phase() == Phase::kInterrupted) await_film(now);
}

void Playback::await_film(Time now) {
  current_number_ = demand(now);
  const Command resume{.frame = playout_.next(), .automatic = true};
  const bool pressed = !waiting_.empty() && waiting_.newest()->command.id != 0;
  start_over(now, pressed ? waiting_.newest()->command : resume);
}

// A box may hear of a programme's recorded end only once it is there, or beyond it.
void Playback::keep_within_film(Time now) {
  const Extent& extent = title_.timeline.extent;
  if (extent.is_planned) return;
  if (const auto* newest = waiting_.newest(); newest && newest->command.frame >= extent.end) {
    Command command = newest->command;
    command.frame = extent.last();
    waiting_.clear();
    if (!is_unannounced(command)) start_over(now, command);
  }
  if (playout_.next() < extent.end) return;
  const bool is_still = playout_.phase() == Phase::kWaiting || playout_.phase() == Phase::kPaused;
  is_still ? playout_.cue(extent.last()) : playout_.end_here(now);
}

// A planned end may have been moved since this box's node last heard from the store. So the picture
// waits there, as for any film that does not come: see journal/an-end-is-a-recorded-fact.md.
void Playback::reach_end(Time now) {
  if (title_.timeline.extent.is_planned) {
    playout_.interrupt(now, now);
    return await_film(now);
  }
  if (!options_.waits_at_end) return close(now, CloseReason::kEnd);
  playout_.stop(now);
  playout_.cue(clamp(playout_.next()));
  if (waiting_.empty()) current_number_ = demand(now);
  observer_.reached_end(now);
}

bool Playback::can_start(Time now) const {
  const auto* granted = waiting_.granted();
  if (granted == nullptr || !admitted()) return false;
  const Attachment& node = roaming_->current();
  return playout_.ready(now, granted->command, node.reception(),
                        {.slow = node.slow(), .overtaken = granted != waiting_.asked()});
}

void Playback::end_rest(Time now) {
  if (!breaker_.resting()) return;
  breaker_.end_rest();
  roaming_->forget_loss();  // or a line that has healed would fail its trial for its past
  current_number_ = demand(now);
  if (!waiting_.empty()) start_over(now, waiting_.newest()->command);
}

// While the line rests the node is told of a pause, and to the viewer it is as any other outage.
void Playback::mind_line(Time now) {
  if (now >= breaker_.rests_until()) end_rest(now);
  const Reception& reception = roaming_->current().reception();
  const bool suffering = playout_.in_gap() || playout_.stalled() || waiting_.granted() != nullptr ||
                         (breaker_.on_trial() && intake_.lacking());
  if (!breaker_.update(now, suffering && !roaming_->current().link_narrow(), reception)) return;
  current_number_ = demand(now);
  waiting_.grant(now, current_number_);
  observer_.line_failed(now, reception.loss(), breaker_.rests_until() - now);
}

// Play and scans name their own gaps, and an interruption has been told.
void Playback::mind_blank(Time now) {
  const Phase phase = playout_.phase();
  const bool speaks_for_itself =
      phase == Phase::kPlaying || phase == Phase::kScanning || phase == Phase::kInterrupted;
  if (blank_.update(now, !waiting_.empty() && !speaks_for_itself)) {
    observer_.waiting(now, waiting_.newest()->command.frame);
  }
}

// A start that is repeated has given up its stream, and must not wait for another as controls do.
// But all the boxes of a busy node open late.
bool Playback::has_lost_start(Time now) const {
  const bool is_repeated = numbers_ > 1;
  return is_repeated && playout_.opens_late(now) && roaming_ && !roaming_->current().busy();
}

void Playback::follow_playout(Time now) {
  if (const auto* granted = waiting_.granted()) {
    if (can_start(now)) {
      take_effect(now, waiting_.take_granted());
    } else if (granted == waiting_.newest()) {
      if (waiting_.has_used_up(now, kRenewal)) {
        observer_.failed_to_start(now, granted->command.frame);
      }
      if (now >= waiting_.granted_at() + kRenewal) start_over(now, granted->command);
    }
  }
  if (playout_.over() && waiting_.empty()) return reach_end(now);
  // The node hears that an opening is late only with a new command.
  const bool is_queued = !waiting_.empty() && waiting_.granted() == nullptr;
  if (is_queued && has_lost_start(now) && !has_lost_start(roaming_->current().demanded())) {
    start_over(now, waiting_.newest()->command);
  }
  if (waiting_.withheld() && !withholds(now)) waiting_.ask(demand(now));
  if (playout_.phase() == Phase::kRewound && waiting_.empty()) {
    issue(now, {.kind = CommandKind::kPlay, .frame = 0, .automatic = true});
  }
  if (playout_.phase() == Phase::kCaughtUp && waiting_.empty()) {
    Command seek = seek_to(now, kLiveEdge);
    seek.automatic = true;
    issue(now, seek);
  }
  if (playout_.phase() == Phase::kHeld && !playout_.awaits_decoder() && waiting_.empty()) {
    start_over(now, {.frame = playout_.next(), .automatic = true});
  }
  const bool playing = playout_.phase() == Phase::kPlaying;
  if (playing && waiting_.empty() && (live_.take_renewal(now) || node_is_astray(now))) {
    // Playing afresh, as far as the node can tell, sets it right. The viewer sees nothing of it.
    current_number_ = demand(now);
    intake_.count_afresh();
  }
  const bool moves = playing || playout_.phase() == Phase::kScanning || keeper_.has_news();
  // The save at a jump's effect came before the owner could name its place.
  const Duration sooner =
      keeper_.has_leapt() ? to_duration(options_.save_every) - kSaveAfterLeap : Duration();
  if (moves && now + std::max(sooner, Duration()) >= next_save_) {
    save_place(now, {position(now)}, playout_.reached_at(now));
  }
}

// After an outage a node may queue a position that the picture has since left behind, send film
// that has passed as a gap, or count a long stretch as sent that the box must fetch block by block.
bool Playback::node_is_astray(Time now) const {
  const Attachment& node = roaming_->current();
  if (breaker_.resting()) return false;
  if (!node.granted()) return !node.busy() && now - kStale >= node.standing_since();
  if (playout_.in_gap()) return now - kRenewal >= node.standing_since();
  if (node.slow() || !intake_.living_on_repairs()) return false;
  const auto [in_hand, kept] = buffer_.runs_from(title_.timeline.block_of(playout_.next()));
  return kept.from - in_hand.until >= kWorthAPatch;
}

FrameIndex Playback::clamp(FrameIndex frame) const { return title_.timeline.extent.clamp(frame); }

}  // namespace kvod::box
