#pragma once

#include "service/sharing/access/hub_account.h"
#include "service/sharing/access/reservations.h"
#include "service/sharing/access/service_groups.h"

namespace kvod::sharing {

// A node's one account of room: in its hub, in its service groups and on the servers. A viewer has
// a seat in it from its first grant. One who may come back keeps room in all three, as an absence
// if its own session has ended, and as one of the missing if its node has been lost.
class RoomAccount {
 public:
  RoomAccount(const AccessLimits& limits, Streams& transport);

  // The viewer has been given room, or has changed its home.
  void seat(Viewer& viewer);
  // Its box has fallen silent, perhaps through no fault of its own. This comes before `unseat`.
  void expect_back(const Viewer& viewer, Time now);
  void unseat(Viewer& viewer);
  void advance(Time now);
  // A box has opened a session. Returns whether it is the first since absences ran out. The node
  // may then have been cut from all its boxes, and the others may be about to come back too.
  bool hear_a_box() { return std::exchange(has_given_up_on_boxes_, false); }

  // This node's part of what the servers are to keep for those who may come back.
  AbsentClaim take_claim_on_servers(Time now);
  // When that must be told, ahead of its turn, since the streams of a new absence are being freed.
  Time claim_deadline() const { return claim_at_; }

  PeerTable& table() { return table_; }
  const Absences& absences() const { return absences_; }
  Reservations& reservations() { return reservations_; }
  const Reservations& reservations() const { return reservations_; }
  HubAccount& hub() { return hub_; }
  const HubAccount& hub() const { return hub_; }
  ServiceGroups& service_groups() { return service_groups_; }
  const ServiceGroups& service_groups() const { return service_groups_; }

 private:
  void count_seat(const Viewer& viewer, int sign);

  const AccessLimits& limits_;
  PeerTable table_;
  Absences absences_{table_};
  Reservations reservations_;
  HubAccount hub_;
  ServiceGroups service_groups_;
  Time claim_at_ = kNever;
  bool has_given_up_on_boxes_ = false;
};

}  // namespace kvod::sharing
