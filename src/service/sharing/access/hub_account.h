#pragma once

#include <absl/container/btree_map.h>

#include "service/sharing/access/flash_list.h"
#include "service/sharing/access/peer_table.h"
#include "service/sharing/access/slack.h"
#include "service/sharing/access_policy.h"

namespace kvod::sharing {

// Applies `slack_of` to the hub's page of the peers' table, and says when this node must send its
// own report.
class HubAccount {
 public:
  enum class Verdict : std::uint8_t {
    kFits,
    kNotYet,  // the peers must first hear what this node has taken so far
    kFull,
    kNoTime,             // on this node's processors
    kNoTimeForAFailure,  // they have time for it, but the hub could not then bear a failure
  };

  // Of any slack, what a node with so many peers may spend between two reports.
  static double part_among(std::size_t peers);

  HubAccount(const AccessLimits& limits, PeerTable& table)
      : limits_(limits), table_(table), page_(table.hub()) {}

  // After any change to the limits.
  void follow_limits();
  void hear(const Occupancy& peer, Time now);
  bool hears(AccessId peer, Time now) const;  // even one that the limits do not list
  bool peers_have_time(Time now) const;
  bool peers_take_newcomers(Time now) const;
  void tell_soon(Time now);

  // What a node's viewers take as guests of the others.
  Rate away_from(AccessId home, const Occupancy& own) const;
  // This node's equal part of the viewers of the fullest other domain.
  Rate part_of_a_failure() const;
  // The nodes that the worst failure would leave, for each that it would take.
  double left_for_each_lost() const { return left_for_each_lost_; }
  Slack slack(const Occupancy& own, Priority priority) const;
  // What controls here may take of it before the peers have heard again.
  Rate ration(const Occupancy& own) const;
  // Of a change to this node. One that takes nothing more always fits.
  Verdict judge(const Occupancy& before, const Occupancy& after, Priority priority, Time now);

  // The share of this node's viewers of a title on flash who would need the servers if it, or its
  // drive, failed.
  double without_flash_elsewhere(TitleId title) const;

  // At the deadline. Returns that occupancy as the peers are to be told it.
  Occupancy review(const Occupancy& own, Time now);
  Time deadline() const { return peers_.empty() ? kNever : tell_at_; }

 private:
  bool most_peers(Time now, bool (*test)(const Occupancy&)) const;
  struct Peer {
    Time awaited_since = kNever;  // when it first could have been heard
    FlashList on_flash;
  };
  // Boxes that have left a node without a word are counted there too, until it finds that out.
  struct Overlap {
    Rate streams;
    Time grew_at;
    Time empty_at;  // a node that has just started has had no boxes to lose
    Rate away;
    Rate at_home;
  };

  // One that has yet to be heard is, for a moment, taken to be just like this node.
  const Occupancy& last_of(AccessId peer, const Occupancy& own) const;
  void follow_overlap(AccessId home, Rate at_home, const Occupancy& own, Time now);
  void count_guests();
  NodeReport report_of(AccessId id, const Occupancy& node, const Occupancy& own) const;
  double part() const { return part_among(peers_.size()); }

  const AccessLimits& limits_;
  PeerTable& table_;
  PeerTable::HubPage& page_;
  absl::btree_map<AccessId, Peer> peers_;
  absl::btree_map<DomainId, std::vector<AccessId>> domains_;  // the same peers
  double left_for_each_lost_ = 0;
  absl::btree_map<AccessId, Time> strangers_;  // when each was last heard
  absl::btree_map<AccessId, Overlap> overlaps_;
  std::map<AccessId, Rate> at_peers_;  // their guests, by home
  Occupancy told_;
  Time told_at_ = Time::min();
  Time tell_at_{};
  // What the hub's capacity was when it could last bear a failure. A node that restarts learns it
  // from its peers.
  Rate had_;
  Rate lost_;  // of that
};

}  // namespace kvod::sharing
