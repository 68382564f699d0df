// The part of a Session that turns controls into commands, and commands into pictures.
#include "box/session.h"

namespace kvod::box {
namespace {

using Phase = Playout::Phase;

// The node starts its clock at the grant. If the picture cannot start for this long, the two are
// too far apart, and the command is made afresh.
constexpr Duration kRenewal = std::chrono::seconds(2);

}  // namespace

void Session::play(Time now) {
  if (waiting_ ? waiting_->command.kind != CommandKind::kScan
               : playout_.phase() == Phase::kPlaying) {
    return;
  }
  // Calling off a scan that has not begun leaves the picture as it is, so it need not wait.
  if (playout_.phase() == Phase::kPlaying) return obey(now, CommandKind::kPlay);
  issue(now, CommandKind::kPlay, playout_.next());
  if (playout_.phase() == Phase::kScanning) playout_.hold();
}

void Session::pause(Time now) {
  if (playout_.phase() != Phase::kPaused || waiting_) obey(now, CommandKind::kPause);
}

void Session::obey(Time now, CommandKind kind) {
  const Command command{++commands_, kind, playout_.next()};
  observer_.commanded(now, command);
  current_number_ = demand(now);
  take_effect(now, command);
}

void Session::scan(Time now, int speed) {
  const Timeline& timeline = title_.timeline;
  const FrameIndex nearest = clamp(playout_.next() + (timeline.frames_per_block - 1) / 2);
  issue(now, CommandKind::kScan, timeline.first_frame(timeline.block_of(nearest)), speed);
}

void Session::skip(Time now, Seconds by) {
  const Timeline& timeline = title_.timeline;
  const bool seeking = waiting_ && waiting_->command.kind == CommandKind::kSeek;
  const FrameIndex from = seeking ? waiting_->command.frame : playout_.next();
  jump(now, from + timeline.frame_at(std::clamp(by, -timeline.length(), timeline.length())));
}

void Session::jump(Time now, FrameIndex to) { issue(now, CommandKind::kSeek, clamp(to)); }

void Session::bookmark(Time now) { saver_.save(now, position(now), SaveKind::kBookmark); }

void Session::close(Time now, CloseReason reason) {
  if (stage_ == Stage::kOver) return;
  if (admitted()) {
    // A film that was seen to its end starts over next time.
    const FrameIndex frame = reason == CloseReason::kEnd ? 0 : position(now);
    playout_.stop(now);
    saver_.close(now, frame);
  }
  end();
  observer_.closed(now, reason);
}

void Session::issue(Time now, CommandKind kind, FrameIndex frame, int speed) {
  const Command command{++commands_, kind, frame, speed};
  playout_.release();
  observer_.commanded(now, command);
  await(now, command);
}

void Session::await(Time now, Command command) { waiting_ = {command, demand(now)}; }

std::uint32_t Session::demand(Time now) {
  roaming_->demand(now, ++numbers_);
  return numbers_;
}

// A position is saved only once the picture is there, so a failure never resumes short of it.
void Session::take_effect(Time now, Command command) {
  waiting_.reset();
  playout_.stop(now);
  if (command.automatic && command.id == 0) {
    command.id = ++commands_;
    observer_.commanded(now, command);
  }
  if (command.id != 0) {
    observer_.took_effect(now, command);
    saver_.save(now, command.frame, SaveKind::kPosition);
  }
  next_save_ = now + to_duration(options_.save_every);
  playout_.begin(now, command);
}

void Session::catch_up(Time now) {
  if (!admitted()) return;
  const Phase before = playout_.phase();
  playout_.advance(now);
  if (playout_.phase() == Phase::kEnded) return close(now, CloseReason::kEnd);
  if (playout_.phase() == Phase::kInterrupted && before != Phase::kInterrupted) {
    // Nobody is told of this play until it can take effect.
    const Command resume{0, CommandKind::kPlay, playout_.next(), 1, true};
    current_number_ = demand(now);
    await(now, waiting_ ? waiting_->command : resume);
  }
}

void Session::follow_playout(Time now) {
  if (waiting_ && waiting_->granted) {
    if (playout_.ready(waiting_->command)) {
      current_number_ = waiting_->number;
      take_effect(now, waiting_->command);
    } else if (now >= *waiting_->granted + kRenewal) {
      waiting_ = {waiting_->command, demand(now), now};
    }
  }
  if (playout_.phase() == Phase::kEnded) return close(now, CloseReason::kEnd);
  if (playout_.phase() == Phase::kRewound && !waiting_) {
    const Command command{++commands_, CommandKind::kPlay, 0, 1, true};
    observer_.commanded(now, command);
    await(now, command);
  }
  if (playout_.phase() == Phase::kPlaying && now >= next_save_) {
    next_save_ = now + to_duration(options_.save_every);
    saver_.save(now, position(now), SaveKind::kPosition);
  }
}

FrameIndex Session::clamp(FrameIndex frame) const {
  return std::clamp<FrameIndex>(frame, 0, title_.timeline.frames - 1);
}

}  // namespace kvod::box
