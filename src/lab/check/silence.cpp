#include <algorithm>

#include "lab/check/checkers.h"
#include "lab/check/schedule.h"

namespace kvod::lab {
namespace {

using namespace history;

// A box may pause itself only after this much unbroken gap, of which a stall may be part.
constexpr Seconds kLeastInterruption = 10 - kSilenceLimit;
constexpr Seconds kScanPeriod = 0.24;

void check_deadlines(std::span<const Beat> beats, Findings& findings) {
  for (const Beat& beat : beats) {
    if (beat.late() <= kSilenceLimit + kSlack) continue;
    findings.broken(Promise::kSilence, beat.due, beat.frame,
                    fmt::format("neither presented nor named in a gap for {:.3f} s", beat.late()));
  }
}

void check_setbacks(std::span<const Beat> beats, Findings& findings) {
  std::vector<const Beat*> stalls;
  for (const Beat& beat : beats) {
    if (beat.setback <= 0 || beat.late() > kSilenceLimit + kSlack) continue;
    stalls.push_back(&beat);
    const Seconds window = beat.due + beat.setback - kSetbackWindow;
    std::erase_if(stalls, [&](const Beat* old) { return old->due + old->setback <= window; });
    Seconds total = 0;
    for (const Beat* stall : stalls) {
      total += stall->due + stall->setback - std::max(window, stall->due);
    }
    if (total <= kSilenceLimit + kSlack) continue;
    findings.broken(Promise::kSilence, beat.due, beat.frame,
                    fmt::format("stalls put the clock back by {:.3f} s within 10 s", total));
  }
}

// A scan that has come to an end or the live edge has no more pictures to show. If a command waits
// then, the last one stays up, and `refusal` judges the wait.
bool waits_at_an_end(const Session& session, const Stretch& scan, Seconds t) {
  if (scan.mode != Stretch::Mode::kScan || scan.picture.empty()) return false;
  const auto* run = std::get_if<Frames>(&scan.picture.back().event);
  const auto* gap = std::get_if<Gap>(&scan.picture.back().event);
  if (run == nullptr && gap == nullptr) return false;
  const FrameIndex last = run != nullptr ? run->last : gap->first;
  const Timeline& timeline = session.timeline;
  const FrameIndex step = timeline.frames_per_block + timeline.frame_at(scan.speed * kScanPeriod);
  const FrameIndex furthest = timeline.last_playable(to_date(scan.picture.back().t));
  if (scan.speed < 0 ? last > 0 : last + step <= furthest) return false;
  return std::ranges::any_of(session.requests, [&](const Request& request) {
    return request.t <= t && request.settled_at >= t;
  });
}

// An opening and a scan have no frames that fall due, but neither may leave the viewer with
// nothing.
void check_blank(const Session& session, const Stretch& stretch, Findings& findings) {
  const bool is_opening = &stretch == &session.stretches.front();
  if (!is_opening && stretch.mode != Stretch::Mode::kScan) return;
  const Seconds limit = is_opening ? kFailoverLimit : kSilenceLimit;
  Seconds since = stretch.from;
  const auto heard = [&](Seconds t) {
    if (t - since <= limit + kSlack) return;
    const std::string what = fmt::format("no picture for {:.3f} s", t - since);
    // A scan that has begun can name a gap, whatever has failed.
    if (!is_opening) return findings.broken(Promise::kSilence, since, stretch.asked, what);
    findings.suspect(Suspicion::Test::kUnlessExcused, Promise::kSilence, since, since + limit,
                     stretch.asked, what);
  };
  for (const Line& line : stretch.picture) {
    heard(line.t);
    if (stretch.mode == Stretch::Mode::kPlay) return;
    const auto* run = std::get_if<Frames>(&line.event);
    since = run != nullptr ? run->t_last : line.t;
  }
  if (!waits_at_an_end(session, stretch, since + limit)) heard(stretch.until);
}

void check_interruption(std::span<const Beat> before, Seconds t, Findings& findings) {
  Seconds gap_since = t;
  for (auto beat = before.rbegin(); beat != before.rend() && beat->kind != Beat::Kind::kFrames;
       ++beat) {
    if (beat->kind == Beat::Kind::kGap) gap_since = beat->due;
  }
  if (before.empty() || t - gap_since >= kLeastInterruption - kSlack) return;
  findings.broken(Promise::kSilence, t, before.back().frame,
                  fmt::format("the box paused itself after only {:.3f} s of gap", t - gap_since));
}

}  // namespace

void check_silence(const Session& session, Findings& findings) {
  std::vector<Beat> beats;
  for (const Stretch& stretch : session.stretches) {
    check_blank(session, stretch, findings);
    if (stretch.mode == Stretch::Mode::kInterrupted) {
      check_interruption(beats, stretch.from, findings);
    }
    beats = schedule_of(session, stretch);
    check_deadlines(beats, findings);
    check_setbacks(beats, findings);
  }
}

}  // namespace kvod::lab
