#include "client/box/playback.h"

#include "base/core/footprint.h"
#include "film/media/seal.h"
#include "service/sharing/streams.h"

namespace kvod::box {
namespace {

using Phase = Playout::Phase;

constexpr std::size_t kMaxSealed = 4;
constexpr std::size_t kMaxTicketBytes = 256;  // it must fit in every Want
// Between asks of a busy node, and of one that has yet to start the film that they are for.
constexpr Duration kBusyFetch = std::chrono::milliseconds(250);
constexpr Duration kQueuedFetch = std::chrono::seconds(1);
constexpr Duration kTimeToGainALead = std::chrono::seconds(2);
constexpr Duration kNearlyDry = std::chrono::milliseconds(500);
constexpr Duration kLongestRetry = std::chrono::minutes(1);
constexpr Duration kBlankPatience = std::chrono::seconds(1);

constexpr std::array<std::pair<wire::RefusalCode, CloseReason>, 6> kStops{
    {{wire::DISPLACED, CloseReason::kDisplaced},
     {wire::BLOCKED, CloseReason::kBlocked},
     {wire::KEY_WITHDRAWN, CloseReason::kTokenRejected},
     {wire::TITLE_ERASED, CloseReason::kTitleErased},
     {wire::GRANT_ENDED, CloseReason::kGrantEnded},
     {wire::NOT_ALLOWED, CloseReason::kNotAllowed}}};

// How long a stretch of the title the box can hold.
Seconds memory_for(const Title& title, const Options& options) {
  return from_stream_seconds(options.buffer) / title.rate;
}

wire::Mode mode_of(Phase phase) {
  if (phase == Phase::kPlaying) return wire::PLAY;
  return phase == Phase::kScanning || phase == Phase::kRewound || phase == Phase::kCaughtUp
             ? wire::SCAN
             : wire::PAUSE;
}

}  // namespace

Playback::Playback(Time now, Setup setup, const Options& options, Hub& hub, Uplink& uplink,
                   Observer& observer)
    : options_(options),
      hub_(hub),
      uplink_(uplink),
      observer_(observer),
      id_(setup.id),
      title_(std::move(setup.title)),
      node_(hub.nodes().front()),
      buffer_(title_.timeline, memory_for(title_, options)),
      intake_(title_, buffer_, options.opens_blocks, options.line_kbps),
      playout_(title_.timeline, buffer_, observer, options.every_frame, options.decoder),
      keeper_(title_.timeline, options.owner_names_place, setup.opening),
      saver_({now, setup.began_ms, options.time_asleep}, id_, setup.began_ms, title_.id,
             setup.last_save_id, uplink, observer),
      ticket_(std::move(setup.ticket)),
      entry_(!ticket_.empty() ? Entry::kReopened
             : setup.frame    ? Entry::kAtAFrame
                              : Entry::kResumed),
      reconnects_(setup.opening == Opening::kReconnect),
      give_up_at_(setup.give_up_at),
      began_ms_(setup.began_ms),
      now_(now) {
  opened_at_ = setup.opened_at;
  if (setup.frame) {
    ask_admission(now, *setup.frame);
  } else {
    recall(now);
  }
}

void Playback::ask_admission(Time now, FrameIndex frame) {
  stage_ = Stage::kAsking;
  playout_.cue(seek_to(now, frame == kLiveEdge && !live_edge(now) ? 0 : frame).frame);
  waiting_.add({.frame = playout_.next()}, numbers_);
  roaming_.emplace(now, hub_, node_, id_, uplink_, [this] { return make_want(); });
}

void Playback::receive(Time now, Address from, const wire::ToBox& message) {
  if (message.status().ticket().size() + message.recalled().ticket().size() > kMaxTicketBytes) {
    ++counters_.malformed;
    return;
  }
  if (message.has_status() && message.status().session() == id_) {
    receive(now, from, message.status());
  } else if (message.has_checked_in() && message.checked_in().session() == id_) {
    check_in_.answered();
    stop(now, message.checked_in());
  } else if (message.has_recalled() && message.recalled().session() == id_) {
    receive(now, message.recalled());
  } else if (message.has_saved()) {
    notice_sleep(now);
    saver_.receive(now, from, message.saved());
  } else if (message.has_echo() && message.echo().session() == id_) {
    wire::FromBox answer;
    *answer.mutable_echo() = message.echo();
    answer.mutable_echo()->set_arrived_ns(
        uplink_.network().arrival(now).time_since_epoch().count());
    uplink_.send(from, answer);
  }
}

void Playback::receive(Time now, const wire::Recalled& recalled) {
  if (!saver_.receive(now, recalled) || stage_ != Stage::kRecalling) return;
  if (recalled.refusal_code() != wire::NOT_REFUSED) {
    return refuse(now, {refusal_of(recalled.refusal_code()), recalled.refusal()});
  }
  if (entry_ != Entry::kReopened) ticket_ = recalled.ticket();
  unasked_ = hub_.nodes();
  bookmarks_.assign(recalled.bookmarks().begin(), recalled.bookmarks().end());
  ask_admission(now, recalled.frame());
}

bool Playback::stop(Time now, wire::RefusalCode code, const std::string& text) {
  const auto* stop = std::ranges::find(kStops, code, [](const auto& one) { return one.first; });
  if (stop == kStops.end() || stage_ == Stage::kOver) return false;
  catch_up(now);
  admitted() ? close(now, stop->second) : refuse(now, {refusal_of(code), text});
  return true;
}

bool Playback::stop(Time now, const wire::Status& status) {
  return stop(now, status.exact_refusal_code(), status.refusal()) ||
         stop(now, status.refusal_code(), status.refusal());
}

void Playback::receive(Time now, Address from, const wire::Status& status) {
  if (!roaming_ || !roaming_->deals_with(from)) return;
  if (stop(now, status)) return;
  hub_.learn(status.hub(), from);
  if (!roaming_->receive(now, from, status)) return;
  check_in_.set_needed(now, status.out_of_touch());
  const wire::Harm& told = roaming_->current().harm_told();
  if (told.ByteSizeLong() > 0) harm_counted_ = told;
  follow_roaming(now);
  if (stage_ == Stage::kAsking && !status.refusal().empty() && !status.go_elsewhere()) {
    if (!refusal_) {
      refusal_ = {refusal_of(status.refusal_code()), status.refusal(),
                  now + std::min<Duration>(std::chrono::milliseconds(status.retry_after_ms()),
                                           kLongestRetry)};
    }
    if (!ask_next_node(now)) refuse(now, *refusal_);
    return;
  }
  const Attachment& node = roaming_->current();
  const bool feeds_afresh = node.granted() && node.standing_since() == now;
  if (!breaker_.resting() && (grant(now, status.granted()) || feeds_afresh)) {
    intake_.restart(now);
  }
  if (status.frames() != 0 && !status.out_of_touch()) resize(now, status.frames());
  if (status.has_line()) line_ = status.line();
  if (!status.ticket().empty()) take_grant(now, status.ticket());
  if (stage_ == Stage::kAsking && !ticket_.empty() && status.key().size() == title_.key.size()) {
    admit(now, status);
  }
}

void Playback::resize(Time now, FrameIndex end) {
  Timeline resized = title_.timeline;
  resized.extent.end = end;
  if (!resized.extent.live_since || resized == title_.timeline || !resized.is_sound() ||
      end <= playout_.next()) {
    return;
  }
  title_.timeline = resized;
  // A crowd is spread out, and begins once the servers too must have heard.
  constexpr std::chrono::milliseconds kSoonest{500};
  constexpr std::uint64_t kSpreadMs = 3500;
  renew_at_ = now + kSoonest + std::chrono::milliseconds(id_ % kSpreadMs);
  if (admitted()) tell_of_live_edge(now);
}

void Playback::tell_of_live_edge(Time now) {
  const Timeline& timeline = title_.timeline;
  if (!timeline.extent.live_since) return;
  observer_.is_live(now, timeline.frame_at(timeline.live_edge(exact_date(now))),
                    timeline.extent.end);
}

void Playback::take_grant(Time now, const std::string& grant) {
  if (grant == ticket_) return;
  ticket_ = grant;
  if (saver_.has_ticket()) saver_.use_ticket(ticket_);
  if (admitted()) observer_.granted(now, ticket_);
}

// Saves bring the grant to the store, and the last one ends the viewing record. A player that only
// looks at a title must leave neither, so a new viewing waits for its first sign of play.
void Playback::go_on_record(Time now) {
  saver_.use_ticket(ticket_);
  saver_.note_admission(now);
}

void Playback::player_plays(Time now) {
  player_played_at_ = now;
  if (!saver_.has_ticket()) go_on_record(now);
}

void Playback::follow_roaming(Time now) {
  const Node& node = roaming_->current().node();
  if (node.address == node_.address) return;
  node_ = node;
  ++moves_;
  if (roaming_->current().out_of_touch()) check_in_.set_needed(now, true);
  intake_.restart(now);
  if (admitted()) observer_.moved(now, node.id);
}

// A box that rebooted before its first save has no ticket. If the servers that could vouch for it
// are down, only its old node knows it.
bool Playback::ask_next_node(Time now) {
  std::erase_if(unasked_, [&](const Node& node) { return node.id == node_.id; });
  if (unasked_.empty()) return false;
  roaming_->say_goodbye();
  node_ = unasked_.back();
  unasked_.pop_back();
  waiting_.clear();
  ask_admission(now, playout_.next());
  return true;
}

void Playback::refuse(Time now, const Inquiry::Failure& failure) {
  missed_title_ = failure.code == Refusal::kNoSuchTitle && !title_.retired && now < give_up_at_;
  end();
  if (!missed_title_) observer_.refused_with(now, failure.code, failure.reason);
}

void Playback::admit(Time now, const wire::Status& status) {
  stage_ = Stage::kAdmitted;
  give_up_at_ = kNever;
  refusal_.reset();
  std::ranges::copy(status.key(), title_.key.begin());
  for (const std::string& key : status.variant_keys()) {
    if (key.size() == sizeof(Key)) std::ranges::copy(key, variant_keys_.emplace_back().begin());
  }
  observer_.granted(now, ticket_);
  tell_of_live_edge(now);
  observer_.admitted(now, title_, playout_.next(), bookmarks_, roaming_->current().node().id);
  keeper_.admitted(now, playout_.next());
  if (!options_.owner_proves_play || entry_ == Entry::kReopened) go_on_record(now);
  playout_.expect_picture(now);
  pressed_at_ = now;
  for (const wire::BlockRef& block : std::exchange(sealed_, {})) keep(now, block);
}

// Even a box that was paused makes a new command, by which the node tells its Want from older ones.
void Playback::switch_to(Time now, TitleId asset) {
  const Variant* variant = title_.find_variant(asset);
  if (variant == nullptr || asset == title_.id || variant_keys_.size() != title_.variants.size()) {
    return;
  }
  pause(now);
  current_number_ = demand(now);
  title_.become(*variant);
  title_.key = variant_keys_[variant - title_.variants.data()];
  buffer_ = ClientBuffer(title_.timeline, memory_for(title_, options_));
}

void Playback::end() {
  if (roaming_) roaming_->say_goodbye();
  roaming_.reset();
  waiting_.clear();
  stage_ = Stage::kOver;
  give_up_at_ = kNever;
}

void Playback::outline(Footprint& footprint) const {
  if (roaming_) footprint.add(roaming_->current());
  footprint.add_all(buffer_.newest());
  footprint.add_all(intake_.needs());
}

void Playback::receive(Time now, Address from, const wire::Beacon& beacon) {
  if (roaming_ && roaming_->receive(now, from, beacon)) advance(now);
}

// Packets carry no proof, and one stray would spoil its whole block. So only the hub's are taken.
void Playback::receive(Time now, Address from, const wire::Packets& packets) {
  if (now >= deadline_) advance(now);
  if (!roaming_) return;
  if (!roaming_->deals_with(from) && hub_.find(from) == nullptr) {
    counters_.strays += packets.count();
    return;
  }
  const wire::BlockName& name = packets.first.block;
  const bool decides_move = name.title == title_.id && roaming_->receive(now, from, packets);
  const bool borrowed = packets.first.index == 0 && borrow(now, name);
  const wire::BlockRef block = intake_.receive(now, from, packets);
  if (block && !borrow(now, block->name())) keep(now, block);
  if (borrowed || block || decides_move || can_start(now)) advance(now);
}

bool Playback::borrow(Time now, const wire::BlockName& name) {
  const Piece piece{name.track, name.index};
  if (!options_.borrows || !admitted() || name.title != title_.id || !observer_.has(name)) {
    return false;
  }
  catch_up(now);
  if (ClientBuffer::Slot* slot = buffer_.reserve(piece, intake_.outlook())) {
    slot->whole = slot->intact = true;
  }
  return true;
}

// For a command that waits it takes only an unbroken run, which is all that a Want can name. Its
// owner would also take film beyond a hole for a sign that the node has passed the hole over.
void Playback::borrow_ahead() {
  const auto* coming = waiting_.newest();
  if (coming != nullptr && coming->command.kind == CommandKind::kScan) return;
  const BlockIndex playhead = title_.timeline.block_of(playout_.next());
  const BlockIndex first = coming ? title_.timeline.block_of(coming->command.frame) : playhead;
  for (BlockIndex from = buffer_.runs_from(first).first.until;;) {
    const std::optional<BlockIndex> block = observer_.next_held(title_.id, from);
    if (!block || !buffer_.within_window(*block, first) || (coming && *block > from)) return;
    ClientBuffer::Slot* slot =
        buffer_.reserve({wire::Track::kPlay, *block}, {playhead, first, true});
    if (slot == nullptr) return;
    if (!slot->whole) {
      slot->whole = slot->intact = observer_.has({title_.id, wire::Track::kPlay, *block});
    }
    from = *block + 1;
  }
}

void Playback::keep(Time now, const wire::BlockRef& block) {
  if (!admitted()) {
    if (sealed_.size() < kMaxSealed) sealed_.push_back(block);
    return;
  }
  if (block->name().title != title_.id) return;  // it was begun before a switch
  // A block that is late must not be presented as if it had been here in time.
  catch_up(now);

  thread_local Bytes plaintext;  // saves each of thousands of boxes an allocation for each block
  if (!options_.opens_blocks) {
    plaintext.clear();
  } else if (!media::unseal(title_, *block, plaintext)) {
    ++counters_.malformed;
    return;
  }
  const wire::BlockName& name = block->name();
  ClientBuffer::Slot* slot = buffer_.reserve({name.track, name.index}, intake_.outlook());
  if (slot == nullptr) return;
  slot->whole = true;
  slot->intact = observer_.inspect(name, plaintext);
  if (options_.keep_bytes) slot->plaintext = std::make_shared<const Bytes>(plaintext);
}

void Playback::advance(Time now) {
  catch_up(now);
  if (now >= give_up_at_) {
    using Failure = Inquiry::Failure;
    refuse(now,
           stage_ == Stage::kRecalling
               ? Failure{Refusal::kStoreDown, "the store, which has your place, does not answer"}
               : refusal_.value_or(Failure{Refusal::kNoAnswer, "the cluster does not answer"}));
  }
  if (roaming_ && options_.borrows) borrow_ahead();
  if (admitted()) follow_playout(now);
  if (admitted()) mind_line(now);
  if (admitted()) mind_blank(now);
  if (roaming_) {
    fetch(now);
    roaming_->advance(now, {.starving = starving(now),
                            .pressed = intake_.lacking() || !waiting_.empty(),
                            .nearly_dry = nearly_dry(now),
                            .settled = admitted() && waiting_.empty() && !breaker_.resting(),
                            .sample = sample()});
    follow_roaming(now);
    if (now >= check_in_.deadline()) check_in_.send(now, node_.address, make_want());
  }
  if (finished()) {
    deadline_ = kNever;
    return;
  }
  saver_.advance(now, node_.address, hub_.nodes());

  deadline_ = std::min(saver_.deadline(), give_up_at_);
  if (!roaming_) return;
  deadline_ =
      std::min({deadline_, playout_.deadline(), breaker_.rests_until(), check_in_.deadline(),
                blank_.deadline(), intake_.starving(now) ? kNever : intake_.starves_at()});
  if (waiting_.withheld()) deadline_ = std::min(deadline_, withhold_until_);
}

// A rebooted box that is kept waiting has no picture to lose, so it too may try another node.
bool Playback::starving(Time now) const {
  if (breaker_.on_trial()) return false;  // no peer did better before it tripped
  const Attachment& node = roaming_->current();
  const bool blank = admitted() && playout_.phase() == Phase::kWaiting && !node.granted();
  return intake_.starving(now) || (blank && now >= node.demanded() + kBlankPatience);
}

bool Playback::nearly_dry(Time now) const {
  return playout_.phase() == Phase::kPlaying && waiting_.empty() && !breaker_.on_trial() &&
         intake_.lacks_before(now + kNearlyDry);
}

// Something that any node may be asked for, in the mode that the session is in.
Piece Playback::sample() const {
  const wire::Track track =
      mode_of(playout_.phase()) == wire::SCAN ? wire::Track::kScan : wire::Track::kPlay;
  return intake_.first_lacking().value_or(
      Piece{track, title_.timeline.block_of(clamp(playout_.next() - 1))});
}

Time Playback::deadline() const {
  return roaming_ ? std::min({deadline_, fetch_due(), roaming_->deadline()}) : deadline_;
}

Time Playback::deadline_amid_beacons() const {
  if (!roaming_) return deadline_;
  return std::min({deadline_, fetch_due(), roaming_->deadline_amid_beacons()});
}

void Playback::fetch(Time now) {
  const Timeline& timeline = title_.timeline;
  Outlook outlook{timeline.block_of(playout_.next())};
  Needs needs;
  const auto* granted = waiting_.granted();
  const auto* coming = granted != nullptr ? granted : waiting_.newest();
  if (coming != nullptr && coming->command.kind != CommandKind::kScan) {
    outlook.target = timeline.block_of(coming->command.frame);
    outlook.target_granted = granted != nullptr;
  }
  if (granted != nullptr) {
    // The old feed has been given up, and the picture lives on what is left of it.
    const Course course{&timeline, granted->command.frame, now, granted->command.speed,
                        live_edge(now)};
    course.add_needs(course.speed == 1 ? course.frame : 0, now + Intake::kHorizon, needs);
  } else if (!breaker_.resting()) {
    playout_.add_needs(now, Intake::kHorizon, needs);
  }
  intake_.expect(outlook, std::move(needs));
  if (now < may_fetch_at_) return;

  const Attachment& source = roaming_->source();
  // A box whose control has just been granted has no lead to be patient with, and few are so
  // placed.
  const bool is_patient = source.is_late(now) && now >= withhold_until_ + kTimeToGainALead;
  auto [asks, copies] = intake_.take_asks(now, source.reception(), is_patient);
  if (asks.holes().empty() || breaker_.resting()) return;
  if (roaming_->current().busy()) {
    const bool unfed = playout_.in_gap() && !roaming_->current().granted();
    may_fetch_at_ = now + (unfed ? kQueuedFetch : kBusyFetch);
    copies = 1;
  }
  asks.set_session(id_);
  wire::FromBox message;
  *message.mutable_fetch() = std::move(asks);
  // A token with many rights leaves less room. The holes that are left out come round again.
  while (message.ByteSizeLong() > uplink_.room()) {
    message.mutable_fetch()->mutable_holes()->RemoveLast();
  }
  counters_.fetches += copies;
  while (copies-- > 0) uplink_.send(roaming_->source().node().address, message);
}

wire::Tally Playback::tally() const {
  wire::Tally tally;
  tally.set_began_ms(began_ms_);
  tally.set_moves(moves_ + check_in_.moves());
  tally.set_age_ms(saver_.clock().age(now_) / std::chrono::milliseconds(1));
  tally.set_frames_played(frames_delivered_.value_or(playout_.frames_played()));
  if (!options_.owner_names_place) return tally;
  wire::PlayerTally& player = *tally.mutable_player();
  if (player_figures_.frames_watched) player.set_frames_watched(*player_figures_.frames_watched);
  if (player_figures_.stalls) player.set_stalls(*player_figures_.stalls);
  return tally;
}

auth::WallTime Playback::date(Time now) const {
  return std::chrono::floor<std::chrono::seconds>(exact_date(now));
}

Date Playback::exact_date(Time now) const {
  return Date(std::chrono::milliseconds(saver_.clock().date_of(now)));
}

std::optional<FrameIndex> Playback::live_edge(Time now) const {
  const Date date = exact_date(now);
  if (!title_.timeline.is_growing(date)) return std::nullopt;
  return title_.timeline.last_playable(date);
}

wire::Harm Playback::harm() const {
  wire::Harm harm;
  harm.set_stalls(playout_.stalls());
  harm.set_gap_frames(playout_.gap_frames());
  harm.set_line_failures(breaker_.trips());
  return harm;
}

wire::Ending Playback::ending(CloseReason reason) const {
  wire::Ending ending;
  *ending.mutable_tally() = tally();
  *ending.mutable_harm() = harm();
  ending.set_reached_end(reason == CloseReason::kEnd);
  ending.set_viewer_left(reason == CloseReason::kQuit || viewer_leaves_);
  ending.set_keeps_grant(reason == CloseReason::kSuspended ||
                         (reason == CloseReason::kEnd && options_.owner_proves_play));
  for (const auto& [code, its_reason] : kStops) {
    if (reason == its_reason) ending.set_stopped_by(code);
  }
  return ending;
}

wire::Want Playback::make_want() const {
  constexpr Duration kWorthTelling = std::chrono::seconds(1);
  wire::Want want;
  want.set_session(id_);
  want.set_title(raw(title_.id));
  want.set_ticket(ticket_);
  want.set_reconnects(!admitted() && reconnects_);
  want.set_recalled(!admitted() && entry_ == Entry::kResumed);
  if (options_.owner_proves_play) {
    constexpr Duration kLongAgo = std::chrono::hours(1);
    const Duration silent = player_played_at_ ? now_ - *player_played_at_ : kLongAgo;
    want.set_player_silent_ms(std::min(silent, kLongAgo) / std::chrono::milliseconds(1));
  }
  *want.mutable_tally() = tally();
  want.set_refused_elsewhere(refusal_.has_value() || options_.takes_no_newcomer);
  *want.mutable_line() = line_;
  // Another box may be reading its groups for it, and it borrows only within its window.
  want.set_no_prefetch(options_.borrows);
  want.set_memory_s(static_cast<float>(memory_for(title_, options_)));
  want.set_start_ms(start_ms_);
  want.set_line_kbps(options_.line_kbps);
  want.set_queue_kb(options_.queue_kb);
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
    want.set_interrupted(playout_.phase() == Phase::kInterrupted && !breaker_.on_trial());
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

State Playback::state() const {
  if (stage_ == Stage::kOver) return State::kIdle;
  if (!admitted()) return State::kOpening;
  switch (playout_.phase()) {
    case Phase::kWaiting:
      return State::kStarting;
    case Phase::kPaused:
      return State::kPaused;
    case Phase::kScanning:
    case Phase::kRewound:
    case Phase::kCaughtUp:
      return State::kScanning;
    case Phase::kInterrupted:
      return State::kInterrupted;
    case Phase::kEnded:
      return playout_.played_out() ? State::kPlaying : State::kScanning;
    default:
      return State::kPlaying;
  }
}

Counters Playback::counters() const {
  Counters counters = counters_;
  counters.malformed += intake_.counters().malformed;
  counters.mended = intake_.counters().mended;
  counters.fenced = saver_.fenced();
  counters.buffer_peak = to_stream_seconds(bytes_in(buffer_.peak(), title_.rate));
  return counters;
}

}  // namespace kvod::box
