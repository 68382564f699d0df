#include "film/capture/take.h"

#include "film/capture/cut/format.h"
#include "film/capture/duty.h"
#include "film/recording/chunk.h"

namespace kvod::capture {
namespace {

constexpr Seconds kBetweenGlances = 0.03;  // at the feed
constexpr Seconds kBetweenLooks = 0.15;    // at the servers
constexpr Seconds kAfterAFailure = 1;

}  // namespace

Take::Take(Moment now, std::uint32_t recorder, Order order, ServerAddresses servers,
           std::uint64_t seed)
    : report_{.recorder = recorder, .began = now.date, .order = std::move(order)},
      servers_(std::move(servers)),
      panel_(seed),
      steward_(now.time, ~seed),
      rests_until_(now.time) {
  report_.counted.held_since = noted_holding(report_.order, recorder);
}

bool Take::needs_the_feed(Date now) const {
  const Order& order = report_.order;
  return names(order, report_.recorder) &&
         (needs_its_feed(order, now) || needs_its_feed(order, after(now, -cutter_.delay())));
}

void Take::hear(FeedPacket packet) {
  ensure(takes_feed(), "a take is given no feed while a block is before the voters");
  cutter_.add(std::move(packet), report_.order);
}

void Take::set_listening(bool is_listening) {
  if (std::exchange(is_listening_, is_listening) != is_listening) report_.failure.clear();
}

void Take::hear(Time now, const recording::Answer& answer) {
  panel_.hear(now, answer);
  steward_.hear(now, answer);
}

void Take::amend(const Order& order, const ServerAddresses& servers) {
  merge(order, report_.order);
  servers_ = servers;
}

void Take::fail(Time now, std::string why, Failure failure) {
  report_.failure = std::move(why);
  is_unrecordable_ |= failure == Failure::kUnrecordable;
  able_since_.reset();
  rest(now, kAfterAFailure);
}

void Take::rest(Time now, Seconds length) {
  phase_ = Phase::kPlanning;
  rests_until_ = now + to_duration(length);
}

Take::Wants Take::advance(Moment now) {
  Wants wants;
  const bool is_rested = phase_ == Phase::kPlanning && now.time >= rests_until_;
  if (!report_.order.has_format()) {
    if (is_rested) wants.format = survey(now.time);
    wants.deadline = rests_until_;
    return wants;
  }
  if (!std::exchange(has_just_worked_, false) && (is_rested || phase_ == Phase::kCutting)) {
    has_just_worked_ = true;
    is_rested ? plan(now) : cut();
    wants.deadline = now.time;
    return wants;
  }

  // This may throw, so it comes before any call is taken from a panel.
  const bool is_asking = phase_ == Phase::kLooking || phase_ == Phase::kStoring;
  if (is_asking && (!panel_->is_busy() || now.time >= panel_->deadline())) {
    phase_ == Phase::kLooking ? judge(now, wants) : learn_the_outcome(now, wants);
  }
  ask(now);
  static_cast<Steward::Wants&>(wants) =
      steward_.advance(now, report_.order, servers_, {report_.counted.blocks, report_.began});
  report_.unable_voters = steward_.unable_voters();
  Time due = panel_.advance(now.time, wants.calls);
  if (phase_ == Phase::kPlanning) {
    due = rests_until_;
  } else if (phase_ == Phase::kCutting || due == kNever) {
    due = now.time;
  }
  wants.deadline = std::min(wants.deadline, due);
  return wants;
}

// The first recorder to store a format wins. The feed piles up meanwhile.
std::optional<Format> Take::survey(Time now) {
  rest(now, kBetweenLooks);
  const Order& order = report_.order;
  std::optional<Format> format = cutter_.survey(date_of_ms(order.from_ms()), order.stream_kbps());
  if (format && format->live_since_ms() >= order.until_ms()) format.reset();
  TakeReport::Figures& figures = report_.counted;
  figures.held_since.reset();
  if (format && !is_unrecordable_) figures.held_since = date_of_ms(format->live_since_ms());
  figures.account.first_picture = figures.held_since.value_or(Date::max());
  note_whether_it_holds_more(figures.held_since.has_value());
  if (format) surveyed_since_ = date_of_ms(format->live_since_ms());
  return format;
}

std::optional<Date> Take::start_if_due(const Order& stored, Date now) {
  const Date listening_since = cutter_.next_picture().value().reception.listening_since;
  const Start start = start_of(stored, report_.recorder, listening_since, surveyed_since_);
  able_since_ = able_since_.value_or(now);
  return now >= after(*able_since_, start.wait) ? std::optional(start.date) : std::nullopt;
}

void Take::plan(Moment now) {
  const Order& order = report_.order;
  if (!trail_) trail_.emplace(report_.recorder, order, cutter_);
  const Timeline timeline = timeline_of(order);
  const Date end = air_date(timeline, timeline.first_frame(trail_->block() + 1));
  const Trail::Post post{
      names(order, report_.recorder), is_listening_,
      report_.is_joining_at(trail_->block()) && ms_of(end) >= order.disks_gone_ms()};
  if (trail_->plan(order, post, now.date)) {
    phase_ = Phase::kPlanned;
  } else if (trail_->block() >= timeline.blocks()) {
    rest(now.time, kBetweenLooks);
  } else {
    rest(now.time, std::clamp(-trail_->since_the_end(now.date), kBetweenGlances, kBetweenLooks));
  }
  report_.counted.blocks = trail_->block();
  trail_->tell(report_.counted.account);
}

void Take::cut() {
  const Order& order = report_.order;
  const Cutter::Block& made = trail_->cut(order);
  chunk_ = recording::seal_chunk(key_of(order), TitleId{order.id()}, trail_->block(), made.play,
                                 made.scan);
  *chunk_.mutable_cursor() = made.cursor;
  is_kept_ = made.kept;
  phase_ = Phase::kCut;
}

void Take::ask(Moment now) {
  if (phase_ == Phase::kPlanned) {
    panel_.of(report_.order, servers_).look(now.time, trail_->block(), trail_->bid());
    phase_ = Phase::kLooking;
  } else if (phase_ == Phase::kCut) {
    if (step_ == Trail::Step::kMend) {
      panel_->mend(now.time, trail_->block(), chunk_);
    } else {
      panel_->propose(now.time, trail_->block(), chunk_, trail_->old_logs(now.date));
    }
    phase_ = Phase::kStoring;
  }
}

void Take::judge(Moment now, Wants& wants) {
  seen_ = panel_->sighting();
  step_ = trail_->judge(seen_, now.date);
  if (step_ == Trail::Step::kPass) {
    pass(now, wants);
  } else if (step_ == Trail::Step::kWait) {
    const Seconds left = trail_->until_its_turn(now.date);
    rest(now.time, left > 0 ? std::min(left, kBetweenLooks) : kBetweenLooks / 2);
  } else {
    phase_ = Phase::kCutting;
  }
}

void Take::learn_the_outcome(Moment now, Wants& wants) {
  TakeReport::Figures& figures = report_.counted;
  auto& [live, mend] = seen_.versions;
  if (step_ == Trail::Step::kMend) {
    if (!panel_->has_mended()) return rest(now.time, kBetweenLooks);
    mend = chunk_.cursor();
    ++figures.mended;
  } else {
    live = panel_->chosen();
    // Two recorders that have outbid each other must not try again in step.
    const bool wrote_the_last = trail_->live().writer() == report_.recorder;
    if (!live) return rest(now.time, wrote_the_last ? kBetweenGlances : kBetweenLooks);
    if (!trail_->is_its_own(*live)) return rest(now.time, 0);
    ++figures.written;
    figures.kept += is_kept_ ? 1 : 0;
    figures.missing_frames += chunk_.cursor().missing();
  }
  pass(now, wants);
}

void Take::pass(Moment now, Wants& wants) {
  const Layout& own = trail_->layout();
  const BlockIndex block = trail_->block();
  const bool is_recalled = cutter_.arrival_of(own) < report_.began;
  trail_->pass(seen_, now.date);
  wants.stored_until = heard_until(timeline_of(report_.order), block + 1, trail_->live());
  note_whether_it_holds_more(cutter_.next_picture().has_value());
  TakeReport::Hearing& hearing = report_.hearing;
  const bool is_whole = heard_of(own.cursor) == Heard::kAll;
  hearing.whole_since =
      is_whole && !is_recalled ? std::optional(hearing.whole_since.value_or(block)) : std::nullopt;
  if (is_whole) {
    hearing.whole_until = block + 1;
    hearing.has_joined |= !is_recalled;
  }
  hearing.silent_track = own.silent_track;
  hearing.unrecorded_sound = cutter_.unrecorded_sound();
  report_.counted.blocks = trail_->block();
  trail_->tell(report_.counted.account);
  report_.stored_until = seen_.chosen_until - 1;
  report_.failure.clear();
  rest(now.time, 0);
}

// A recorder that has been replaced is done once it has let go of the feed, and has nothing left.
void Take::note_whether_it_holds_more(bool holds_more) {
  const Order& order = report_.order;
  const auto own = std::ranges::find(order.holders(), report_.recorder, &Order::Holder::recorder);
  const bool is_done = !holds_more && !is_listening_ && !names(order, report_.recorder);
  report_.counted.may_hold_more = holds_more;
  if (is_done && own != order.holders().end()) {
    report_.counted.account.cleared_ms = own->replaced_ms();
  }
}

}  // namespace kvod::capture
