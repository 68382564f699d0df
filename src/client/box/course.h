#pragma once

#include <absl/container/inlined_vector.h>

#include "client/box/client_buffer.h"

namespace kvod::box {

struct Need {
  Piece piece;
  Time due;
};
using Needs = absl::InlinedVector<Need, 10>;

// When each frame is due in play, or each picture in a scan, if `frame` is shown at `start`.
struct Course {
  const Timeline* timeline = nullptr;
  FrameIndex frame = 0;
  Time start;
  int speed = 1;
  std::optional<FrameIndex> live_edge;  // at `start`

  Time due(FrameIndex later) const { return start + to_duration(timeline->time_of(later - frame)); }
  FrameIndex frame_due(Time now) const {
    return frame + timeline->frame_at(to_seconds(now - start));
  }

  // A scan's pictures count from 0.
  Piece picture(int number) const;
  Time picture_due(int number) const;
  // When the scan's speed takes it past a picture. That is when the picture is due, or sooner for
  // a rewind's last, whose stride is short.
  Time passes(int number) const;
  int picture_number(Time now) const;
  int last_picture() const;
  bool meets_live_edge() const;  // before the film's end

  // What is due by `until`, from frame `next` on in play, and from picture `next` on in a scan.
  void add_needs(FrameIndex next, Time until, Needs& needs) const;
};

}  // namespace kvod::box
