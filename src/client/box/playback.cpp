#include "client/box/playback.h"

#include "base/core/footprint.h"
#include "base/core/known_level.h"
#include "service/sharing/streams.h"

namespace kvod::box {
namespace {

using Phase = Playout::Phase;

constexpr std::size_t kMaxTicketBytes = 256;  // it must fit in every Want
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

std::int64_t began_ms_of(const Playback::Setup& setup) {
  return possible_date(setup.date_ms - setup.held_up / std::chrono::milliseconds(1));
}

}  // namespace

Playback::Playback(Time now, Setup setup, const Options& options, Hub& hub, Uplink& uplink,
                   HarmReports& harm_reports, Observer& observer)
    : options_(options),
      hub_(hub),
      uplink_(uplink),
      harm_reports_(harm_reports),
      observer_(observer),
      id_(setup.id),
      title_(std::move(setup.title)),
      node_(hub.nodes().front()),
      buffer_(title_.timeline, memory()),
      intake_(title_, buffer_, options.opens_blocks, options.line_kbps),
      playout_(title_.timeline, buffer_, observer, options.every_frame, options.decoder),
      keeper_(title_.timeline, options.owner_names_place, setup.opening),
      saver_({now, setup.date_ms, options.time_asleep}, id_, began_ms_of(setup), title_.id,
             setup.last_save_id, uplink, observer),
      ticket_(std::move(setup.ticket)),
      entry_(!ticket_.empty() ? Entry::kReopened
             : setup.frame    ? Entry::kAtAFrame
                              : Entry::kResumed),
      reconnects_(setup.opening == Opening::kReconnect),
      only_if_open_(setup.only_if_open),
      give_up_at_(setup.give_up_at),
      began_ms_(began_ms_of(setup)),
      held_up_(setup.held_up),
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
  const bool is_over = !live_edge(now) && !title_.timeline.extent.is_planned;
  playout_.cue(seek_to(now, frame == kLiveEdge && is_over ? 0 : frame).frame);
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
    if (!stop(now, message.checked_in()) && roaming_) hear_of_end(now, message.checked_in());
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
  if (status.needs_level() > 0 && options_.is_part_of_cluster) {
    return hear_of_peers_level({Level{status.needs_level()}, status.needs_release()},
                               from.to_string());
  }
  if (status.has_harm_counted()) hear_of_count(status.harm_counted());
  if (!roaming_ || !roaming_->deals_with(from)) return;
  if (stop(now, status)) return;
  hub_.learn(status.hub(), from);
  if (!roaming_->receive(now, from, status)) return;
  check_in_.set_needed(now, status.out_of_touch());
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
  hear_of_end(now, status);
  if (status.has_line()) line_ = status.line();
  if (!status.ticket().empty()) take_grant(now, status.ticket());
  if (stage_ == Stage::kAsking && !ticket_.empty() && status.key().size() == title_.key.size()) {
    admit(now, status);
  }
}

void Playback::hear_of_end(Time now, const wire::Status& status) {
  if (!live_.hear(now, status.frames(), status.end_is_planned())) return;
  keep_within_film(now);
  if (admitted()) tell_of_live_edge(now);
}

void Playback::tell_of_live_edge(Time now) {
  const Extent& extent = title_.timeline.extent;
  if (extent.live_since) observer_.is_live(now, live_.position(now), extent);
}

void Playback::take_grant(Time now, const std::string& grant) {
  if (grant == ticket_) return;
  ticket_ = grant;
  if (saver_.has_ticket()) saver_.use_ticket(ticket_);
  if (admitted()) observer_.granted(now, ticket_);
}

// Saves bring the grant to the store, and the last one ends the viewing record. A player that only
// looks at a title must leave neither, so each session waits for its first sign of play.
void Playback::go_on_record(Time now) {
  saver_.use_ticket(ticket_);
  saver_.note_admission(now);
}

void Playback::delivered(FrameIndex frames) {
  frames_delivered_ = frames;
  if (frames > 0 && admitted() && !saver_.has_ticket()) go_on_record(now_);
}

void Playback::player_plays(Time now) {
  player_proved_at_ = now;
  player_fetches(now);
}

void Playback::player_fetches(Time now) {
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
  if (!options_.owner_proves_play) go_on_record(now);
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
  buffer_ = ClientBuffer(title_.timeline, memory());
}

void Playback::end(Goodbye why) {
  if (roaming_) roaming_->say_goodbye(why);
  roaming_.reset();
  waiting_.clear();
  buffer_.clear();  // its owner may keep a closed box for long
  sealed_.clear();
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
  if (admitted() && roaming_->current().busy()) playout_.note_busy_node();
  if (admitted()) follow_playout(now);
  if (admitted()) mind_line(now);
  if (admitted()) mind_blank(now);
  if (roaming_) {
    fetch(now);
    roaming_->advance(now, {.starving = starving(now),
                            .dark = playout_.in_gap() || playout_.phase() == Phase::kInterrupted,
                            .pressed = intake_.lacking() || !waiting_.empty(),
                            .nearly_dry = nearly_dry(now),
                            .settled = admitted() && waiting_.empty() && !breaker_.resting(),
                            .sample = sample(),
                            .frames_needed = live_.frames_needed(origin())});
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
  if (waiting_.withheld()) deadline_ = std::min(deadline_, withholds_until());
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

Time Playback::deadline() const {
  return roaming_ ? std::min({deadline_, fetch_due(), roaming_->deadline()}) : deadline_;
}

Time Playback::deadline_amid_beacons() const {
  if (!roaming_) return deadline_;
  return std::min({deadline_, fetch_due(), roaming_->deadline_amid_beacons()});
}

auth::WallTime Playback::date(Time now) const {
  return std::chrono::floor<std::chrono::seconds>(
      Date(std::chrono::milliseconds(saver_.clock().date_of(now))));
}

Seconds Playback::memory() const { return from_stream_seconds(options_.buffer) / title_.rate; }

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
