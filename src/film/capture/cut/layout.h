#pragma once

#include <span>

#include "film/capture/feed/clock.h"
#include "film/recording/recording.pb.h"

namespace kvod::capture {

using recording::Cursor;

// What the layout needs to know of a decoded picture.
struct Stamp {
  Ticks pts = 0;
  Date arrival;
  std::int64_t since_key = 0;  // pictures, in the order of showing
  bool damaged = false;
  bool provisional =
      false;  // it was forced out by a break, and is decoded again if the feed goes on
  Reception reception;
};

// What a cursor says of the last picture that has been recorded.
struct Mark {
  Ticks pts = 0;
  Ticks offset = 0;  // of the clock by which it was recorded
  // It was sent between these dates. They differ if its writer may have been held up.
  Date earliest;
  Date latest;
  Date aired;  // its frame, in the title
};

// Which picture of the feed each frame of one block shows.
struct Layout {
  struct Frame {
    std::optional<std::size_t> picture;
    std::optional<Ticks> offset;     // of the feed's clock, where its sound is to be found
    Date clock_since = Date::max();  // when that clock last jumped before the picture
  };

  std::vector<Frame> frames;
  Cursor cursor;                    // where it leaves off
  bool ran_dry = false;             // so pictures that have yet to come would change it
  std::optional<int> silent_track;  // the first that lacks the sound of one of the pictures
  bool may_skip = false;            // some of the feed, though it goes on by the clock
  BlockIndex blank_until = 0;       // if it is blank, so are all the blocks before this one
};

// The one rule for loss, dropouts, restarts, jumps and wraps of the clock. A picture goes where its
// timestamp puts it, unless that frame has passed, or is further ahead than the picture's arrival
// bears out. Then the clock is set anew, so that the picture goes where its arrival puts it.
// `pictures` are the ones not yet recorded, in the order of showing. With `keeps_groups`, a new
// clock puts the feed's key frames on the blocks' first frames.
//
// A feed that stays late has a slow clock, and is stretched before it can run dry: see
// journal/a-slow-feed-is-stretched.md.
Layout lay_out(const Timeline& timeline, BlockIndex block, const Cursor& from,
               std::span<const Stamp> pictures, bool keeps_groups);

Date air_date(const Timeline& timeline, FrameIndex frame);
// About when the last of the feed came that belongs to the blocks before this one.
Date heard_until(const Timeline& timeline, BlockIndex block, const Cursor& from);
Mark mark_of(const Timeline& timeline, const Cursor& cursor);

}  // namespace kvod::capture
