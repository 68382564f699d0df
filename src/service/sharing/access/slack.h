#pragma once

#include <array>
#include <span>

#include "service/sharing/messages.h"

// The rules of a hub's account, as a function of what its nodes have reported. Every node applies
// the same rules to the same reports.
namespace kvod::sharing {

// One node's latest report, with the reservations of its viewers who are away: guests at its peers,
// silent, or missing since it was lost.
struct NodeReport {
  const Occupancy* node = nullptr;
  Rate away;
};

struct HubReports {
  NodeReport own;
  std::span<const NodeReport> peers;  // one that is down reports no viewers, and its own size
  Rate departed;  // the capacity that has left the hub, which has yet to do without it
};

// What one node may still take of one budget, by each of three tests. Under zero, the test fails.
struct BudgetSlack {
  Rate here = Rate::unlimited();           // its own viewers fit
  Rate if_this_fails = Rate::unlimited();  // they fit in what its peers have free
  Rate if_peer_fails = Rate::unlimited();  // so do those of the peer whose failure would be worst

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

// The room that each of so many equal nodes would have to keep, if all were full.
Rate fair_room(Rate capacity, std::size_t peers);

}  // namespace kvod::sharing
