#include <algorithm>

#include "lab/check/checkers.h"
#include "lab/check/schedule.h"

namespace kvod::lab {

void check_isolation(const history::Session& session, Findings& findings) {
  for (const history::Stretch& stretch : session.stretches) {
    const std::vector<Beat> beats = schedule_of(session, stretch);
    for (const Beat& beat : beats) {
      const Seconds settled = beats.front().due + kSettling;
      const auto disturbed = [&](Seconds until, std::string what) {
        if (until < settled) return;
        findings.suspect(Suspicion::Test::kUnlessExcused, Promise::kIsolation,
                         std::max(beat.due, settled), until, beat.frame, std::move(what));
      };
      if (beat.kind == Beat::Kind::kGap) {
        disturbed(beat.due + beat.stalled + session.timeline.time_of(beat.count - 1),
                  fmt::format("a gap of {} frames in normal play", beat.count));
      } else if (beat.stalled > 0) {
        disturbed(beat.due,
                  fmt::format("a stall of {:.0f} ms in normal play", beat.stalled * 1000));
      } else if (beat.setback > kSlack && !beat.after_gap) {
        disturbed(beat.due, fmt::format("the picture was held for {:.0f} ms", beat.setback * 1000));
      }
    }
  }
}

}  // namespace kvod::lab
