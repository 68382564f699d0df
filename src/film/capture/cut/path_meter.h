#pragma once

#include <deque>

#include "film/capture/cut/layout.h"

namespace kvod::capture {

// Measures how long after its time in the title this recorder hears each picture, as it does if its
// twin has a shorter path from the sender. Pictures are known by their contents, so no jump of
// the feed's clock misleads it. Until it has heard one that is recorded, it goes by that clock.
class PathMeter {
 public:
  static constexpr Seconds kLongest = 60;

  // Either may be told of a picture first.
  void note_heard(std::uint64_t picture, const Stamp& stamp);
  void note_recorded(const Timeline& timeline, const Cursor& cursor);

  // It is 0 for a path whose delay the layout takes for jitter.
  Seconds delay() const;
  bool is_known() const { return !samples_.empty() || by_the_clock_; }
  // Whether the picture came at that date, or within the longest path after it.
  bool has_heard_since(std::uint64_t picture, Date date) const;

 private:
  struct Dated {
    std::uint64_t picture = 0;
    Date date;
    Date listening_since;  // if it was heard
  };

  void add_sample(const Dated& heard, Date aired);
  void compare_clocks();

  std::deque<Dated> heard_;
  std::deque<Dated> recorded_;  // and not yet heard
  std::uint64_t last_recorded_ = 0;
  std::deque<Seconds> samples_;
  std::optional<Stamp> latest_heard_;
  std::optional<Mark> latest_recorded_;
  std::optional<Seconds> by_the_clock_;
};

}  // namespace kvod::capture
