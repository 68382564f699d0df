#include "client/box/playout.h"

#include <cmath>

#include "client/box/timing.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

// How far ahead of its picture a box in a gap asks for film. A full node sends no faster than the
// film is shown, so that is all the lead that the box will have, and it asks for more as gaps go
// on.
constexpr Seconds kGapNotice = 0.5;
constexpr Seconds kLongestGapNotice = 1.5;
constexpr Seconds kGapsApart = 4;  // any nearer, and they are one spell
constexpr Duration kStartMargin = 20ms;
constexpr Duration kSlowCushion = 900ms;  // for a large block, and its repair
constexpr Duration kEnoughToBridge = 1s;  // from one start to the next
constexpr Duration kTimeToGrant = 100ms;
constexpr Duration kSureLead = 1500ms;  // that every box comes to hold
// A crowd may open together on a link that its node has yet to measure, and no pace foretells that.
constexpr Duration kOpeningCushion = 450ms;

// The promises say 2 s in any 10 s, and 2 s of silence. The margins are for a late timer.
constexpr Duration kStallBudget = 1800ms;
constexpr Duration kStallWindow = 10200ms;
constexpr Duration kLongStall = 450ms;
constexpr Duration kScanSilence = 1500ms;
constexpr Duration kScanLag = 1s;  // the most that a scan may trail its speed
constexpr Duration kInterruption = 10s;
// A first picture is promised within 5 s, and until it comes no clock runs that would name a gap.
constexpr Duration kLongestOpening = 4900ms;
constexpr Duration kLateOpening = 3500ms;

// An owner that is later than this was frozen, and what fell due meanwhile was never on a screen.
constexpr Duration kFrozen = 2s;
constexpr Duration kHeldAfter = 1s;
constexpr Seconds kLastMoment = 0.5;  // a player may never name the very last frame

}  // namespace

Playout::Playout(const Timeline& timeline, const ClientBuffer& buffer, Observer& observer,
                 bool every_frame, std::optional<Decoder> decoder)
    : timeline_(timeline),
      buffer_(buffer),
      observer_(observer),
      every_frame_(every_frame),
      course_{&timeline} {
  if (decoder) screen_.emplace(timeline, *decoder);
}

void Playout::cue(FrameIndex frame) {
  next_ = shown_ = frame;
  if (screen_ && phase_ == Phase::kWaiting) screen_->restart(Time(), frame);
  if (screen_) screen_->place_at(frame);
}

void Playout::move_to(Time now, FrameIndex frame) {
  frames_played_ = frames_played();
  handed_over_ = 0;
  cue(frame);
  reached_at_ = now;
}

bool Playout::ready(Time now, const Command& command, const Reception& reception, Feed feed) const {
  const BlockIndex first = timeline_.block_of(command.frame);
  if (command.kind == CommandKind::kScan) {
    return buffer_.whole({wire::Track::kScan, first}) != nullptr;
  }
  const BlockIndex next = buffer_.runs_from(first).first.until;
  if (next == first || next == timeline_.blocks()) return next > first;
  const Duration in_hand = to_duration(timeline_.start_of(next) - timeline_.time_of(command.frame));
  if (feed.overtaken && phase_ == Phase::kPlaying &&
      in_hand < std::min(left_to_show(now), kEnoughToBridge)) {
    return false;
  }
  if (feed.slow) return in_hand >= kSlowCushion;
  if (phase_ == Phase::kWaiting && in_hand < kOpeningCushion) return false;
  const bool cushioned = in_hand > to_duration(kCushion);
  if (cushioned && next > first + 1) return true;
  const std::optional<Duration> wait = reception.forecast(now, next);
  if (!wait) return cushioned;
  // Until a block has begun to come, only the node knows whether it has it.
  return *wait + kStartMargin <= in_hand &&
         (cushioned || (!feed.overtaken && reception.has_begun(next)));
}

Duration Playout::left_to_show(Time now) const {
  const BlockIndex lacking = buffer_.runs_from(timeline_.block_of(next_)).first.until;
  return course_.due(timeline_.first_frame(lacking)) - now;
}

// It may begin at a block's last frame.
Duration Playout::slow_start(Duration block) const {
  const double blocks = 1 + std::ceil(to_seconds(kSlowCushion) / timeline_.block_length());
  return to_duration(blocks * to_seconds(block));
}

bool Playout::runs_dry(Time now, Duration start) const {
  const Duration enough = std::clamp(start + kTimeToGrant, kEnoughToBridge, kSureLead);
  return phase_ == Phase::kPlaying && !gap_since_ && left_to_show(now) < enough &&
         buffer_.runs_from(timeline_.block_of(next_)).first.until < timeline_.blocks();
}

// Frames that a decoder has yet to show, and never will if it is emptied now.
std::uint32_t Playout::unseen() const {
  if (!screen_) return 0;
  if (!screen_->named()) return handed_over_;
  return std::clamp<FrameIndex>(shown_ - screen_->seen(), 0, handed_over_);
}

void Playout::stop(Time now) {
  if (over()) handed_over_ = 0;
  if (stall_until_) end_stall(now);
  name_gap(now);
  gap_since_.reset();
  full_since_.reset();
  release();
  phase_ = Phase::kPaused;
}

void Playout::begin(Time now, const Command& command, std::optional<FrameIndex> live_edge) {
  const bool goes_on = command.automatic && course_.speed == 1 && command.frame == next_;
  next_ = command.frame;
  if (command.kind == CommandKind::kPause) return;
  phase_ = command.kind == CommandKind::kScan ? Phase::kScanning : Phase::kPlaying;
  course_ = {&timeline_, command.frame, now, command.speed, live_edge};
  next_picture_ = 0;
  scanned_at_ = now;
  if (screen_ && goes_on) {
    screen_->go_on(now, command.frame);
  } else if (screen_) {
    frames_played_ = frames_played();
    handed_over_ = 0;
    screen_->restart(now, command.frame);
    if (!command.automatic) screen_->place_at(command.frame);
    if (!command.automatic && command.id != 0) reached_at_ = now;
  }
  advance(now);
}

void Playout::go_on(Time now) {
  phase_ = Phase::kPlaying;
  course_ = {&timeline_, next_, now};
  advance(now);
}

void Playout::interrupt(Time now, Time stopped_at) {
  stop(stopped_at);
  phase_ = Phase::kInterrupted;
  observer_.interrupted(now);
}

void Playout::end_here(Time now) {
  stop(now);
  phase_ = Phase::kEnded;
  next_ = timeline_.extent.end;
  if (shown_ < timeline_.extent.last()) gap_since_ = now;
}

void Playout::showing(Time now, FrameIndex frame) {
  const bool stopped = phase_ == Phase::kWaiting || phase_ == Phase::kPaused;
  if (!screen_ || stopped) return;
  const bool moves = !reached_at_ || frame != screen_->seen();
  if (!screen_->show(frame, shown_)) return;
  // The report may have waited for an owner that was frozen, while the viewer went elsewhere.
  if (moves) {
    reached_at_ = std::max(reached_at_.value_or(Time()), std::min(now, presented_at_ + kFrozen));
  }
  if (full_since_) {
    if (!screen_->drained(next_)) return;
    full_since_.reset();
    if (phase_ == Phase::kPlaying) go_on(now);
    if (phase_ == Phase::kHeld) expect_picture(now);
  } else if (phase_ == Phase::kPlaying && !stall_until_ && !gap_since_) {
    course_.start += screen_->trim(now, now - course_.due(frame));
  }
}

void Playout::hold() { held_until_ = last_picture_at_ + kScanSilence; }

void Playout::advance(Time now) {
  if (const Time due = deadline(); now > due) {
    margin_.note(now, now - due);
    if (now - due > kFrozen) return interrupt(now, due);
  }
  if (phase_ == Phase::kPlaying) play(now);
  if (phase_ == Phase::kScanning) scan(now);
  if (now >= interrupts_at() && phase_ != Phase::kEnded) interrupt(now, now);
  if (full_since_ && now >= *full_since_ + kHeldAfter) phase_ = Phase::kHeld;
}

void Playout::play(Time now) {
  while (!full_since_ && next_ < timeline_.extent.end && course_.due(next_) <= now) {
    if (screen_ && next_ >= screen_->limit()) {
      name_gap(now);
      gap_since_.reset();
      full_since_ = now;
      return;
    }
    const ClientBuffer::Slot* slot = block_with(next_);
    const bool breaks_off = slot == nullptr && !gap_since_;
    if (breaks_off) {
      const Time due = course_.due(next_);
      if (!stall_until_) stall_until_ = due + stall_allowance(due);
      if (now < *stall_until_) return;
      gap_since_ = stall_until_;
      if (now > last_gap_at_ + to_duration(kGapsApart)) spell_from_ = next_;
    }
    if (slot != nullptr && rebuffers(now)) return;
    if (stall_until_) end_stall(std::min(now, *stall_until_));

    FrameIndex last = std::clamp(course_.frame_due(now), next_, last_in_block(next_));
    if (slot != nullptr) {
      if (screen_) last = std::min(last, screen_->limit() - 1);
      name_gap(now);
      present(*slot, next_, last, course_.due(next_), std::min(course_.due(last), now));
    } else {
      unnamed_ += last - next_ + 1;
      if (screen_) screen_->pass_over(last - next_ + 1);
    }
    next_ = last + 1;
    if (breaks_off || last == last_in_block(last)) name_gap(now);
  }
  if (next_ == timeline_.extent.end) phase_ = Phase::kEnded;
}

// After a long stall, film may be coming no faster than it is shown. A block in reserve then saves
// a short stall at each large block that follows.
bool Playout::rebuffers(Time now) const {
  if (!stall_until_ || now >= *stall_until_ || now < course_.due(next_) + kLongStall) return false;
  const FrameIndex after = last_in_block(next_) + 1;
  return after < timeline_.extent.end && block_with(after) == nullptr;
}

// A late picture is shown until a later one can be, so the scan keeps its speed. One that is too
// late for that is left out. If that is the last, the scan still ends once it has come, with a gap.
void Playout::scan(Time now) {
  scanned_at_ = now;
  if (now < held_until_) return;
  const int last = course_.last_picture();
  const int due = std::min(course_.picture_number(now), last);
  const auto frame_of = [&](int number) {
    return timeline_.first_frame(course_.picture(number).index);
  };
  const auto called_off = [this] { return gap_since_ && held_until_ != Time{}; };
  for (int number = due; number >= next_picture_ && !called_off(); --number) {
    const bool too_late = now > course_.passes(number) + kScanLag;
    if (too_late && number < last) break;
    if (const ClientBuffer::Slot* slot = buffer_.whole(course_.picture(number))) {
      next_ = frame_of(number);
      if (too_late) {
        report_gap(now, next_, 1, slot->piece);
        gap_since_.reset();
      } else {
        present(*slot, next_, next_, now, now);
      }
      next_picture_ = number + 1;
      last_picture_at_ = now;
    }
  }
  const bool all_named = called_off() && last_picture_at_ >= course_.picture_due(last);
  if (!all_named && next_picture_ <= due &&
      now + margin_.at(now) >= last_picture_at_ + kScanSilence) {
    if (!gap_since_) gap_since_ = now;
    report_gap(now, frame_of(due), 1, course_.picture(due));
    next_picture_ = std::min(due + 1, last);
    last_picture_at_ = now;
  }
  // It does not end unseen. If its last picture never comes, that is an interruption.
  if (next_picture_ <= last) return;
  if (course_.speed > 0 && course_.picture_number(now) <= last) return;
  if (course_.speed > 0 && !course_.meets_live_edge()) {
    phase_ = Phase::kEnded;
    return;
  }
  stop(now);
  phase_ = course_.speed < 0 ? Phase::kRewound : Phase::kCaughtUp;
}

void Playout::present(const ClientBuffer::Slot& slot, FrameIndex first, FrameIndex last,
                      Time first_at, Time last_at) {
  gap_since_.reset();
  shown_ = last;
  presented_at_ = last_at;
  if (!screen_) reached_at_ = last_at;
  if (slot.piece.track == wire::Track::kPlay) {
    frames_played_ += last - first + 1;
    handed_over_ += last - first + 1;
  }
  observer_.presented(
      {first, last, first_at, last_at, slot.piece.track, slot.intact, slot.plaintext});
}

// A gap is named when it begins, and from then on a block at a time.
void Playout::name_gap(Time now) {
  const FrameIndex count = std::exchange(unnamed_, 0);
  if (count == 0) return;
  const FrameIndex first = next_ - count;
  report_gap(now, first, count, {wire::Track::kPlay, timeline_.block_of(first)});
}

void Playout::report_gap(Time now, FrameIndex first, FrameIndex count, Piece piece) {
  gap_frames_ += count;
  last_gap_at_ = now;
  observer_.gap(now, first, count, why_lost(piece));
}

std::string_view Playout::why_lost(Piece piece) const {
  return buffer_.reserved(piece) ? "not repaired in time" : "not received";
}

Duration Playout::stall_allowance(Time now) {
  std::erase_if(stalls_, [&](const Stall& stall) { return stall.ended + kStallWindow < now; });
  Duration allowance = kStallBudget - margin_.at(now);
  for (const Stall& stall : stalls_) allowance -= stall.length;
  return std::max(allowance, Duration::zero());
}

void Playout::end_stall(Time now) {
  stall_until_.reset();
  const Duration length = now - course_.due(next_);
  if (length <= Duration::zero()) return;
  stalls_.push_back({now, length});
  course_.start += length;
  ++stalls_in_all_;
  observer_.stalled(now, next_, length);
}

// The viewer has pressed nothing, and has no clock running that would name a gap.
bool Playout::awaits_film() const {
  return phase_ == Phase::kWaiting || (phase_ == Phase::kHeld && !awaits_decoder());
}

bool Playout::opens_late(Time now) const {
  return phase_ == Phase::kWaiting && expected_since_ && now >= *expected_since_ + kLateOpening;
}

Time Playout::interrupts_at() const {
  const std::optional<Time> since = awaits_film() ? expected_since_ : gap_since_;
  if (!since) return kNever;
  return *since +
         (phase_ == Phase::kWaiting && opens_at_busy_node_ ? kLongestOpening : kInterruption);
}

Time Playout::deadline() const {
  const Time interruption = interrupts_at();
  if (awaits_film()) return interruption;
  if (phase_ == Phase::kScanning) {
    const Time next_picture = course_.picture_due(course_.picture_number(scanned_at_) + 1);
    return std::min(held_until_ > scanned_at_ ? held_until_ : interruption, next_picture);
  }
  if (phase_ != Phase::kPlaying) return kNever;
  if (full_since_) return *full_since_ + kHeldAfter;
  if (stall_until_) return *stall_until_;
  const bool may_stall = !gap_since_ && block_with(next_) == nullptr;
  return std::min(course_.due(every_frame_ || may_stall ? next_ : last_in_block(next_)),
                  interruption);
}

bool Playout::over() const {
  if (phase_ != Phase::kEnded) return false;
  return !screen_ || (played_out() && handed_over_ == 0) ||
         (screen_->named() && screen_->seen() + timeline_.frame_at(kLastMoment) >= shown_);
}

FrameIndex Playout::place() const {
  const bool still = phase_ == Phase::kWaiting || phase_ == Phase::kPaused ||
                     phase_ == Phase::kRewound || phase_ == Phase::kCaughtUp;
  if (!screen_ || still) return std::min(next_, timeline_.extent.last());
  if (!screen_->named()) return screen_->first();
  if (course_.speed != 1) return screen_->seen();
  return std::min(screen_->seen() + 1, timeline_.extent.last());
}

FrameIndex Playout::on_screen(Time now) const {
  if (screen_) return screen_->seen();
  if (phase_ != Phase::kPlaying || stall_until_ || now < course_.due(next_)) return shown_;
  if (block_with(next_) == nullptr) return shown_;
  return std::min(course_.frame_due(now), last_in_block(next_));
}

std::optional<Time> Playout::reached_at(Time now) const {
  return !screen_ && on_screen(now) != shown_ ? now : reached_at_;
}

FrameIndex Playout::wanted_from() const {
  if (phase_ != Phase::kPlaying || !gap_since_) return next_;
  const Seconds spell = timeline_.time_of(next_ - spell_from_);
  const Seconds notice = std::clamp(spell, kGapNotice, kLongestGapNotice);
  return std::min(last_in_block(next_ + timeline_.frame_at(notice)) + 1, timeline_.extent.last());
}

void Playout::add_needs(Time now, Duration horizon, Needs& needs) const {
  if (phase_ == Phase::kScanning) {
    // One late picture is still worth having.
    const int late = std::min(course_.picture_number(now) - 1, course_.last_picture());
    course_.add_needs(std::max(next_picture_, late), now + horizon, needs);
  } else if (phase_ == Phase::kPlaying) {
    const Course course = stall_until_ ? Course{&timeline_, next_, now} : course_;
    course.add_needs(wanted_from(), now + horizon, needs);
  }
}

const ClientBuffer::Slot* Playout::block_with(FrameIndex frame) const {
  return buffer_.whole({wire::Track::kPlay, timeline_.block_of(frame)});
}

FrameIndex Playout::last_in_block(FrameIndex frame) const {
  return std::min(timeline_.first_frame(timeline_.block_of(frame) + 1), timeline_.extent.end) - 1;
}

}  // namespace kvod::box
