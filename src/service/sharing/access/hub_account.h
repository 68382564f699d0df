#pragma once

#include <absl/container/btree_map.h>

#include "service/sharing/access/flash_list.h"
#include "service/sharing/access/slack.h"
#include "service/sharing/access_policy.h"

namespace kvod::sharing {

// Keeps the latest report of each node of a hub, for `slack_of`, and says when this node must send
// its own. A peer that has fallen silent, or has never spoken, counts as an empty one.
class HubAccount {
 public:
  enum class Verdict : std::uint8_t {
    kFits,
    kNotYet,  // the peers must first hear what this node has taken so far
    kFull,
  };

  static constexpr Duration kTellEvery = std::chrono::milliseconds(500);
  // Until then the room for a dead peer's viewers is kept for those who have yet to land.
  static constexpr Duration kSilentAfter = std::chrono::seconds(3);
  // Of any slack, what a node with so many peers may spend between two reports.
  static double part_among(std::size_t peers);

  explicit HubAccount(const AccessLimits& limits) : limits_(limits) {}

  // After any change to the limits.
  void follow_limits();
  // The node has reached a server, through which its peers can be heard.
  void listen() { listens_ = true; }
  void hear(const Occupancy& peer, Time now);
  bool hears(AccessId peer, Time now) const;  // even one that the limits do not list
  bool peers_have_time(Time now) const;
  void tell_soon(Time now);

  // What a node's viewers take as guests of the others.
  Rate away_from(AccessId home, const Occupancy& own) const;
  // This node's equal part of the viewers of its fullest peer.
  Rate part_of_a_peer() const;
  Slack slack(const Occupancy& own, Priority priority) const;
  // What controls here may take of it before the peers have heard again.
  Rate ration(const Occupancy& own) const;
  // Of a change to this node. One that takes nothing more always fits.
  Verdict judge(const Occupancy& before, const Occupancy& after, Priority priority, Time now);

  // The share of this node's viewers of a title on flash who would need the servers if it, or its
  // drive, failed.
  double without_flash_elsewhere(TitleId title) const;

  // What the hub's capacity was when it could last bear a failure. A node that restarts learns it
  // from its peers.
  Rate had() const { return had_; }

  // At the deadline, when the peers are told this occupancy.
  void review(const Occupancy& own, Time now);
  Time deadline() const { return peers_.empty() ? kNever : tell_at_; }

 private:
  struct Peer {
    std::optional<Occupancy> told;  // for a moment, it is taken to be just like this node
    std::optional<Time> heard_at;   // or else when it first could have been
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

  void follow_overlap(AccessId home, Rate at_home, const Occupancy& own, Time now);
  void count_guests();
  NodeReport report_of(AccessId id, const Occupancy& node, const Occupancy& own) const;
  double part() const { return part_among(peers_.size()); }

  const AccessLimits& limits_;
  absl::btree_map<AccessId, Peer> peers_;
  absl::btree_map<AccessId, Time> strangers_;  // when each was last heard
  absl::btree_map<AccessId, Overlap> overlaps_;
  std::map<AccessId, Rate> at_peers_;  // their guests, by home
  Occupancy told_;
  Time told_at_ = Time::min();
  Time tell_at_{};
  bool listens_ = false;
  Rate had_;
  Rate lost_;  // of that
};

}  // namespace kvod::sharing
