#pragma once

#include "base/core/title.h"
#include "client/box/decoder.h"

namespace kvod::box {

// Follows the screen behind a decoder: which frame the viewer has reached, how far ahead of it
// frames may be handed over, and how the decoder's clock differs from the library's.
class ScreenTracker {
 public:
  ScreenTracker(const Cadence& cadence, Decoder decoder);

  // The decoder has been emptied, and `first` is the next frame that it gets.
  void restart(Time now, FrameIndex first);
  // Play goes on by itself from `next`, and the decoder may still hold frames from before it.
  void go_on(Time now, FrameIndex next);
  // The viewer has asked for this frame, which makes it their place before it is shown.
  void place_at(FrameIndex frame) { seen_ = frame; }
  // False for a frame outside those handed over since the restart, which end at `handed`.
  bool show(FrameIndex frame, FrameIndex handed);
  // Frames lost in a gap take no room in the decoder.
  void pass_over(FrameIndex count) { limit_ += count; }
  // How far to put the clock back, given how long after its time the named frame was shown.
  Duration trim(Time now, Duration lag);

  FrameIndex seen() const { return seen_; }
  bool named() const { return named_; }        // since the restart
  FrameIndex first() const { return first_; }  // the same
  FrameIndex limit() const { return limit_; }  // the first frame for which there is no room
  // A full decoder is left to drain part of the way, so that it is not full again at once.
  bool drained(FrameIndex next) const { return next + slack_ <= limit_; }

 private:
  bool has_clock_;
  Duration delay_;
  FrameIndex capacity_;
  FrameIndex slack_;

  FrameIndex first_ = 0;
  FrameIndex seen_ = 0;
  FrameIndex limit_ = 0;
  bool named_ = false;
  Time trimmed_at_;
};

}  // namespace kvod::box
