#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "service/capacity/repair_share.h"
#include "service/capacity/trunk_reserve.h"
#include "service/sharing/server/schedule.h"
#include "service/sharing/server_policy.h"

namespace kvod::sharing {

// A server's budget: the room that it keeps for a failure, what each node may ask for by name, and
// who is waiting.
class Admission {
 public:
  Admission(const ServerLimits& limits, const Schedule& schedule, Streams& transport,
            ServerEffects& effects);

  capacity::Budget& budget() { return budget_; }
  void set_limits(const ServerLimits& limits);

  void node_up(AccessId node);
  void node_down(Time now, AccessId node);
  bool is_up(AccessId node) const { return nodes_.contains(node); }
  void note(AccessId node, const Outlook& outlook);
  // The node is told the load at the next review, whether or not that has changed.
  void owe_load(AccessId node) { nodes_.at(node).owed_load = true; }
  void set_repair_share(AccessId node, double share) { nodes_.at(node).repair_share = share; }
  void count_scan(Time now, AccessId node, Rate change);

  // Why what has just been booked may not stand, for a title of that rate, where `before` was
  // reserved.
  std::optional<Denied::Reason> objection(Time now, Priority priority, Rate title, Rate before,
                                          const std::optional<capacity::StartRate>& start);

  // Whether more of a lost site's streams would take the spare from which they catch up. Nodes
  // choose among a title's holders by lot, which gives some servers far more than others.
  bool has_its_share_of_guests() const;

  // Brings the room and the repair leases up to date, and tells the nodes the load.
  void review(Time now);
  Time deadline() const { return nodes_.empty() ? kNever : review_at_; }
  Load load() const;
  Rate unbooked() const;

 private:
  struct Node {
    Outlook outlook;
    double repair_share = capacity::kMostRepairShare;
    Rate alone;  // the streams that only it takes, at the last review
    Rate scans;
    capacity::Lease repair;
    bool owed_load = false;
  };
  // A node that is down. Its peers claim the room of its viewers who are missing, but if they have
  // all failed with it, only the servers are left to keep that.
  struct LostNode {
    AccessId hub;
    Rate streams;
    Rate absent;  // the part that it had claimed, which stands until its peers have missed it
    Time since;
  };
  struct Census {
    Rate riding;
    Rate alone;
  };

  absl::flat_hash_map<AccessId, Census> take_census(Time now);
  Rate room_for_servers(const absl::flat_hash_map<TitleId, Rate>& sending) const;
  std::optional<DomainId> find_lost_site() const;
  void size_room_for_nodes(absl::flat_hash_map<AccessId, Census>& census);
  void tell_load();
  void keep_room();
  bool hears_hub(AccessId hub) const;
  void keep_for_absent();

  ServerLimits limits_;
  const Schedule& schedule_;
  Streams& transport_;
  ServerEffects& effects_;
  capacity::Budget budget_;
  absl::btree_map<AccessId, Node> nodes_;
  std::vector<LostNode> lost_;
  // Nodes repeat what was denied, and until they have, what comes free is kept from lower ranks.
  std::array<Time, raw(Priority::kNewcomer)> kept_until_;
  capacity::TrunkReserve controls_{capacity::TrunkReserve::kForControls};
  capacity::TrunkReserve newcomers_{capacity::TrunkReserve::kForNewcomers};
  Time awaited_since_;
  Time awaited_until_ = Time::min();
  bool waiting_ = false;
  std::optional<DomainId> lost_site_;  // by the word of most nodes
  // For the failure of a domain's servers, and of its access nodes with any servers that it has.
  Rate for_servers_;
  Rate for_nodes_;
  Rate held_nowhere_else_;  // of that
  bool took_over_ = false;  // from a server that failed, whose streams still fill the room for that
  Rate landing_;            // what the viewers of a node that has just failed have yet to ask for
  Time landed_by_ = Time::min();
  Rate filling_;
  Load told_;
  Time review_at_{};
};

}  // namespace kvod::sharing
