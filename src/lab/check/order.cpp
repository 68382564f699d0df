#include <algorithm>
#include <cmath>

#include "lab/check/checkers.h"

namespace kvod::lab {
namespace {

using namespace history;
using Mode = Stretch::Mode;

// A scan's picture may trail the position that its speed gives by this much of the viewer's time.
constexpr Seconds kScanLag = 1;

// Follows the picture through a session.
class Order {
 public:
  Order(const Session& session, Findings& findings)
      : session_(session), timeline_(session.timeline), findings_(findings) {}

  void check() {
    const Stretch* previous = nullptr;
    for (const Stretch& stretch : session_.stretches) {
      if (previous != nullptr && stretch.request) check_asked(stretch, *previous);
      if (stretch.asked) here_ = clamped(*stretch.asked);
      for (const Line& line : stretch.picture) check_line(stretch, line);
      previous = &stretch;
    }
    if (previous != nullptr && previous->mode == Mode::kPlay && !timeline_.extent.empty() &&
        session_.closed == Close::Reason::kEnd && here_ < timeline_.extent.end) {
      broken(session_.ended_at, here_, "the film ended before this frame was presented");
    }
  }

 private:
  void broken(Seconds t, FrameIndex frame, std::string what) {
    findings_.broken(Promise::kOrder, t, frame, std::move(what));
  }

  FrameIndex clamped(FrameIndex frame) const {
    return std::max<FrameIndex>(
        0, timeline_.extent.empty() ? frame : std::min(frame, timeline_.extent.last()));
  }

  // What was on the screen at `t`, or would have been but for a gap.
  FrameIndex shown_at(Seconds t, const Stretch& before) const {
    FrameIndex shown = 0;
    for (const Stretch& stretch : session_.stretches) {
      if (stretch.from > t || &stretch == &before) break;
      shown = stretch.asked.value_or(shown);
      for (const Line& line : stretch.picture) {
        if (line.t > t) break;
        if (const auto* gap = std::get_if<Gap>(&line.event)) shown = gap->first;
        const auto* run = std::get_if<Frames>(&line.event);
        if (run == nullptr) continue;
        const double share = t < run->t_last ? (t - line.t) / (run->t_last - line.t) : 1;
        shown = run->first + std::llround(share * static_cast<double>(run->last - run->first));
      }
    }
    return shown;
  }

  // The seek that still waited when this scan, or the scans that it replaced, were given.
  const Request* seek_waiting_at(std::size_t scan) const {
    for (; scan > 0; --scan) {
      const Request& before = session_.requests[scan - 1];
      if (before.command.kind == Command::Kind::kSeek && before.command.frame) {
        return before.dropped || before.settled_at > session_.requests[scan].t ? &before : nullptr;
      }
      if (before.command.kind != Command::Kind::kScan || !before.dropped) break;
    }
    return nullptr;
  }

  // Only a seek names any frame it likes. The others go on from the picture, as it was when they
  // were given or took effect, or from the target of a command that they overtook or followed.
  void check_asked(const Stretch& stretch, const Stretch& previous) {
    const Request& request = session_.requests[*stretch.request];
    if (request.command.kind == Command::Kind::kSeek || !stretch.asked) return;
    const FrameIndex asked = *stretch.asked;
    const bool scan = stretch.mode == Mode::kScan;
    const auto follows = [&](FrameIndex from) {
      return std::abs(asked - from) <= (scan ? timeline_.frames_per_block : 1);
    };
    if (const Request* seek = scan ? seek_waiting_at(*stretch.request) : nullptr) {
      // A seek that was granted already takes effect first, and the picture goes on from there.
      if (follows(clamped(*seek->command.frame)) || (!seek->dropped && follows(here_))) return;
      broken(stretch.from, asked,
             fmt::format("a scan began here, but a seek to frame {} waited", *seek->command.frame));
      return;
    }
    // Play that follows play has no choice: anything else repeats or skips a frame.
    const bool goes_on = stretch.mode == Mode::kPlay && previous.mode == Mode::kPlay;
    if (goes_on ? asked == here_ : follows(here_) || follows(shown_at(request.t, stretch))) return;
    for (std::size_t after = *stretch.request; after > 0 && session_.requests[after - 1].dropped;
         --after) {
      const Command& overtaken = session_.requests[after - 1].command;
      if (goes_on && overtaken.kind != Command::Kind::kSeek) continue;
      if (follows(overtaken.frame.value_or(here_))) return;
    }
    const double scan_step = timeline_.frames_per_block * std::max(1.0, -previous.speed / 2.0);
    if (previous.mode == Mode::kScan && previous.speed < 0 && asked == 0 && here_ <= scan_step) {
      return;
    }
    broken(stretch.from, asked,
           fmt::format("a {} began here, but the picture was at frame {}",
                       kCommandKinds[raw(request.command.kind)], here_));
  }

  void check_line(const Stretch& stretch, const Line& line) {
    const auto* run = std::get_if<Frames>(&line.event);
    const auto* gap = std::get_if<Gap>(&line.event);
    if (run != nullptr && run->t_last > stretch.until + kSlack) {
      broken(stretch.until, run->last, "presented after the next effect or the close");
    }
    if (run != nullptr && (run->first < 0 || clamped(run->last) != run->last)) {
      broken(line.t, run->last, "the film has no such frame");
    }
    if (run != nullptr) check_recorded(run->t_last, run->last);
    if (stretch.mode == Mode::kScan) {
      if (run != nullptr) check_scan(stretch, line, *run);
    } else if (stretch.mode == Mode::kPause) {
      if (run != nullptr) broken(line.t, run->first, "presented during a pause");
    } else if (gap != nullptr) {
      check_next(line.t, gap->first, gap->first + gap->count - 1, gap->count);
    } else if (run != nullptr) {
      check_next(line.t, run->first, run->last, run->count);
    }
  }

  void check_recorded(Seconds t, FrameIndex frame) {
    const Seconds whole_at = timeline_.start_of(timeline_.block_of(frame) + 1);
    if (timeline_.on_air(to_date(t)) < std::min(whole_at, timeline_.length())) {
      broken(t, frame, "presented before its block had been on the air");
    }
  }

  void check_next(Seconds t, FrameIndex first, FrameIndex last, std::int64_t count) {
    if (first > here_) {
      broken(t, here_, fmt::format("skipped: frame {} came in its place", first));
    } else if (first < here_) {
      broken(t, first, fmt::format("repeated or early: frame {} was next", here_));
    } else if (count < 1 || last - first + 1 != count) {
      broken(t, first, fmt::format("a run from here to frame {} has {} frames", last, count));
    }
    here_ = last + 1;
  }

  void check_scan(const Stretch& stretch, const Line& line, const Frames& run) {
    const FrameIndex block = timeline_.frames_per_block;
    const int direction = stretch.speed < 0 ? -1 : 1;
    const bool first = scan_ != &stretch;
    if (first) {
      scan_ = &stretch;
      scan_from_ = {line.t, run.first};
    }
    if (run.first % block != 0 || run.last % block != 0) {
      broken(line.t, run.first % block != 0 ? run.first : run.last, "a scan showed no key frame");
    } else if (first &&
               std::abs(run.first - here_) > (here_ % block == 0 && stretch.asked ? 0 : block)) {
      broken(line.t, run.first, fmt::format("a scan from frame {} began here", here_));
    } else if ((!first && (run.first - here_) * direction <= 0) || run.count < 1 ||
               (run.last - run.first) * direction < (run.count - 1) * block) {
      broken(line.t, run.first, "a scan repeated a picture or went the wrong way");
    } else {
      check_scan_speed(stretch.speed, line.t, run.first);
      check_scan_speed(stretch.speed, run.t_last, run.last);
    }
    here_ = run.last;
  }

  void check_scan_speed(int speed, Seconds t, FrameIndex frame) {
    const Seconds covered = timeline_.time_of(std::abs(frame - scan_from_.second));
    const Seconds ahead = covered - std::abs(speed) * (t - scan_from_.first);
    const Seconds step = timeline_.block_length() + std::abs(speed) * kSlack;
    if (ahead > step + std::abs(speed) * kScanLag / 4) {
      broken(t, frame, fmt::format("a scan ran faster than {}x", speed));
    } else if (-ahead > step + std::abs(speed) * kScanLag) {
      findings_.suspect(Suspicion::Test::kUnlessExcused, Promise::kOrder, t, t, frame,
                        fmt::format("a scan ran slower than {}x", speed));
    } else {
      return;
    }
    scan_from_ = {t, frame};
  }

  const Session& session_;
  const Timeline& timeline_;
  Findings& findings_;
  FrameIndex here_ = 0;  // the next frame of normal play, or the last picture of a scan
  const Stretch* scan_ = nullptr;
  std::pair<Seconds, FrameIndex> scan_from_;
};

}  // namespace

void check_order(const Session& session, Findings& findings) {
  Order(session, findings).check();
  for (const Line& stray : session.strays) {
    if (const auto* run = std::get_if<Frames>(&stray.event)) {
      findings.broken(Promise::kOrder, stray.t, run->first, "presented outside any session");
    } else if (const auto* effect = std::get_if<Effect>(&stray.event)) {
      findings.broken(Promise::kOrder, stray.t, {},
                      fmt::format("command {} took effect, but was not waiting", effect->id));
    }
  }
}

void check_content(const Session& session, Findings& findings) {
  for (const Stretch& stretch : session.stretches) {
    for (const Line& line : stretch.picture) {
      const auto* run = std::get_if<Frames>(&line.event);
      if (run == nullptr || run->intact) continue;
      findings.broken(Promise::kContent, line.t, run->first,
                      fmt::format("wrong bytes were presented from here to frame {}", run->last));
    }
  }
}

}  // namespace kvod::lab
