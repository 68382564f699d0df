#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/core/title.h"
#include "service/sharing/messages.h"

namespace kvod::sharing {

struct AccessLimits {
  double streams = 0;
  Seconds synch_buffer = 0;
  Seconds box_buffer = 0;
  int access_nodes = 1;  // in the cluster: admission keeps room for losing one
};

enum class Mode : std::uint8_t { kPlay, kPause, kScan };

// What a viewer wants, and what the box already has for it.
struct Control {
  std::uint32_t command = 0;
  Mode mode = Mode::kPlay;
  Seconds position = 0;
  Seconds in_hand_until = 0;  // the box holds the film from `position` up to here
  Span kept;                  // and this later part
};

enum class Standing : std::uint8_t {
  kNewcomer,    // may be refused
  kHomecoming,  // served elsewhere, so may be refused
  kAdmitted,    // adopted after a failure: never refused
  kRebooted,    // never refused, but may wait
};

constexpr bool is_admitted(Standing standing) { return standing >= Standing::kAdmitted; }

// No call may re-enter the policy.
class AccessEffects {
 public:
  virtual ~AccessEffects() = default;
  virtual void send(ServerId server, const ToServer& message) = 0;
  // The servers that may hold the title.
  virtual std::vector<ServerId> holders(TitleId title) const = 0;
  // The command's streams are reserved, and the old ones given up.
  virtual void granted(Seconds now, ViewerId viewer, std::uint32_t command) = 0;
  // The policy has forgotten the viewer.
  virtual void refused(Seconds now, ViewerId viewer, std::string_view reason) = 0;
};

// A stretch of film that the synch buffer should hold now. What is missing from it was lost on the
// way, and transport should fetch it.
struct RingView {
  Span held;
  std::optional<ServerId> server;  // whose stream extends it
  StreamId stream{};
};

struct ViewerView {
  TitleId title{};
  Mode mode = Mode::kPlay;
  Seconds position = 0;
  Seconds sent_until = 0;  // with no hole from `position` on
  Span sent_ahead;         // beyond a hole that an interaction stream is filling
  bool waiting = false;    // for a command's grant
  bool merging = false;
  std::size_t fellow_riders = 0;
  // Whose stream feeds it, or who is charged for its scan.
  std::optional<ServerId> server;
  StreamId stream{};
};

struct AccessFigures {
  std::size_t viewers = 0;
  std::size_t waiting_controls = 0;
  std::size_t reserved_streams = 0;
  std::size_t feeds = 0;
  Seconds buffered = 0;
  Seconds stream_worth = 0;  // the buffered seconds that the node would spend to save one stream
  std::uint64_t merges = 0;
  std::uint64_t merges_failed = 0;
  std::uint64_t delayed_controls = 0;
};

// One access node's admission, reservations, splits and merges. Viewers ride virtual streams,
// which read rings of the synch buffer, which are fed by the servers' streams.
class AccessPolicy {
 public:
  AccessPolicy(AccessLimits limits, Streams& streams, AccessEffects& effects);
  ~AccessPolicy();

  // Answered by `granted` or `refused`.
  void open(Seconds now, ViewerId viewer, const Title& title, Standing standing,
            const Control& control);
  // Answered by `granted`, unless the next control overtakes it. Until then the old feed goes on.
  void control(Seconds now, ViewerId viewer, const Control& control);
  // Where the box says it is under its granted command, which stalls and clock drift move.
  void correct(Seconds now, ViewerId viewer, Seconds position);
  void close(Seconds now, ViewerId viewer);

  void server_up(Seconds now, ServerId server);
  void server_down(Seconds now, ServerId server);
  // The server has lost its copy of the title, or is draining.
  void avoid(Seconds now, ServerId server, TitleId title);
  void receive(Seconds now, ServerId server, const ToAccess& message);
  void advance(Seconds now);
  Seconds deadline() const;

  std::vector<RingView> rings(TitleId title, Seconds now) const;  // in order of position
  std::optional<ViewerView> view(ViewerId viewer, Seconds now) const;
  // Whether the viewer waits for a stream that this node cannot spare, and should ask another.
  bool crowded_out(ViewerId viewer) const;
  std::vector<ViewerId> viewers_of(TitleId title) const;
  AccessFigures figures(Seconds now) const;
  // Roughly the bytes that its records take. It walks them all.
  std::size_t bookkeeping() const;
  // How long each merge took, from the resume, since the last call.
  std::vector<Seconds> take_merge_times();

 private:
  class State;
  template <typename Event>
  void apply(Seconds now, const Event& event);

  std::unique_ptr<State> state_;
};

}  // namespace kvod::sharing
