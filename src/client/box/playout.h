#pragma once

#include <optional>
#include <vector>

#include "client/box/course.h"
#include "client/box/observer.h"
#include "client/box/reception.h"
#include "client/box/screen_tracker.h"
#include "client/box/timer_margin.h"

namespace kvod::box {

// The picture: presents what is held when it is due, and stalls or names a gap when it is not.
// It works in arrears, so it must be advanced before the buffer gains a block.
class Playout {
 public:
  enum class Phase : std::uint8_t {
    kWaiting,  // for the session's first frame
    kPlaying,
    kHeld,  // the decoder has taken nothing for so long that the node should stop sending
    kPaused,
    kScanning,
    kRewound,   // a scan has reached the start
    kCaughtUp,  // or the live edge
    kInterrupted,
    kEnded,
  };

  // How a command's film is coming.
  struct Feed {
    bool slow;       // about as fast as it is shown
    bool overtaken;  // by a later command, so the node may stop it at any moment
  };

  // Keeps the references.
  Playout(const Timeline& timeline, const ClientBuffer& buffer, Observer& observer,
          bool every_frame, std::optional<Decoder> decoder = {});

  void cue(FrameIndex frame);
  // A picture that has been stopped goes on from this frame, which is now the viewer's place.
  void move_to(Time now, FrameIndex frame);
  // The viewer is admitted, so a first frame that does not come is an interruption like any other.
  void expect_picture(Time now) { expected_since_ = now; }
  // A box leaves a node that has failed, but a busy one may keep an opening waiting for long.
  void note_busy_node() { opens_at_busy_node_ |= phase_ == Phase::kWaiting; }
  // Whether enough is held for the command to take effect: its first block, and the next either
  // whole or forecast to be so in time. A feed that is slow or overtaken needs a cushion too.
  bool ready(Time now, const Command& command, const Reception& reception, Feed feed = {}) const;
  // Ends whatever governs the picture; `begin` then hands it to the command.
  void stop(Time now);
  void begin(Time now, const Command& command, std::optional<FrameIndex> live_edge = {});
  void interrupt(Time now, Time stopped_at);
  // The film turns out to end at the next frame, or before it.
  void end_here(Time now);
  // Goes on from kHeld, with all that the decoder has.
  void go_on(Time now);
  void showing(Time now, FrameIndex frame);
  // Keeps a scan's picture on the screen for a while, so that play can go on from it. A scan
  // that has broken off already shows no more.
  void hold();
  void release() { held_until_ = {}; }

  void name_gap(Time now);  // as far as it has gone

  void advance(Time now);
  Time deadline() const;

  Phase phase() const { return phase_; }
  // It has been admitted for most of the time in which a first picture is promised, and has none.
  bool opens_late(Time now) const;
  bool in_gap() const { return gap_since_.has_value(); }
  bool stalled() const { return stall_until_.has_value(); }
  bool awaits_decoder() const { return full_since_.has_value(); }
  // The film has ended, and the screen has come as far as it will.
  bool over() const;
  bool played_out() const { return phase_ == Phase::kEnded && course_.speed == 1; }
  // It plays, and has too little film to last from one start to the next.
  bool runs_dry(Time now, Duration start) const;
  // The longest that a slow start takes to bring a picture, if a block can take so long.
  Duration slow_start(Duration block) const;
  FrameIndex next() const { return next_; }  // to be presented
  // Where a control goes on from. Behind a decoder that is short of `next`.
  FrameIndex place() const;
  // Where film is still of use. In a gap the clock runs on, so what came at normal speed from the
  // next frame would all be too late.
  FrameIndex wanted_from() const;
  FrameIndex on_screen(Time now) const;
  // When the picture got there, unless there has been none.
  std::optional<Time> reached_at(Time now) const;
  void add_needs(Time now, Duration horizon, Needs& needs) const;

  std::uint32_t stalls() const { return stalls_in_all_; }
  std::uint32_t frames_played() const { return frames_played_ - unseen(); }
  std::uint32_t gap_frames() const { return gap_frames_; }

 private:
  struct Stall {
    Time ended;
    Duration length;
  };

  std::uint32_t unseen() const;
  bool awaits_film() const;
  Time interrupts_at() const;
  Duration left_to_show(Time now) const;
  void play(Time now);
  bool rebuffers(Time now) const;
  void scan(Time now);
  void present(const ClientBuffer::Slot& slot, FrameIndex first, FrameIndex last, Time first_at,
               Time last_at);
  void report_gap(Time now, FrameIndex first, FrameIndex count, Piece piece);
  std::string_view why_lost(Piece piece) const;
  Duration stall_allowance(Time now);
  void end_stall(Time now);
  const ClientBuffer::Slot* block_with(FrameIndex frame) const;
  FrameIndex last_in_block(FrameIndex frame) const;

  const Timeline& timeline_;
  const ClientBuffer& buffer_;
  Observer& observer_;
  bool every_frame_;
  std::optional<ScreenTracker> screen_;
  std::optional<Time> full_since_;  // the decoder

  Phase phase_ = Phase::kWaiting;
  Course course_;
  FrameIndex next_ = 0;
  FrameIndex shown_ = 0;
  std::optional<Time> reached_at_;
  Time presented_at_;
  std::optional<Time> stall_until_;
  std::optional<Time> gap_since_;
  std::optional<Time> expected_since_;
  bool opens_at_busy_node_ = false;
  Time last_gap_at_ = Time::min();
  FrameIndex spell_from_ = 0;  // where the present run of gaps began
  FrameIndex unnamed_ = 0;     // frames before the next that were lost, and are yet to be named
  std::vector<Stall> stalls_;  // the recent ones
  TimerMargin margin_;

  int next_picture_ = 0;
  Time scanned_at_;
  Time last_picture_at_;
  Time held_until_;

  std::uint32_t stalls_in_all_ = 0;
  std::uint32_t frames_played_ = 0;
  std::uint32_t handed_over_ = 0;  // of those, since the decoder was last emptied
  std::uint32_t gap_frames_ = 0;
};

}  // namespace kvod::box
