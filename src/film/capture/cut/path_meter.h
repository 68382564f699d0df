#pragma once

#include <deque>

#include "film/capture/cut/layout.h"

namespace kvod::capture {

// Measures how long after its time in the title this recorder hears each picture, as it does if its
// twin has a shorter path from the sender. Pictures are known by their contents, so no jump of
// the feed's clock misleads it.
class PathMeter {
 public:
  static constexpr Seconds kLongest = 60;

  // Either may be told of a picture first.
  void note_heard(std::uint64_t picture, Date arrival, Date listening_since);
  void note_recorded(const Timeline& timeline, const Cursor& cursor);

  // It is 0 for a path whose delay the layout takes for jitter.
  Seconds delay() const;

 private:
  struct Dated {
    std::uint64_t picture = 0;
    Date date;
    Date listening_since;  // if it was heard
  };

  void add_sample(const Dated& heard, Date aired);

  std::deque<Dated> heard_;
  std::deque<Dated> recorded_;  // and not yet heard
  std::uint64_t last_recorded_ = 0;
  std::deque<Seconds> samples_;
};

}  // namespace kvod::capture
