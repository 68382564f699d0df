// The part of a Playback that describes the viewing to nodes.
#include "base/core/program.h"
#include "client/box/playback.h"

namespace kvod::box {
namespace {

using Phase = Playout::Phase;

wire::Mode mode_of(Phase phase) {
  if (phase == Phase::kPlaying) return wire::PLAY;
  return phase == Phase::kScanning || phase == Phase::kRewound || phase == Phase::kCaughtUp
             ? wire::SCAN
             : wire::PAUSE;
}

}  // namespace

// Something that any node may be asked for, in the mode that the session is in.
Piece Playback::sample() const {
  const wire::Track track =
      mode_of(playout_.phase()) == wire::SCAN ? wire::Track::kScan : wire::Track::kPlay;
  return intake_.first_lacking().value_or(
      Piece{track, title_.timeline.block_of(clamp(playout_.next() - 1))});
}

wire::Tally Playback::tally() const {
  wire::Tally tally;
  tally.set_began_ms(began_ms_);
  tally.set_moves(moves_ + check_in_.moves());
  tally.set_age_ms((held_up_ + saver_.clock().age(now_)) / std::chrono::milliseconds(1));
  tally.set_frames_played(frames_delivered_.value_or(playout_.frames_played()));
  if (!options_.owner_names_place) return tally;
  wire::PlayerTally& player = *tally.mutable_player();
  if (player_figures_.frames_watched) player.set_frames_watched(*player_figures_.frames_watched);
  if (player_figures_.stalls) player.set_stalls(*player_figures_.stalls);
  return tally;
}

wire::Harm Playback::harm() const {
  wire::Harm harm;
  harm.set_stalls(playout_.stalls());
  harm.set_gap_frames(playout_.gap_frames());
  harm.set_line_failures(breaker_.trips());
  return harm;
}

void Playback::hear_of_count(const wire::Harm& counted) {
  harm_counted_.set_stalls(std::max(harm_counted_.stalls(), counted.stalls()));
  harm_counted_.set_gap_frames(std::max(harm_counted_.gap_frames(), counted.gap_frames()));
  harm_counted_.set_line_failures(std::max(harm_counted_.line_failures(), counted.line_failures()));
}

void Playback::report_harm(Time now) {
  wire::HarmReport report;
  report.set_session(id_);
  *report.mutable_harm() = harm();
  *report.mutable_harm_counted() = harm_counted_;
  if (report.harm().SerializeAsString() == harm_counted_.SerializeAsString()) return;
  harm_reports_.add(now, std::move(report), node_.address);
}

wire::Want Playback::make_want() const {
  constexpr Duration kWorthTelling = std::chrono::seconds(1);
  wire::Want want;
  want.set_session(id_);
  want.set_title(raw(title_.id));
  want.set_ticket(ticket_);
  want.set_reconnects(!admitted() && reconnects_);
  want.set_only_if_open(!admitted() && only_if_open_);
  want.set_recalled(!admitted() && entry_ == Entry::kResumed);
  if (options_.owner_proves_play) {
    constexpr Duration kLongAgo = std::chrono::hours(1);
    const Duration silent = player_played_at_ ? now_ - *player_played_at_ : kLongAgo;
    want.set_player_only_fetches(player_proved_at_ < player_played_at_);
    want.set_player_silent_ms(std::min(silent, kLongAgo) / std::chrono::milliseconds(1));
  }
  *want.mutable_tally() = tally();
  want.set_refused_elsewhere(refusal_.has_value() || options_.takes_no_newcomer);
  *want.mutable_line() = line_;
  // Another box may be reading its groups for it, and it borrows only within its window.
  want.set_no_prefetch(options_.borrows);
  want.set_memory_s(static_cast<float>(memory()));
  want.set_start_ms(start_ms_);
  want.set_line_kbps(options_.line_kbps);
  want.set_queue_kb(options_.queue_kb);
  if (options_.is_part_of_cluster) want.set_newest_level(raw(supported_levels().newest));
  if (playout_.stalls() + playout_.gap_frames() + breaker_.trips() > 0) {
    *want.mutable_harm() = harm();
    *want.mutable_harm_counted() = harm_counted_;
  }
  want.set_no_picture(breaker_.resting() || playout_.phase() == Phase::kInterrupted);
  if (breaker_.resting()) {
    describe(*want.mutable_current(), numbers_, wire::PAUSE, playout_.next(), playout_.next());
    return want;
  }
  if (playout_.phase() != Phase::kWaiting) {
    describe(*want.mutable_current(), current_number_, mode_of(playout_.phase()), playout_.next(),
             playout_.wanted_from());
  }
  if (const auto* asked = waiting_.asked()) {
    const auto& [command, number] = *asked;
    describe(*want.mutable_next(), number,
             command.kind == CommandKind::kScan ? wire::SCAN : wire::PLAY, command.frame,
             command.frame);
    if (const Duration waited = now_ - pressed_at_;
        want.has_current() && !command.automatic && waited > kWorthTelling) {
      want.set_waited_ms(static_cast<std::uint32_t>(waited / std::chrono::milliseconds(1)));
    }
    want.set_interrupted((playout_.phase() == Phase::kInterrupted || has_lost_start(now_)) &&
                         !breaker_.on_trial());
  }
  return want;
}

void Playback::describe(wire::Command& command, std::uint32_t number, wire::Mode mode,
                        FrameIndex frame, FrameIndex wanted_from) const {
  command.set_number(number);
  command.set_mode(mode);
  command.set_frame(frame);
  const auto [in_hand, kept] = buffer_.runs_from(title_.timeline.block_of(wanted_from));
  command.set_in_hand_until(in_hand.until);
  if (kept.length() > 0) {
    command.mutable_kept()->set_from(kept.from);
    command.mutable_kept()->set_until(kept.until);
  }
}

}  // namespace kvod::box
