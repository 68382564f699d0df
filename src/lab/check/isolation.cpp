#include "lab/check/checkers.h"
#include "lab/check/schedule.h"

namespace kvod::lab {
namespace {

using namespace history;

// A start has no lead yet to hide the repair of what its own line loses. That explains a few round
// trips of stall, and nothing longer; on a line that loses nothing it explains none.
Seconds own_share_of_stalls(const Open& open) {
  constexpr Seconds kToNoticeAndAsk = 0.25;
  constexpr int kRoundTrips = 4;
  return open.line_loss > 0 ? kToNoticeAndAsk + kRoundTrips * open.round_trip : 0;
}

void check_play(const Session& session, const Stretch& stretch, Findings& findings) {
  const std::vector<Beat> beats = schedule_of(session, stretch);
  Seconds explained = own_share_of_stalls(session.open);
  for (const Beat& beat : beats) {
    const auto disturbed = [&](Seconds until, std::string what) {
      findings.suspect(Suspicion::Test::kUnlessExcused, Promise::kIsolation, beat.due, until,
                       beat.frame, std::move(what));
    };
    if (beat.kind == Beat::Kind::kGap) {
      disturbed(beat.due + beat.stalled + session.timeline.time_of(beat.count - 1),
                fmt::format("a gap of {} frames in normal play", beat.count));
    } else if (beat.stalled > 0) {
      explained -= beat.stalled;
      const bool starting = beat.due < beats.front().due + kSettling;
      if (starting && explained >= 0) continue;
      disturbed(beat.due, fmt::format("a stall of {:.0f} ms in normal play", beat.stalled * 1000));
    } else if (beat.setback > kSlack && !beat.after_gap) {
      disturbed(beat.due, fmt::format("the picture was held for {:.0f} ms", beat.setback * 1000));
    }
  }
}

}  // namespace

void check_isolation(const Session& session, Findings& findings) {
  for (const Stretch& stretch : session.stretches) {
    check_play(session, stretch, findings);
    if (stretch.mode != Stretch::Mode::kInterrupted) continue;
    findings.suspect(
        Suspicion::Test::kUnlessExcused, Promise::kIsolation, stretch.from, stretch.until, {},
        fmt::format("the box stayed interrupted for {:.3f} s", stretch.until - stretch.from));
  }
}

}  // namespace kvod::lab
