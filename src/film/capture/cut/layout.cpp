#include "film/capture/cut/layout.h"

namespace kvod::capture {
namespace {

// A feed's pictures arrive unevenly, by up to a decoder's buffer.
constexpr Seconds kMostJitter = 1;
// No network holds a feed back by so much for so long, and then lets it catch up.
constexpr Seconds kLate = kMostJitter / 2;
constexpr Seconds kStaysLate = 60;
// A longer pause at a jump of the clock is a hole, which the other recorder may be able to fill.
constexpr Seconds kLongestSeam = kLate / 2;
// About one sample of sound in each frame, which makes up for a clock that is 500 ppm slow.
constexpr Ticks kStretchEachFrame = 2;

// Takes one frame's share of a stretch. The pictures' clock moves only by whole frames, and the
// result is how far from it the sound's is.
Ticks stretch(Cursor& cursor, Ticks step) {
  const auto in_whole_frames = [step](Ticks time) { return (time + step / 2) / step * step; };
  const Ticks left = std::max<Ticks>(cursor.to_stretch() - kStretchEachFrame, 0);
  const Ticks moved = in_whole_frames(cursor.to_stretch()) - in_whole_frames(left);
  cursor.set_offset(wrap(static_cast<Ticks>(cursor.offset()) - moved));
  cursor.set_to_stretch(left);
  return left - in_whole_frames(left);
}

// A picture that has no place in `block` gets one by its clock, or else by its arrival.
BlockIndex earliest_block(const Timeline& timeline, BlockIndex block, const Cursor& cursor,
                          const Stamp& picture) {
  const Ticks start = static_cast<Ticks>(cursor.offset()) + to_ticks(timeline.start_of(block));
  const Seconds by_clock = seconds_of(ticks_between(start, picture.pts));
  const Seconds by_arrival =
      to_seconds(picture.arrival - air_date(timeline, timeline.first_frame(block)));
  const Seconds wait = (by_clock > 0 ? std::min(by_clock, by_arrival) : by_arrival) - kMostJitter;
  return block + static_cast<BlockIndex>(std::max(wait, 0.0) / timeline.block_length());
}

}  // namespace

Date air_date(const Timeline& timeline, FrameIndex frame) {
  return after(timeline.extent.live_since.value_or(Date{}), timeline.time_of(frame));
}

Date heard_until(const Timeline& timeline, BlockIndex block, const Cursor& from) {
  return air_date(timeline, timeline.first_frame(block)) -
         std::chrono::milliseconds(from.lead_ms());
}

Mark mark_of(const Timeline& timeline, const Cursor& cursor) {
  constexpr Seconds kLongestUntoldLead = 60;
  const auto pts = static_cast<Ticks>(cursor.last_pts());
  const auto offset = static_cast<Ticks>(cursor.offset());
  // A picture is within a frame of its place, and a title is shorter than a lap of the clock.
  const Seconds frame = timeline.time_of(1);
  const Seconds shown = seconds_of(wrap(pts - offset + to_ticks(frame))) - frame;
  const Date due = after(air_date(timeline, 0), shown - cursor.lead_ms() / 1e3);
  return {pts, offset, after(due, cursor.has_lag_ms() ? -frame : -kLongestUntoldLead),
          after(due, cursor.lag_ms() / 1e3 + frame), after(air_date(timeline, 0), shown)};
}

Layout lay_out(const Timeline& timeline, BlockIndex block, const Cursor& from,
               std::span<const Stamp> pictures, bool keeps_groups) {
  Layout layout{.cursor = from};
  Cursor& cursor = layout.cursor;
  cursor.set_flawed(false);
  cursor.set_blank(true);
  cursor.set_missing(timeline.frames_per_block);
  cursor.clear_pictures();
  cursor.clear_is_behind();
  cursor.clear_missing_so_far();
  cursor.clear_gaps_until();
  const Ticks step = to_ticks(timeline.time_of(1));
  std::size_t next = 0;
  bool is_late = false;
  for (int place = 0; place < timeline.frames_per_block; ++place) {
    const FrameIndex number = timeline.first_frame(block) + place;
    const Ticks time = to_ticks(timeline.time_of(number));
    const Ticks sound_ahead = stretch(cursor, step);
    const auto offset = static_cast<Ticks>(cursor.offset());
    const auto early_by = [&](const Stamp& picture) {
      return ticks_between(offset + time, picture.pts);
    };
    // A feed that has gone over to a higher rate has pictures between the frames.
    const auto lies_between = [&](const Stamp& picture) {
      return early_by(picture) < -step / 2 + 2 && early_by(picture) > -step * 3 / 2 &&
             ticks_between(static_cast<Ticks>(cursor.last_pts()), picture.pts) > 0;
    };
    while (next < pictures.size() && lies_between(pictures[next])) ++next;

    Layout::Frame& frame =
        layout.frames.emplace_back(Layout::Frame{.offset = wrap(offset + sound_ahead)});
    if (next == pictures.size()) {
      layout.ran_dry = true;
      cursor.set_flawed(true);
      continue;
    }
    const Stamp& picture = pictures[next];
    layout.ran_dry |= picture.provisional;
    const Ticks early = early_by(picture);
    const bool on_time = std::abs(early) < step / 2 + 2;
    if (!on_time || picture.damaged) cursor.set_flawed(true);
    const Seconds arrived = to_seconds(picture.arrival - air_date(timeline, number));
    if (!on_time) {
      const Seconds lead = cursor.lead_ms() / 1e3;
      if (early > 0 && seconds_of(early) <= arrived + lead + kMostJitter) continue;
      frame.offset.reset();
      if (arrived > timeline.time_of(1) || arrived + lead > kLongestSeam) continue;
      // A wait that fits its groups to the blocks is never made up, so such waits must not add up.
      const int group = timeline.frames_per_block;
      const Seconds wait = timeline.time_of((picture.since_key + group - place) % group);
      if (keeps_groups && wait > 0 && wait - arrived < timeline.block_length() + kLate) continue;
      frame.offset = wrap(picture.pts - time);
      cursor.set_offset(*frame.offset);
      cursor.clear_to_stretch();
    }
    cursor.set_lead_ms(std::lround(std::max(-arrived, 0.0) * 1e3));
    cursor.set_lag_ms(std::lround(std::max(arrived, 0.0) * 1e3));
    is_late |= arrived > kLate;
    frame.picture = next++;
    frame.clock_since = picture.reception.run_since;
    cursor.set_blank(false);
    cursor.set_missing(cursor.missing() - 1);
    cursor.set_last_pts(picture.pts);
  }
  if (cursor.blank() && next < pictures.size()) {
    layout.blank_until = earliest_block(timeline, block, cursor, pictures[next]);
  }
  cursor.set_late_blocks(is_late ? cursor.late_blocks() + 1 : 0);
  if (cursor.to_stretch() == 0 && cursor.late_blocks() * timeline.block_length() > kStaysLate) {
    // After a whole block's worth, the feed's groups fit the blocks again.
    cursor.set_to_stretch(step * (keeps_groups ? timeline.frames_per_block : 1));
  }
  return layout;
}

}  // namespace kvod::capture
