#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "base/core/ids.h"
#include "base/core/random.h"
#include "base/core/title.h"
#include "lab/scenario/scenario.h"

// What viewers do and when, with no boxes and no packets. Times are seconds since the run began.
namespace kvod::lab {

using SeatIndex = std::uint32_t;  // from 0, through the audiences in order

// One viewer's stay in a seat.
struct Visit {
  std::uint64_t viewer = 0;  // unique in the run: seat + seats * (earlier visits to the seat)
  std::uint32_t title = 0;   // an index into the catalog: its rank less one
  int home = 0;              // access node
};

struct Action {
  enum class Kind : std::uint8_t {
    kOpen,  // at `seconds`, or a live edge before that; the seat then waits for admitted() or
            // refused()
    kPause,
    kPlay,  // ends a pause or a scan, even a scan that has reached the start and plays already
    kScan,  // at `speed`
    kSkip,  // by `seconds`, which the driver clamps to the film or its live edge
    kJump,  // to the position `seconds`, or a live edge before that
    kBookmark,
    kReboot,  // after `seconds` without power; the seat then waits for admitted()
    kQuit,    // the seat moves on to its next visit at once, so read visit() before take()
  };

  Kind kind = Kind::kOpen;
  Seconds seconds = 0;
  int speed = 0;
};

// The tables that all seats share. It never changes, so any thread may read it.
class Audience {
 public:
  // `catalog` is in order of rank. Both arguments are copied.
  Audience(Scenario scenario, std::vector<Title> catalog);

  const Scenario& scenario() const { return scenario_; }
  const std::vector<Title>& catalog() const { return catalog_; }
  SeatIndex seats() const { return first_seats_.back(); }
  const AudienceSpec& spec_of(SeatIndex seat) const { return scenario_.audiences[group_of(seat)]; }
  int home_of(SeatIndex seat) const;
  // The chance that a viewer of that audience picks the title.
  double share(std::size_t group, std::uint32_t title) const;

 private:
  friend class Seat;

  // A seat's part in an [[event]].
  struct Cue {
    SeatIndex seat;
    Seconds at;
    std::size_t event;
  };

  std::size_t group_of(SeatIndex seat) const;
  std::uint32_t draw_title(std::size_t group, Random& random) const;
  std::span<const Cue> cues_of(SeatIndex seat) const;
  void deal_cues();

  Scenario scenario_;
  std::vector<Title> catalog_;
  std::vector<SeatIndex> first_seats_;           // of each audience, then the total
  std::vector<std::vector<double>> popularity_;  // of each audience: running sums of weights
  std::vector<Cue> cues_;                        // by seat, then time
};

// One seat's viewers, one after another. Every visit has its own random lane, so no seat's draws
// shift another's, and a seat's n-th viewer picks the same film in every mode. The driver calls
// take() at due() and tells the seat what came of it; due() can change with any call.
class Seat {
 public:
  static constexpr Seconds kNotDue = std::numeric_limits<Seconds>::infinity();
  static constexpr Seconds kRetryAfter = 5;

  Seat(const Audience& audience, SeatIndex index);

  const Visit& visit() const { return visit_; }
  std::size_t group() const { return group_; }
  const AudienceSpec& spec() const { return audience_->scenario_.audiences[group_]; }
  Seconds due() const;
  Action take(Seconds now);

  void admitted(Seconds now);
  void refused(Seconds now);
  void ended(Seconds now);  // the film is over

 private:
  enum class State : std::uint8_t { kArriving, kWaiting, kWatching, kInControl, kEmpty };

  const Timeline& timeline() const { return audience_->catalog_[visit_.title].timeline; }
  Seconds film_length() const { return timeline().length(); }
  Seconds clamp_to_film(Seconds position) const;
  Seconds next_cue_at() const;
  void begin_visit(std::uint64_t viewer);
  void follow_replay(Seconds now);
  void watch(Seconds now);
  Action open(Seconds now);
  Action begin_control(Seconds now, const ControlSpec& control);
  Action press(Seconds now);

  const Audience* audience_;
  std::size_t group_;
  std::span<const Audience::Cue> cues_;  // those still to come
  Random random_{0};
  Visit visit_;
  State state_ = State::kArriving;
  Seconds next_at_ = 0;
  Seconds watching_since_ = 0;
  Seconds start_ = 0;
  Seconds quit_after_ = kNotDue;  // until admitted
  Seconds quit_at_ = kNotDue;
  const ControlSpec* control_ = nullptr;
  int presses_left_ = 0;
};

}  // namespace kvod::lab
