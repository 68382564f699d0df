#pragma once

#include <optional>
#include <span>
#include <vector>

#include "lab/history/events.h"

// A viewer's lines, arranged by what governed the picture. Checkers and figures both start here.
namespace kvod::lab::history {

// A command, and what came of it.
struct Request {
  enum class Fate : std::uint8_t { kTookEffect, kOvertaken, kUnanswered };

  Seconds t = 0;
  Command command;
  Fate fate = Fate::kUnanswered;
  Seconds settled_at = 0;  // its effect; or else the next command, the close or the end of the run
  bool dropped = false;    // a later one has taken effect
};

// The time from one effect to the next, or from the admission to the first.
struct Stretch {
  enum class Mode : std::uint8_t { kPlay, kPause, kScan, kInterrupted };

  Mode mode = Mode::kPlay;
  Seconds from = 0;
  Seconds until = 0;
  std::optional<FrameIndex> asked;     // the frame that must come first
  std::optional<std::size_t> request;  // an index into Session::requests
  int speed = 1;
  std::vector<Line> picture;  // its Frames, Gap and Stall lines

  std::optional<Seconds> first_frame_at() const;
};

struct SaveRecord {
  Seconds t = 0;
  Save save;
  std::optional<Seconds> acknowledged_at;
};

struct Residence {
  Seconds from = 0;
  int node = 0;
};

// From an `open` to its `close` or `refused`.
struct Session {
  ViewerNumber viewer = 0;
  Open open;
  Timeline timeline;  // its extent is empty if the history does not say
  Seconds opened_at = 0;
  Seconds ended_at = 0;
  std::optional<Admitted> admitted;
  std::optional<Refused> refused;
  std::optional<Close::Reason> closed;
  std::vector<Residence> residences;  // the first begins at the admission
  std::vector<Request> requests;
  std::vector<Stretch> stretches;
  std::vector<SaveRecord> saves;
  std::optional<BoxUsage> box;
  std::vector<Line> strays;  // lines that make no sense where they are

  Seconds admitted_at() const { return residences.front().from; }
  // The access nodes that it was on at some time in [from, until], the latest last.
  std::vector<int> nodes_during(Seconds from, Seconds until) const;
};

// `lines` are in order of time. A session that is never closed lasts until `end_of_run`.
std::vector<Session> sessions_of(ViewerNumber viewer, std::span<const Line> lines,
                                 Seconds end_of_run);

}  // namespace kvod::lab::history
