#include "service/sharing/access/slack.h"

#include "base/core/error.h"

namespace kvod::sharing {
namespace {

// Viewers who shared a stream no longer do once they are spread over many peers, and each starts
// there with the largest repair lease. A node may take on this much more than it sends.
constexpr double kLostSharing = 0.3;
// A guest's start, spread over the seconds in which it must land, as a multiple of its session's
// work. One of a crowd needs it too.
constexpr double kLanding = 1.5;
// Newcomers leave this share of the processors' time to controls.
constexpr double kTimeForControls = 0.1;
// A crowd costs next to nothing until most of it presses at once. Each then needs a start and a
// patch, which over the twenty seconds that it may wait cost this share of a stream's work.
constexpr double kTimeForAStorm = 1.0 / 3;
// Lasting work leaves this share to starts, except while a failure's guests land.
constexpr double kTimeForStarts = 0.07;

// One node's part of one budget.
struct Share {
  Rate capacity;
  Rate used;
  Rate exposure;  // what its viewers would take of its peers' parts

  Rate free() const { return capacity - used; }
};

struct Shares {
  Share link;
  Share time;
  Rate unshared;  // what its playing viewers would take if none but crowds shared
};

// What a node's peers have free of one budget, and the most that the hub would lose with any other
// domain.
struct Others {
  DomainId own_domain;
  Rate free;
  Rate lost_beside_own;  // with the peers of its own domain
  Rate dearest;
  DomainId latest = own_domain;
  Rate lost_with_latest;

  void add(const Share& peer, DomainId domain) {
    const Rate has = std::max(Rate{}, peer.free());
    free += has;
    if (std::exchange(latest, domain) != domain) lost_with_latest = {};
    (domain == own_domain ? lost_beside_own : lost_with_latest) += peer.exposure + has;
    dearest = std::max(dearest, lost_with_latest);
  }
  void test(const Share& own, BudgetSlack& slack) const {
    slack.if_this_fails = free - lost_beside_own - own.exposure;
    slack.if_peer_fails = free + own.free() - dearest;
  }
};

// For a newcomer, the hub must be sound once everybody is back and playing, and crowds have begun
// to scatter. `sharing` is the part of their reservations that viewers really lease.
Shares shares_of(const NodeReport& report, double sharing, bool for_newcomer) {
  const Occupancy& node = *report.node;
  Rate used = node.streams;
  Rate exposure = node.exposure;
  Rate sessions = node.sessions;
  Rate pool;
  Rate processors = node.processors;
  if (for_newcomer) {
    used += sharing * report.away + node.paused;
    exposure += report.away + node.scattering;
    sessions += to_streams(report.away) * capacity::kSessionWork;
    pool = node.pool;
    processors *= 1 - kTimeForControls;
  } else if (node.sessions + node.guests_work == Rate{}) {
    // A node with nobody is likely down, and its last measure may be that of a storm.
    processors = capacity::kAmpleProcessors;
  }
  const Rate paused_elsewhere = (1 + kLostSharing) * node.paused;
  return {.link = {node.capacity, used + pool, exposure},
          .time = {processors, sessions + used, (1 + kLanding) * sessions + exposure},
          .unshared = exposure - paused_elsewhere + pool};
}

}  // namespace

Rate fair_room(Rate capacity, double others) {
  if (others == 0) return {};
  const double swell = 1 + kLostSharing * std::max(0.0, others - 1) / others;
  return capacity * swell / (others + swell);
}

Rate time_beside_present(const Occupancy& node) {
  return (1 - kTimeForControls - kTimeForStarts) * node.processors - node.sessions - node.streams -
         node.guests_work;
}

Slack slack_of(const HubReports& hub, Priority priority) {
  ensure(priority != Priority::kFailover, "a failure's viewers are not held to the hub's account");
  const bool for_newcomer = priority == Priority::kNewcomer;
  const Occupancy& node = *hub.own.node;
  const double sharing = node.exposure > node.streams ? node.streams / node.exposure : 1;
  const Shares own = shares_of(hub.own, sharing, for_newcomer);
  Slack slack;
  slack.time.here = own.time.free() - node.guests_work - kTimeForStarts * node.processors;
  if (for_newcomer) slack.time.here -= kTimeForAStorm * node.in_crowds;
  // A node with no peer must be able to take its own viewers back after a restart. Nor has it any
  // room for a peer's viewers that repair could take.
  if (hub.peers.empty()) {
    slack.link.if_this_fails = node.capacity - own.link.exposure;
    if (!for_newcomer) return slack;
    slack.link.if_this_fails -= node.pool;
    slack.link.here = own.link.free() - node.repair;
    return slack;
  }

  const auto room_to_drift = [others = hub.left_for_each_lost](const Shares& each) {
    return others * fair_room(each.link.capacity, others) - each.unshared;
  };
  // For controls, a node that has left is one that is down.
  const bool lacks_a_node = !for_newcomer && hub.departed > Rate{};
  Others links{hub.own.domain, lacks_a_node ? hub.departed : Rate{}};
  Others times{hub.own.domain, lacks_a_node ? capacity::kAmpleProcessors : Rate{}};
  Rate to_drift = room_to_drift(own);
  for (const NodeReport& report : hub.peers) {
    const Shares peer = shares_of(report, sharing, for_newcomer);
    links.add(peer.link, report.domain);
    times.add(peer.time, report.domain);
    to_drift += room_to_drift(peer);
  }
  links.test(own.link, slack.link);
  times.test(own.time, slack.time);
  if (for_newcomer) slack.if_none_share = to_drift;
  return slack;
}

}  // namespace kvod::sharing
