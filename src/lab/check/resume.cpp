#include <algorithm>

#include "lab/check/checkers.h"
#include "lab/check/schedule.h"

namespace kvod::lab {
namespace {

using namespace history;

// Finds the times when a viewer who wanted to watch was presented nothing for longer than a stall.
class Droughts {
 public:
  explicit Droughts(Findings& findings) : findings_(findings) {}

  void begin(Seconds t, std::optional<FrameIndex> next) {
    if (under_way_) return;
    under_way_ = true;
    since_ = t;
    next_ = next;
  }

  void end(Seconds t) {
    if (std::exchange(under_way_, false) && t - since_ > kSilenceLimit + 2 * kSlack) {
      findings_.suspect(Suspicion::Test::kIfFailureOutlasts, Promise::kResume, since_, t, next_,
                        fmt::format("nothing was presented for {:.3f} s", t - since_));
    }
  }

 private:
  Findings& findings_;
  bool under_way_ = false;
  Seconds since_ = 0;
  std::optional<FrameIndex> next_;
};

void check_droughts(const Session& session, Findings& findings) {
  Droughts droughts(findings);
  for (const Stretch& stretch : session.stretches) {
    if (stretch.mode == Stretch::Mode::kPause) {
      droughts.end(stretch.from);
      continue;
    }
    droughts.begin(stretch.from, stretch.asked);
    for (const Line& line : stretch.picture) {
      if (const auto* run = std::get_if<Frames>(&line.event)) {
        droughts.end(line.t);
        droughts.begin(run->t_last, run->last + 1);
      }
    }
  }
  droughts.end(session.ended_at);
}

void check_place(const Session& session, Findings& findings) {
  for (const Stretch& stretch : session.stretches) {
    const std::vector<Beat> beats = schedule_of(session, stretch);
    for (std::size_t index = 1; index < beats.size(); ++index) {
      const Beat& beat = beats[index];
      const FrameIndex was = beats[index - 1].frame + beats[index - 1].count;
      if (beat.frame == was) continue;
      findings.suspect(Suspicion::Test::kIfAfterFailure, Promise::kResume,
                       std::min(beat.due, beat.at), beat.at, beat.frame,
                       fmt::format("play went on from here, not from frame {}", was));
    }
  }
}

}  // namespace

void check_resume(const Session& session, Findings& findings) {
  check_droughts(session, findings);
  check_place(session, findings);
}

}  // namespace kvod::lab
