#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/core/failure_domains.h"
#include "service/capacity/repair_share.h"
#include "service/sharing/messages.h"
#include "service/sharing/reading.h"
#include "service/sharing/wait_cause.h"

namespace kvod::sharing {

struct AccessLimits {
  Rate streams;
  ByteCount synch_buffer;
  int access_nodes = 1;  // in the cluster
  int servers = 1;
  AccessId id{};
  std::vector<AccessId> peers;  // the others of its hub, which can take over its boxes
  bool restarted = false;       // so viewers may be about to come back
  Rate impairment;              // the streams of its budget that it cannot carry for now
  Rate processors = capacity::kAmpleProcessors;  // the work that they can do
  Rate starts = Rate::unlimited();  // that controls and newcomers may lease, while it is late
  Rate intake = Rate::unlimited();  // that its feeds may take, if its link is narrower in than out
  bool short_of_time = false;       // so better sharing can wait, and peers should send it nobody
  bool door_shut = false;           // to its peers' newcomers, for want of time
  bool held_up = false;             // for so long that this may be why a picture has stopped
  FailureDomains domains;

  bool operator==(const AccessLimits&) const = default;
};

// What the node knows of a viewer's box and its line.
struct Box {
  ByteCount buffer;
  Rate line = kUsualLine;
  bool hears_groups = true;      // otherwise it shares no stream on the plant
  std::optional<AccessId> home;  // if that is another node, it uses the room for a failure
  double repair_share = capacity::kMostRepairShare;
  bool prefetches = true;
  const ServiceGroup* service_group = nullptr;  // it must outlive the policy, and never changes
  Rate headroom;  // leased beyond its title's needs, so that it can go back to a better rendition
  ScreenId screen{};

  bool operator==(const Box&) const = default;
};

enum class Mode : std::uint8_t { kPlay, kPause, kScan };

// What a viewer wants, and what the box already has for it.
struct Command {
  std::uint32_t number = 0;
  Mode mode = Mode::kPlay;
  FrameIndex frame = 0;
  BlockSet in_hand;          // from that frame's block on
  bool renews = false;       // it only restates a picture that is going on
  bool ends_outage = false;  // a failure has stopped the picture
  Duration waited{};         // by the box's word
};

enum class Standing : std::uint8_t {
  kNewcomer,    // may be refused
  kHomecoming,  // served elsewhere, so may be refused
  kAdmitted,    // adopted after a failure: never refused
  kRebooted,    // never refused, but goes after those whose pictures are moving
};

constexpr bool is_admitted(Standing standing) { return standing >= Standing::kAdmitted; }

// No call may re-enter the policy.
class AccessEffects {
 public:
  virtual ~AccessEffects() = default;
  virtual void send(ServerId server, const ToServer& message) = 0;
  // The servers that hold the title, best first.
  virtual std::vector<ServerId> holders(TitleId title) const = 0;
  // The command's streams are leased, and the old ones given up.
  virtual void granted(Time now, ViewerId viewer, std::uint32_t command) = 0;
  // The policy has forgotten the viewer.
  virtual void refused(Time now, ViewerId viewer, std::string_view reason) = 0;
  // The node has no stream for the viewer, whose box should try another. It waits here meanwhile.
  virtual void crowded_out(Time now, ViewerId viewer) = 0;
};

// A stretch of film that the synch buffer should hold now. What is missing from it was lost on the
// way, and transport should fetch it.
struct RingView {
  BlockRange held;
  std::optional<ServerId> server;  // whose stream extends it
  StreamId stream{};
};

struct ViewerView {
  TitleId title{};
  Mode mode = Mode::kPlay;
  Seconds position = 0;
  BlockSet sent;         // what its box had, or has been due, from about its position on
  bool waiting = false;  // for a command's grant
  bool merging = false;
  std::size_t fellow_riders = 0;
};

// Whose stream feeds a viewer, or who is charged for its scan.
struct FeedView {
  std::optional<ServerId> server;
  StreamId stream{};
};

struct AccessFigures {
  std::size_t viewers = 0;
  std::size_t absent_viewers = 0;  // who have no session, and whose room is kept
  std::size_t waiting_controls = 0;
  bool rushed = false;  // by far more requests than a storm of controls brings
  Rate reserved_streams;
  Rate starting_streams;    // of those
  Rate away_streams;        // that its own viewers will take when they are back
  Rate free_for_controls;   // the streams that a control could still book on the plant
  Rate free_in_fair_share;  // the same, if every peer were full
  Rate only_on_flash;       // streams that neither its peers' flash nor the servers could give
  Rate exposure;            // the streams that its viewers would take of its peers if it failed
  std::size_t feeds = 0;
  ByteCount buffered;
  Seconds stream_worth = 0;  // the buffered seconds that the node would spend to save one stream
  std::uint64_t merges = 0;
  std::uint64_t merges_failed = 0;
  std::uint64_t delayed_controls = 0;
  WaitTimes waited{};
  Seconds longest_turn = 0;  // of its policy so far, as reckoned from a count of the work
};

// One access node's admission, leases, splits and merges. Viewers ride virtual streams, which read
// the synch buffer, which is fed by the servers' streams.
class AccessPolicy {
 public:
  AccessPolicy(AccessLimits limits, Streams& streams, AccessEffects& effects);
  ~AccessPolicy();

  // Answered by `granted` or `refused`.
  void open(Time now, ViewerId viewer, const Title& title, Standing standing, const Box& box,
            const Command& command);
  // Answered by `granted`, unless the next control overtakes it. Until then the old feed goes on.
  void control(Time now, ViewerId viewer, const Command& command);
  // Where the box says it is under its granted command, which stalls and clock drift move.
  void correct(Time now, ViewerId viewer, FrameIndex frame);
  // Blocks that its box lacks, though it holds later ones.
  void note_hole(Time now, ViewerId viewer, BlockRange hole);
  // The same under a command that has yet to be granted, or granted again.
  void follow_waiting(ViewerId viewer, std::uint32_t command, FrameIndex frame);
  void describe(Time now, ViewerId viewer, const Box& box);
  void close(Time now, ViewerId viewer);
  // Comes before the close of a viewer whose box has not said goodbye.
  void expect_back(Time now, ViewerId viewer);

  // If fewer streams are left than are leased, viewers are crowded out until the rest fit.
  // The node has stood still for longer than a box's lead, and has kept its viewers.
  void stood_still(Time now, Duration pause);
  void set_limits(Time now, const AccessLimits& limits);
  // Whether the servers' multicast reaches the node.
  // Every 50 ms or so, with all that a choked link brings in. Viewers whose feeds do not fit it
  // wait.
  void fit_intake(Time now, Rate link);
  void set_hears_groups(Time now, bool hears);
  // A track that the node can read by name, from its flash, needs no server and no buffer. When
  // one is lost, its viewers are crowded out.
  void set_resident(Time now, TitleId title, Track track, bool resident);
  // A recording has been extended or stopped. Each viewer is fed to the new end from its next
  // command on.
  void resize(Time now, const Title& title);
  // Has the servers send these blocks once, from spare capacity, for the node to store.
  void fill(Time now, const Title& title, Track track, const BlockSet& blocks);
  // Takes these play blocks only as they pass on viewers' streams, its own or other nodes'. That
  // goes on until the title is resident, or `fill` is called for its play track.
  void fill_in_passing(Time now, const Title& title, const BlockSet& blocks);

  // The synch buffer has had to drop a play block. Whoever needs it must lease it again.
  void lose(Time now, TitleId title, BlockIndex block);

  void server_up(Time now, ServerId server);
  void server_down(Time now, ServerId server);
  // The server has lost its copy of the title, or is draining.
  void avoid(Time now, ServerId server, TitleId title);
  // One whose film does not arrive is left, as far as others have room, and is asked last.
  void set_trust(Time now, ServerId server, bool trusted);
  void receive(Time now, ServerId server, const ToAccess& message);
  void advance(Time now);
  Time deadline() const;

  // In order of position.
  std::vector<RingView> rings(TitleId title, Track track, Time now) const;
  // The blocks of those rings, in runs that may overlap and are in no order. It costs far less.
  std::vector<BlockRange> held(TitleId title, Track track, Time now) const;
  // When the plant's streams will next send each block, and at once for the `overdue`.
  std::vector<Reading> readings(TitleId title, BlockSet overdue, Time now) const;
  std::optional<ViewerView> view(ViewerId viewer, Time now) const;
  const Timeline* timeline_of(ViewerId viewer) const;  // null if the viewer is not known
  FeedView feed_of(ViewerId viewer) const;
  void prefetch(ViewerId id) const;  // only a hint to the cache
  bool crowded_out(ViewerId viewer) const;
  bool hears(AccessId peer, Time now) const;
  // Whether at least half of the peers that it hears have processor time to spare.
  bool peers_have_time(Time now) const;
  bool peers_take_newcomers(Time now) const;  // likewise
  struct SpareTime {
    bool for_newcomers = false;    // beside the hub's time for a failure
    bool for_homecomings = false;  // which are counted in that already
  };
  // Boxes lack film for want of the servers' starts, which a peer would have to wait for too.
  bool servers_are_swamped(Time now) const;
  // Whether the hub's processors could do one more viewer's work here, and still lose any node.
  SpareTime spare_time(Rate contended) const;
  std::vector<ViewerId> viewers_of(TitleId title) const;
  void for_each_viewer(const std::function<void(TitleId, Mode)>& visit) const;  // in any order
  // The blocks of a fill that have not yet fallen due.
  BlockSet unfilled(TitleId title, Track track) const;
  // What its feeds bring in just now, at their own pace.
  Rate intake(Time now) const;
  std::vector<TitleId> titles_fed() const;  // that have viewers, and need the servers
  AccessFigures figures(Time now) const;
  Rate leased_in(const ServiceGroup& group) const;
  // Roughly the bytes that its records take. It walks them all.
  std::size_t bookkeeping() const;
  // How long each merge took, from the resume, since the last call.
  std::vector<Seconds> take_merge_times();

 private:
  class State;
  template <typename Event>
  void apply(Time now, const Event& event);
  template <typename Event>
  void apply(Time now, ViewerId viewer, const Event& event);

  std::unique_ptr<State> state_;
};

}  // namespace kvod::sharing
