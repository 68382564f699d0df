#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/core/ids.h"
#include "base/core/time.h"
#include "base/core/title.h"
#include "lab/scenario/node_name.h"

// The lines of a history. docs/scenarios.md describes each field.
namespace kvod::lab::history {

using ViewerNumber = std::uint64_t;

struct Open {
  std::string title;
  std::optional<FrameIndex> frame;   // absent: resume from the store
  std::optional<Timeline> timeline;  // its dates count from the run's start
  double line_loss = 0;
  Seconds round_trip = 0;  // at most, from the box to a server and back
  bool multicast = true;   // whether its line carries any
  std::optional<std::uint64_t> title_id;
  bool lies = false;     // to its node, which then owes it nothing
  bool verifies = true;  // every byte; otherwise only each packet's header, order and time
  std::optional<FrameIndex> live_frame;  // that was on the air, if it begins at the live edge
  std::optional<double> line_streams;    // what its line carries, if that is not the usual
  std::optional<int> service_group;
};

struct Admitted {
  std::optional<FrameIndex> frame;
  std::vector<FrameIndex> bookmarks;
  int node = 0;
};

struct Refused {
  std::string reason;
  bool at_door =
      false;  // of an access node, which asked no server for room, and said when to retry
};

struct Command {
  enum class Kind : std::uint8_t { kPlay, kPause, kScan, kSeek };
  std::int64_t id = 0;
  Kind kind = Kind::kPlay;
  std::optional<FrameIndex> frame;
  int speed = 1;
  std::optional<FrameIndex> live_frame;  // as in Open
};
inline constexpr std::array<std::string_view, 4> kCommandKinds = {"play", "pause", "scan", "seek"};

struct Effect {
  std::int64_t id = 0;
};

struct Frames {
  FrameIndex first = 0;
  FrameIndex last = 0;
  std::int64_t count = 0;
  Seconds t_last = 0;
  bool intact = true;
};

struct Gap {
  FrameIndex first = 0;
  std::int64_t count = 0;
  std::string reason;
};

// Its time is when the frame was due.
struct Stall {
  FrameIndex frame = 0;
  double ms = 0;
};

struct Interrupted {};

struct Save {
  std::int64_t id = 0;
  FrameIndex frame = 0;
  bool bookmark = false;
};

struct Saved {
  std::int64_t id = 0;
};

struct Moved {
  int node = 0;
};

struct Close {
  enum class Reason : std::uint8_t { kEnd, kQuit, kReboot, kRunOver };
  Reason reason = Reason::kQuit;
};
inline constexpr std::array<std::string_view, 4> kCloseReasons = {"end", "quit", "reboot",
                                                                  "run_over"};

// Written when a box is switched off.
struct BoxUsage {
  Seconds buffer = 0;               // the most that it held
  std::uint64_t line_overruns = 0;  // packets that its line had no room for
  std::optional<Seconds> memory;    // the most that it may hold; absent: the cluster's setting
  std::vector<Seconds> joins;       // when it joined multicast groups
};

using Event = std::variant<Open, Admitted, Refused, Command, Effect, Frames, Gap, Stall,
                           Interrupted, Save, Saved, Moved, Close, BoxUsage>;

struct Line {
  Seconds t = 0;
  Event event;
};

// A `fault` line, or with `healed` set a `healed` line.
struct Fault {
  Seconds t = 0;
  bool healed = false;
  std::string kind;  // name_of(FaultKind)
  NodeName target;
  std::optional<Role> from;
  // Of a server that has come back empty: when it has each title again, by the title's id.
  std::map<std::uint64_t, Seconds> refilled;
  std::optional<double> intake;  // the streams that a link which is narrowed inward brings in
};

// What one node did in the second that starts at `t`. Streams are payload bytes over the bytes of
// one stream-second. Store members and box hosts give only `cpu_cores`.
struct Usage {
  Seconds t = 0;
  NodeName node;
  double streams = 0;
  Seconds buffer = 0;
  double interaction_streams = 0;  // a server's: the private part of `streams`
  double repair_streams = 0;       // the parity and repair part of `streams`
  std::optional<double> feedback;  // datagrams received that ask for repair
  std::optional<double> cpu_cores;
  std::uint64_t merges = 0;
  std::uint64_t merges_failed = 0;
  std::vector<Seconds> merge_times;
  std::optional<double> reserved;  // in streams, as the second ended
  std::optional<double> groups;    // the multicast groups that carry its film
  std::optional<double> joins;     // of servers' groups, by an access node
  double flash_read_streams = 0;
  Seconds flash_written = 0;
  // The streams that a control could still book as the second ended; at a server, at least so many.
  std::optional<double> room;
  double filling = 0;  // the streams that a server was sending for nodes to keep, not for viewers
  // The ids of the titles that a server sent any of. They are kept only around a server's fault.
  // An access node's are those on its flash, just after a fault of its link to the servers.
  std::optional<std::vector<std::uint64_t>> titles;
  // An access node's longest turn so far, if that came in this second. It is reckoned from a count
  // of the work, since a simulated processor takes no time.
  double turn_ms = 0;
  // For some of this second the node took no newcomer, for want of processor time.
  bool lacks_time = false;
  double busiest_thread = 0;  // the part of `cpu_cores` that one thread took
  std::size_t cores = 0;      // that the node may run on, or 0 if that is not known
};

// The film that a service group's link was offered in the second that starts at `t`.
struct ServiceGroupLoad {
  Seconds t = 0;
  int group = 0;
  double streams = 0;
};

}  // namespace kvod::lab::history
