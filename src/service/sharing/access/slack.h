#pragma once

#include <array>
#include <span>

#include "base/core/failure_domains.h"
#include "service/sharing/messages.h"

// The rules of a hub's account, as a function of what its nodes have reported. Every node applies
// the same rules to the same reports.
namespace kvod::sharing {

// One node's latest report, with the reservations of its viewers who are away: guests at its peers,
// silent, or missing since it was lost.
struct NodeReport {
  const Occupancy* node = nullptr;
  Rate away;
  DomainId domain{};
};

// Those of one domain are next to each other among the peers.
struct HubReports {
  NodeReport own;
  std::span<const NodeReport> peers;  // one that is down reports no viewers, and its own size
  Rate departed;  // the capacity that has left the hub, which has yet to do without it
  double left_for_each_lost = 0;  // nodes, in the worst failure
};

// What one node may still take of one budget, by each of three tests. Under zero, the test fails.
struct BudgetSlack {
  Rate here = Rate::unlimited();           // its own viewers fit
  Rate if_this_fails = Rate::unlimited();  // its domain's fit in what the others have free
  Rate if_peer_fails = Rate::unlimited();  // so do those of the worst other domain

  Rate least() const { return std::min({here, if_this_fails, if_peer_fails}); }
};

struct Slack {
  BudgetSlack link;
  BudgetSlack time;
  // Newcomers leave room in the hub as a whole for viewers to drift apart.
  Rate if_none_share = Rate::unlimited();

  Rate least_on_links() const { return std::min(link.least(), if_none_share); }
};

// For a control or a newcomer. A failure's viewers are held to nothing but the node's own budget.
//
// The room is for one failure, and is not kept a second time while that lasts. So viewers who are
// away count at their homes for newcomers, and not at all for controls.
Slack slack_of(const HubReports& hub, Priority priority);

// What a node's processors have left beside its present viewers and the time for controls.
Rate time_beside_present(const Occupancy& node);

// The room that each of some equal nodes would have to keep if all were full, where a failure
// leaves `others` of them for each that it takes.
Rate fair_room(Rate capacity, double others);

}  // namespace kvod::sharing
