#include "lab/check/schedule.h"

#include <cmath>
#include <utility>

#include "lab/check/findings.h"

namespace kvod::lab {
namespace {

using namespace history;

class Clock {
 public:
  Clock(const Timeline& timeline, Seconds start, FrameIndex first)
      : timeline_(timeline), due_(start), next_(first) {}

  void add(Seconds t, const Event& event) {
    if (const auto* stall = std::get_if<Stall>(&event)) stalled_ += stall->ms / 1000;
    if (const auto* gap = std::get_if<Gap>(&event)) {
      strike({Beat::Kind::kGap, gap->first, gap->count, due_, t, t});
    }
    if (const auto* run = std::get_if<Frames>(&event)) {
      strike({Beat::Kind::kFrames, run->first, run->count, due_, t, run->t_last});
    }
  }
  void stop(Seconds t) { strike({Beat::Kind::kEnd, next_, 0, due_, t, t}); }

  FrameIndex next() const { return next_; }
  std::vector<Beat> beats() && { return std::move(beats_); }

 private:
  // The clock is set anew only by a stall or a run that is plainly off it, so slow drift adds up.
  void strike(Beat beat) {
    beat.stalled = std::exchange(stalled_, 0);
    beat.after_gap = !beats_.empty() && beats_.back().kind == Beat::Kind::kGap;
    const bool on_time = beat.stalled == 0 && std::abs(beat.late()) <= kSlack;
    beat.setback = beat.kind == Beat::Kind::kGap ? beat.stalled : on_time ? 0 : beat.late();
    due_ += beat.setback + timeline_.time_of(beat.count);
    const Seconds after_run = beat.last_at + timeline_.time_of(1);
    if (beat.kind == Beat::Kind::kFrames && std::abs(after_run - due_) > 2 * kSlack) {
      due_ = after_run;
    }
    next_ = beat.frame + beat.count;
    beats_.push_back(beat);
  }

  const Timeline& timeline_;
  Seconds due_;
  FrameIndex next_;
  Seconds stalled_ = 0;
  std::vector<Beat> beats_;
};

}  // namespace

std::vector<Beat> schedule_of(const Session& session, const Stretch& stretch) {
  const bool opening = &stretch == &session.stretches.front();
  if (stretch.mode != Stretch::Mode::kPlay || (opening && stretch.picture.empty())) return {};
  Clock clock(session.timeline, opening ? stretch.picture.front().t : stretch.from,
              stretch.asked.value_or(0));
  for (const Line& line : stretch.picture) clock.add(line.t, line.event);
  const bool played_out =
      !session.timeline.extent.empty()
          ? clock.next() >= session.timeline.extent.end
          : &stretch == &session.stretches.back() && session.closed == Close::Reason::kEnd;
  if (!played_out) clock.stop(stretch.until);
  return std::move(clock).beats();
}

}  // namespace kvod::lab
