#include <cmath>

#include "lab/check/checkers.h"
#include "lab/check/schedule.h"

namespace kvod::lab {

void check_pace(const history::Session& session, Findings& findings) {
  for (const history::Stretch& stretch : session.stretches) {
    for (const Beat& beat : schedule_of(session, stretch)) {
      if (beat.kind != Beat::Kind::kFrames) continue;
      const Seconds took = beat.last_at - beat.at;
      const Seconds should_take = session.timeline.time_of(beat.count - 1);
      const Seconds unexplained = beat.late() - beat.stalled;
      if (std::abs(took - should_take) > kSlack) {
        findings.broken(Promise::kPace, beat.at, beat.frame,
                        fmt::format("{:.3f} s of film took {:.3f} s", should_take, took));
      } else if (!beat.after_gap && std::abs(unexplained) > kSlack) {
        findings.broken(Promise::kPace, beat.at, beat.frame,
                        fmt::format("presented {:.3f} s {}, and no stall accounts for it",
                                    std::abs(unexplained), unexplained > 0 ? "late" : "early"));
      }
    }
  }
}

}  // namespace kvod::lab
