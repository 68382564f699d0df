#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <vector>

#include "base/core/error.h"
#include "service/sharing/access/memory.h"
#include "service/sharing/access/reservation.h"
#include "service/sharing/access_policy.h"
#include "service/sharing/stream_lease.h"

// What an access node knows of one title. Everything in it moves at a constant phase, so nothing
// changes between events:
//
//   a server's stream --Feed--> Hold --VirtualStream--> Ride --> Viewer
//
// The invariant: each block that a playing viewer lacks is in one of its rides, whose stream is
// leased, and is held or comes in time on a feed, which is leased too.
namespace kvod::sharing {

// Phases that differ by less may be one phase, read from two clocks.
inline constexpr Seconds kJitter = 0.1;

// A box must have joined a group before the first block that it is to have from it.
inline constexpr Duration kJoinMargin = std::chrono::milliseconds(300);

// So much of a box's room is worth using for any stream or patch.
inline constexpr Seconds kAlwaysUsefulRoom = 45;

// Viewers who watched together pause within about so much film of each other.
inline std::int64_t place_of(Seconds position) {
  constexpr Seconds kSamePlace = 16;
  return static_cast<std::int64_t>(std::floor(position / kSamePlace));
}

// The phases from `least` to `most`. By default there are none.
struct Band {
  Phase least = Phase::already();
  Phase most = Phase::never();

  static Band all() { return {Phase::never(), Phase::already()}; }
  bool contains(Phase phase) const { return least <= phase && phase <= most; }
};

inline std::int64_t second_of(Phase picture) {
  return static_cast<std::int64_t>(std::floor(picture.offset()));
}

// Counts a viewer in or out under that key, and returns how many others are there.
template <typename Counts>
int count_at(Counts& counts, const typename Counts::key_type& key, int sign) {
  const int count = counts[key] += sign;
  ensure(count >= 0, "a viewer is counted out only where it was counted in");
  if (count == 0) counts.erase(key);
  return count - std::max(sign, 0);
}

struct Film;

// The blocks that one viewer takes from the virtual stream at this phase.
struct Ride {
  Phase phase;
  BlockSet blocks;
  StreamId stream{};  // none until the ride has begun
};
using Route = absl::InlinedVector<Ride, 2>;

// What shared starts bring a box that has asked to play from `frame`, before that is granted.
struct SharedLead {
  FrameIndex frame = 0;
  Route rides;   // hindmost first
  Time sent_at;  // by when the picture can begin

  // The film is needed as if for this picture.
  Phase picture() const { return rides.back().phase - kLead; }
};

// A control that has not been granted yet.
struct Request {
  Command command;
  Priority priority = Priority::kControl;
  Time since;
  Time turn;              // its place among those of its priority
  bool plays_on = false;  // the picture is moving through the film in hand
  Seconds reached = 0;    // by the box's last word. After a stall it goes on with no film
  bool still = false;     // an admitted viewer has no moving picture until it is granted
  int asks = 0;           // since it last waited
  bool delayed = false;
  bool crowded_out = false;
  bool is_in_line = false;           // for its service group's starts; see SharedStarts
  bool has_room_on_servers = false;  // they keep it for this screen, from other newcomers
  bool lacks_server = false;         // when it last waited
  std::optional<WaitCause> cause;    // that its last try met; absent if it was only not its turn
  Time tried_at = kNever;
  enum class State : std::uint8_t { kNew, kAsking, kWaiting } state = State::kNew;
  // Kept for it while it asks a server, or the server's start could be wasted.
  capacity::Lease plant;
  capacity::Lease start;
  absl::InlinedVector<Phase, 2> awaits;  // the streams that a play is asking for

  bool restores_picture() const { return priority == Priority::kFailover && plays_on; }
  // Whether it is a control through whose wait the old picture should go on.
  bool can_wait() const {
    return priority == Priority::kControl && command.mode != Mode::kPause && !command.renews &&
           !command.ends_outage;
  }
};

// A control that waits until the viewer's moving picture has a feed again. If it went first, it
// would take the room for a failure from other pictures, and leave its own with no film meanwhile.
struct Deferred {
  Command command;
  Time turn;
};

// What a viewer took of each hop when it last played, sharing included, and so will want back.
// These are shares of its title's rate.
struct Cost {
  double plant = 1;
  double servers = 1;
};

// In its node's account of room. A viewer keeps it while it is displaced.
enum class Seat : std::uint8_t { kNone, kAtHome, kGuest };

struct Viewer {
  ViewerId id{};
  Film* film = nullptr;
  Box box;
  Standing standing{};
  bool admitted = false;
  Seat seat = Seat::kNone;
  std::uint32_t command = 0;  // the one that was granted last
  Mode mode = Mode::kPause;
  Phase picture;  // as of `since`, if it is not playing
  Time since;     // when its mode or its picture last changed

  BlockSet lacking;         // as of the last time that it was settled
  BlockRange overflowed{};  // was sent when its box had no room, and is on no route yet
  BlockRange missed{};      // fell due but never came, and is on no route yet
  Route route;
  capacity::Lease asks;                    // for repair, and for a scan's pictures
  std::optional<Reservation> reservation;  // while it is admitted
  Cost cost;
  std::optional<Request> request;
  std::optional<Deferred> deferred;         // only beside a request that restores its picture
  std::unique_ptr<SharedLead> shared_lead;  // only beside a request
  Time stays_level_until{};         // it rides one stream, since its line has no room for more
  std::optional<bool> leads;        // the planner's advice
  std::optional<Time> split_at;     // when it last resumed, until it has merged or failed to
  std::optional<Time> orphaned_at;  // when the stream that it follows lost its leader
  std::optional<Position> reported;
  bool is_believed = true;     // its box has named no impossible place since its last control
  bool has_pressed = false;    // at this node
  bool shows = false;          // its box has said that the picture plays under that command
  Seconds may_gain = 0;        // how far its box may yet claim to be ahead
  FrameIndex started_at = 0;   // as its granted command asked
  Seconds may_have_stood = 0;  // with its node, since its box last said where its picture is

  bool plays() const { return mode == Mode::kPlay; }
  bool awaits_lead(Time now) const { return shared_lead && now < shared_lead->sent_at; }
  Seconds position(Time now) const { return picture.position_at(plays() ? now : since); }
  Phase need() const { return picture + kLead; }
  // How far ahead of its picture the box can take film.
  Seconds room() const;
  // How far its foremost ride runs beyond that room, since stalls have put its picture back.
  Seconds outrun_by() const;
  void note_overflow(Time now);
  // How much of its room is worth using to follow a server's stream.
  Seconds useful_room() const;
  // The streams that its line carries at one time.
  int most_rides() const;
  // The stream that brings the end of its film, if any does.
  StreamId lasting_ride() const;
  // Of the first stream that it rides, itself among them.
  int riders() const;
  Cost present_cost(Time now) const;  // while it plays
  // Whether its request is for a picture that has lost its film, and so cannot wait for a start.
  bool restores_film() const;
  // Leaves out of its rides what has fallen due.
  void settle(Time now);
};

// What the node sends to all the viewers who ride at one phase.
struct VirtualStream {
  Phase phase;
  ViewerId only{};  // if set, it is for a box that hears no group
  StreamId id{};    // none until transport has been told
  int riders = 0;
  StreamLease lease;
};

// A subscription to a server's stream, or a lease there.
struct Feed {
  enum class State : std::uint8_t {
    kAsking,
    kGranted,
    // Its server is gone or going. The viewers go on regardless, and transport fetches what is
    // missing, until another server has taken it on at the same phase.
    kMoving,
  };

  FeedId id{};
  Use use = Use::kLead;
  Track track = Track::kPlay;
  Priority priority = Priority::kControl;
  bool hurried = false;
  State state = State::kAsking;
  ServerId server{};
  StreamId stream{};
  Phase phase;
  BlockSet blocks;
  BlockSet leading;
  bool untold = false;  // those two have changed since the server last heard
  FeedId replaces{};
  ViewerId sole_reader{};         // if only one viewer has a use for it
  std::vector<ServerId> untried;  // while it asks or moves, the best last
  bool in_flight = true;          // otherwise a move waits to be tried again
  bool met_full_server = false;
  bool in_passing = false;  // a fill on a stream of viewers, none of whom may count on it
  std::optional<std::pair<ServerId, FeedId>> leaving;  // still sends until the move is granted
  Time broke_at = kNever;                              // since when no server has sent it
  BlockSet missed;                                     // in a break too long to mend by fetching

  bool is_sure() const { return state != State::kAsking; }
  bool carries_play() const { return track == Track::kPlay && use <= Use::kFill && !in_passing; }
};

// Blocks that some server will send for another node's sake.
struct Offer {
  ServerId server{};
  StreamId stream{};
  Phase phase;
  BlockSet blocks;
};

// How often viewers have lately begun to play at about one block.
struct Landing {
  BlockIndex block = 0;
  double count = 0;  // fades
  Time at;
};

// The streams that a title's viewers do not take of the servers now, but may.
struct Claim {
  Rate exposure;  // if their node fails
  Rate paused;    // when they play again
};

// The streams that viewers with no session will take of the servers if they come back.
struct AbsentClaim {
  std::vector<std::pair<TitleId, Rate>> by_title;
  Rate for_lost_peers;  // whose titles are not known
};

struct Film {
  TitleId id{};
  Timeline timeline;
  Rate rate;
  std::vector<Viewer*> viewers;
  std::vector<Viewer*> asking;  // whose requests wait for a server's answer
  // These began with no start, so each backlog is paid for only while it has its stream to itself.
  std::vector<ViewerId> catching_up;
  absl::flat_hash_map<std::int64_t, int> clusters;  // playing viewers, by second of phase
  absl::flat_hash_map<std::int64_t, int> pauses;    // paused viewers, by `place_of` their position
  absl::btree_map<Reservation::Crowd, int> crowds;

  std::vector<VirtualStream> streams;  // foremost first
  std::vector<Feed> feeds;
  std::vector<Offer> offers;  // hindmost first
  std::vector<Hold> holds;
  MemoryCalendar::Entry memory;

  std::array<bool, 2> resident{};  // by track
  std::array<BlockSet, 2> unfilled;
  bool fills_in_passing = false;  // its play track opens no stream for the flash
  bool listens = false;           // the `informed` tell of all its streams, for that fill
  bool whole = false;             // it is kept in the buffer, both tracks
  bool retained = false;          // whatever passes of its play track stays
  BlockSet kept;                  // for viewers who have yet to ask for it
  std::vector<Landing> landings;

  std::vector<ServerId> informed;  // the holders that know where its viewers are; the planner first
  std::vector<std::pair<ServerId, Time>> shunned_until;
  Time regroup_at = kNever;
  Time regroup_latest = kNever;  // in a rush
  Time rests_until{};            // from its last regrouping
  Time order_after{};            // a server has just said no
  Seconds most_useful_room = std::numeric_limits<Seconds>::infinity();
  Seconds longest_hold = 0;
  Seconds most_hold = 0;  // until `shed_until`, as the buffer has overflowed
  Time shed_until{};
  Claim claim;
  Rate exposure_on_flash;  // its claim's, while it is resident
  Rate guests;             // the streams that they take

  BlockRange all() const { return {0, timeline.blocks()}; }
  BlockIndex block_at(Seconds position) const {
    return timeline.block_of(std::max<FrameIndex>(0, timeline.frame_at(position)));
  }
  BlockRange coming(Phase phase, Time now) const { return still_to_come(timeline, phase, now); }
  bool reaches_end(const BlockSet& blocks) const {
    return blocks.hull().until == timeline.blocks();
  }
  bool is_resident(Track track) const { return resident[raw(track)]; }
  bool needs_servers() const { return !is_resident(Track::kPlay) && !whole; }
  // The play blocks that the node has now, or that are on their way from a server.
  // Of those, it may leave out any that no phase in `band` is passing now.
  BlockSet held(Time now, Band band = Band::all()) const;
  // Keeps those blocks of that source, which must be held or granted, until `leaves` passes them.
  void hold_in_case(const BlockSet& blocks, Phase source, Phase leaves);
  // They never came after all.
  void forget(const BlockSet& blocks);
  // A viewer has started, who takes those blocks of that source no later than the phase `reader`.
  void note_reader(Phase source, const BlockSet& blocks, Phase reader);
  // Lets go of what those starts hold behind their readers.
  void hold_only_for_readers();
  // The stream that this viewer would ride at that phase, or where it would stand in `streams`.
  std::size_t stream_index(Phase phase, const Viewer& viewer) const;
};

}  // namespace kvod::sharing
