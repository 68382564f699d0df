#pragma once

#include <deque>

#include "film/capture/cut/picture.h"

namespace kvod::capture {

// MPEG-TS needs a timestamp only every 0.7 s. This gives each picture without one the time at which
// the picture before it ends, at the pace that the feed's timestamps have shown.
class PictureTimer {
 public:
  // Takes pictures in the order of showing, and adds them to `timed`. Until two timestamps have
  // shown the pace, it holds back the pictures that need it.
  void pass(Picture picture, std::deque<Picture>& timed);
  // The pictures after the one of this time have been taken back, and will be passed again.
  void rewind_to(Ticks time);

 private:
  void measure(Ticks stamp);
  Ticks time_of(std::int64_t fields) const;

  Stamp last_;
  Date went_back_;  // when a timestamp last came well before the time that the pace gave
  std::optional<Ticks> last_stamp_;
  std::int64_t fields_ = 0;   // that have been shown since that time
  std::deque<double> paces_;  // ticks for a field, between each of the latest pairs of timestamps
  std::deque<Picture> held_;
};

}  // namespace kvod::capture
