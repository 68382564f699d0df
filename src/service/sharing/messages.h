#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "service/capacity/priority.h"
#include "service/capacity/work.h"
#include "service/sharing/streams.h"

// What access nodes and servers tell each other, over a link that keeps order and loses nothing
// until it is declared down. The link converts each phase to the receiver's clock.
namespace kvod::sharing {

using capacity::Priority;

// Why a node wants a feed.
enum class Use : std::uint8_t {
  kLead,    // a viewer has no other source in reach. Only such blocks are announced to others
  kFollow,  // the stream runs anyway, for somebody else
  kFill,    // the node keeps the blocks, whenever they come. The server chooses the phase
  kScan,    // only a lease, for pictures that are asked for by name
};

// Answered by Granted or Denied.
struct Subscribe {
  FeedId feed{};
  TitleId title{};
  Track track = Track::kPlay;
  Use use = Use::kLead;
  StreamId stream{};  // none: one at about this phase, which is opened if need be
  BlockSet blocks;
  Phase phase;
  Priority priority = Priority::kControl;
  FeedId replaces{};        // will be given up once this is granted, so its lease can be counted on
  bool unicast = false;     // the node hears no multicast, so it needs a stream of its own
  bool hurried = false;     // for a picture that cannot wait for a start
  bool has_choice = false;  // its server is lost, and another holder will be asked next
};

// Film is missed until a lost server's streams have moved, and must be made up before the lead runs
// out. That takes this share of those streams again. For one machine the headroom is enough.
inline constexpr double kCatchingUpAfterASite = 0.5;

// Gives up some of a feed's blocks, or changes between leading and following. It cannot fail.
struct Amend {
  FeedId feed{};
  BlockSet blocks;
  BlockSet leading;  // those of them that are announced
};

struct Unsubscribe {
  FeedId feed{};
  bool at_once = false;  // otherwise what has fallen due is still sent
};

// Where one of the node's viewers is. The title's holders answer with news of the streams near it.
struct Position {
  TitleId title{};
  ViewerId viewer{};
  Phase need;         // the least that brings its film in time; never: it has gone
  Seconds room = 0;   // its box can take film from this much further ahead
  Seconds reach = 0;  // its node would hold film for it from this much further still
  bool playing = false;
  bool to_planner = false;  // the receiver is to advise it
};

// What a node tells every server of itself.
struct Outlook {
  Rate exposure;             // the streams that its viewers would take of this server if it failed
  Seconds stream_worth = 0;  // the seconds of buffer that it would spend to save one
  bool lacks_a_server = false;  // it has lost or left one, whose streams the others have taken
  Rate paused;                  // the streams that its paused viewers will want of this server
  Rate absent;                  // and those who may come back
  AccessId hub{};               // the first of its nodes, which all answer for each other's viewers
  std::optional<ServerId> lost_site;  // the first server of a site that it has lost whole
};

// Some of the titles that a node has on flash: all whose marks are in this range, in order.
struct FlashPage {
  static constexpr std::size_t kMostTitles = 48;  // so that it fits a datagram

  std::uint32_t first = 1;
  std::uint32_t last = 0;
  std::vector<std::uint32_t> marks;
};

// One node's viewers in one pool of room, each at its title's rate. Sharing and repair are left
// out, so a viewer counts for the same at whichever node it turns up.
struct Turnout {
  Rate present;
  Rate guests;  // of those
  Rate absent;
  Rate came;       // all who have come here already admitted, with no room kept, since it started
  Rate forgotten;  // the room of those who are still missing from peers that have restarted

  bool operator==(const Turnout&) const = default;
};

// How full an access node is, for its hub's account.
struct Occupancy {
  AccessId node{};
  Rate capacity;    // that viewers may fill, while nothing ails it
  Rate streams;     // leased for its own viewers
  Rate exposure;    // what those would need if they had to start afresh at its peers
  Rate pool;        // what newcomers must leave to controls,
  Rate scattering;  // to crowds that break up,
  Rate paused;      // to viewers who will play again,
  Rate absent;      // and to boxes that have fallen silent
  std::map<AccessId, Rate> guests;  // the exposure of other nodes' viewers, by their home
  Rate hub_had;                     // the hub's capacity when it could last bear a failure
  FlashPage on_flash;
  Rate repair;  // what a lone node's lines would take more if they became lossy; not told
  bool short_of_time = false;
  bool door_shut = false;                        // to its peers' newcomers, for want of time
  Rate processors = capacity::kAmpleProcessors;  // the work that they can do
  Rate sessions;     // the work of its own viewers, beside their streams
  Rate guests_work;  // streams included; not told
  Rate in_crowds;    // the streams that viewers who watch together would need apart; not told
  Rate on_servers;   // what its viewers take of them, or will want back
  Turnout turnout;
  std::uint32_t life = 0;  // changes when the node restarts
};

// Access nodes have no links with each other, so a server passes this on.
struct ForPeers {
  std::vector<AccessId> peers;
  Occupancy occupancy;
};

// What one access node's viewers take of one service group. A shared stream counts once.
struct ServiceGroupShare {
  ServiceGroupId group{};
  Rate leased;
  Rate paused;               // what paused viewers will want back
  Rate booked;               // those two, or the viewers' reservations if more
  Rate in_crowds;            // the streams that crowds would take more if they scattered,
  Rate spread;               // or if the node failed and they landed on all its peers
  Rate absent;               // kept for boxes that have fallen silent
  Rate guests;               // the reservations of other nodes' viewers
  Rate claimed;              // what the node is about to take of the group's last room
  Rate turn;                 // for a start that is more than the node's part of the spare
  std::uint32_t ticket = 0;  // that start's place among the nodes'; 0: there is none
  Rate starting;
  bool is_short = false;  // it has lately found no room for a viewer who was admitted
  // The whole seconds for which its oldest control has waited for a start, and for room.
  std::uint32_t start_waited = 0;
  std::uint32_t room_waited = 0;
  Turnout turnout;

  bool operator==(const ServiceGroupShare&) const = default;
};

struct ServiceGroupReport {
  static constexpr std::size_t kMostShares = 12;  // so that it fits a datagram

  AccessId node{};
  std::vector<ServiceGroupShare> shares;
  std::vector<AccessId> peers;  // to whom a server is to pass it on
  std::uint32_t life = 0;       // as in Occupancy
};

using ToServer =
    std::variant<Subscribe, Amend, Unsubscribe, Position, Outlook, ForPeers, ServiceGroupReport>;

// The link repeats it when the two clocks have drifted.
struct Granted {
  FeedId feed{};
  StreamId stream{};
  Phase phase;
};

struct Denied {
  enum class Reason : std::uint8_t {
    kFull,
    kBusy,  // it has room for the stream, but not yet for its start
    kNoCopy,
    kStreamGone,
    kRevoked,  // it was granted, but the server's capacity has fallen
    kNoTime,   // its processors can take no newcomer
  };
  FeedId feed{};
  Reason reason = Reason::kFull;
};

// The blocks that a stream will send for other nodes' sake. None: it is no longer on offer.
struct StreamNews {
  TitleId title{};
  StreamId stream{};
  BlockSet blocks;
  Phase phase;
};

// The planner's word on whether a viewer should have a lasting stream at its own phase.
struct Advice {
  ViewerId viewer{};
  bool leads = false;
};

// A large server's load changes slowly beside its pool, and takes longer to count.
inline Duration review_interval(Rate streams) {
  return to_duration(0.5 + 0.003 * std::min(to_streams(streams), 10'000.0));
}

// Word that turns newcomers away is repeated at every review and lapses otherwise,
// since a node that was wrong about it would never ask and find out. Other word is sent when it
// changes.
struct Load {
  Rate reserved;
  Rate capacity;
  Rate for_newcomers;       // still free
  bool waiting = false;     // an admitted viewer waits for it, so its films take no newcomers
  Rate lasting;             // what is reserved, but for starts
  Rate free;                // for a failure, beside its pool; less than none once that is used too
  Rate filling;             // sent for nodes to keep, and for no viewer yet; not told to them
  bool lacks_time = false;  // so it has nothing for newcomers, whatever its link has
  Rate for_anyone;          // `for_newcomers`, with what is kept for the absent; not told
  Rate for_guests;          // what the viewers of a failure could still lease; not told
};

using ToAccess =
    std::variant<Granted, Denied, StreamNews, Advice, Load, Occupancy, ServiceGroupReport>;

}  // namespace kvod::sharing
