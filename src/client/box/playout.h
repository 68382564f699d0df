#pragma once

#include <optional>
#include <vector>

#include "client/box/course.h"
#include "client/box/observer.h"

namespace kvod::box {

// The picture: presents what is held when it is due, and stalls or names a gap when it is not.
// It works in arrears, so it must be advanced before the holdings gain a block.
class Playout {
 public:
  enum class Phase : std::uint8_t {
    kWaiting,  // for the session's first frame
    kPlaying,
    kPaused,
    kScanning,
    kRewound,  // a scan has reached the start
    kInterrupted,
    kEnded,
  };

  Playout(const Timeline& timeline, const Holdings& holdings, Observer& observer, bool every_frame);

  void cue(FrameIndex frame) { next_ = shown_ = frame; }
  // Whether enough is held for the command to take effect.
  bool ready(const Command& command) const;
  // Ends whatever governs the picture; `begin` then hands it to the command.
  void stop(Time now);
  void begin(Time now, const Command& command);
  // Keeps a scan's picture on the screen for a while, so that play can go on from it. A scan
  // that has broken off already shows no more.
  void hold();
  void release() { held_until_ = {}; }

  void name_gap(Time now);  // as far as it has gone

  void advance(Time now);
  Time deadline() const;

  Phase phase() const { return phase_; }
  bool in_gap() const { return gap_since_.has_value(); }
  FrameIndex next() const { return next_; }  // where play goes on from
  // Where film is still of use. In a gap the clock runs on, so what came at normal speed from the
  // next frame would all be too late.
  FrameIndex wanted_from() const;
  FrameIndex on_screen(Time now) const;
  void add_needs(Time now, Duration horizon, Needs& needs) const;

 private:
  struct Stall {
    Time ended;
    Duration length;
  };

  void play(Time now);
  void scan(Time now);
  void present(const Holdings::Slot& slot, FrameIndex first, FrameIndex last, Time first_at,
               Time last_at);
  std::string_view why_lost(Piece piece) const;
  Duration stall_allowance(Time now);
  void end_stall(Time now);
  const Holdings::Slot* block_with(FrameIndex frame) const;
  FrameIndex last_in_block(FrameIndex frame) const;

  const Holdings& holdings_;
  Observer& observer_;
  bool every_frame_;

  Phase phase_ = Phase::kWaiting;
  Course course_;
  FrameIndex next_ = 0;
  FrameIndex shown_ = 0;
  std::optional<Time> stall_until_;
  std::optional<Time> gap_since_;
  FrameIndex unnamed_ = 0;     // frames before the next that were lost, and are yet to be named
  std::vector<Stall> stalls_;  // the recent ones

  int next_picture_ = 0;
  Time scanned_at_;
  Time last_picture_at_;
  Time held_until_;
};

}  // namespace kvod::box
