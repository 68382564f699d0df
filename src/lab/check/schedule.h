#pragma once

#include <vector>

#include "lab/history/session.h"

namespace kvod::lab {

// A run of frames, a gap, or the end of a stretch of normal play, set against the viewer's clock.
struct Beat {
  enum class Kind : std::uint8_t { kFrames, kGap, kEnd };

  Kind kind = Kind::kFrames;
  FrameIndex frame = 0;  // the first; at the end, the one that would have come next
  std::int64_t count = 0;
  Seconds due = 0;      // before any stall on this frame
  Seconds at = 0;       // when it was presented or named, or the stretch ended
  Seconds last_at = 0;  // when the last of a run was presented
  Seconds stalled = 0;  // what the box reported
  Seconds setback = 0;  // by how much the clock was put back here, reported or not
  bool after_gap = false;

  Seconds late() const { return at - due; }
};

// Empty unless the stretch is one of normal play. The clock starts at the effect, or for an opening
// at its first picture. It has no end if the film has been played out.
std::vector<Beat> schedule_of(const history::Session& session, const history::Stretch& stretch);

}  // namespace kvod::lab
