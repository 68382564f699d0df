#pragma once

#include "service/sharing/access/absences.h"
#include "service/sharing/access/service_group_account.h"
#include "service/sharing/access/service_group_ledger.h"

namespace kvod::sharing {

// Holds a node's viewers to the budgets of their service groups. For a viewer who is in none, each
// call does nothing and each test passes.
class ServiceGroups {
 public:
  using Verdict = ServiceGroupAccount::Verdict;
  using Entry = ServiceGroupLedger::Entry;

  ServiceGroups(const AccessLimits& limits, Streams& transport, PeerTable& table,
                const Absences& absences)
      : limits_(limits), transport_(transport), table_(table), absences_(absences) {}

  // Books this route and the viewer's reservation. A viewer with no reservation holds nothing.
  void book(const Viewer& viewer, const Route& route, Time now) {
    if (viewer.box.service_group != nullptr) rebook(viewer, route, now);
  }
  // As in Reservations.
  Rate room_to_come_back(const Viewer& viewer);

  // Of the viewer's holding `wanted` in place of what it holds. The viewer must be in a group.
  struct Judgement {
    Verdict verdict;
    bool takes_more;
    bool keeps_place = false;  // it only takes back what a failure took, so it waits for nobody
  };
  Judgement judge(const Viewer& viewer, Entry wanted, Priority priority, Time now);
  // A viewer who follows a stream for another group's viewers saves its node a stream, but costs
  // its own group two. So does one whose line cannot hear all its streams, and is sent copies. Only
  // a group with ample room can afford such a route.
  bool affords(const Viewer& viewer, const Route& route, Time now);
  // What the viewer's lease for repair may still rise by.
  Rate free_for_repair(const Viewer& viewer);

  // What this node's starts may take together of the viewer's group.
  Rate for_starts(const Viewer& viewer);
  // The start, as far as the group has room for it now. None if it must wait for others to end.
  std::optional<capacity::StartRate> fit_start(const Viewer& viewer, capacity::StartRate rate,
                                               Time now);
  // Whether an older control at a peer needs the same of the viewer's group.
  using Need = ServiceGroupAccount::Need;
  bool peer_goes_first(const Viewer& viewer, Need need, Time now);
  void note_wait(const Viewer& viewer, Need need, Time now);
  void add_start(const Viewer& viewer, capacity::Start start, Time now);
  // After a failure it may take what other starts leave to boxes that are owed film.
  bool fits_shared_start(const Viewer& viewer, Rate rate, Time now);
  // Of the viewer's group. It counts once, however often it is added.
  void add_shared_start(const Viewer& viewer, StreamId stream, capacity::Start start, Time now);
  // Keeps a start for a viewer who is asking a server, so that no later request takes it meanwhile.
  void promise_start(const Viewer& viewer, capacity::StartRate rate, Time now);
  void end_promise(const Viewer& viewer);

  void hear(const ServiceGroupReport& report, Time now);
  // At the deadline. Returns what the peers are to be told.
  std::vector<ServiceGroupReport> review(Time now);
  Time deadline() const { return groups_.empty() ? kNever : review_at_; }

  Rate leased(const ServiceGroup& group) const;

 private:
  struct Group {
    Group(ServiceGroupId its_id, const AccessLimits& limits, PeerTable& table)
        : id(its_id), account(limits, table.group(id)) {}

    ServiceGroupId id;
    const ServiceGroup* spec = nullptr;  // until a viewer comes, only peers have spoken of it
    ServiceGroupAccount account;
    ServiceGroupLedger ledger;
    Rate spare;        // as transport was last told
    Rate catching_up;  // what starts must leave to pictures that are going on
  };

  Group& group_of(const Viewer& viewer);
  Group& group_of(ServiceGroupId id);
  ServiceGroupShare share_of(const Group& group) const;
  bool can_hear(const Viewer& viewer, const Route& route, Time now);
  void rebook(const Viewer& viewer, const Route& route, Time now);
  void limit_spare(Group& group, Time now);

  const AccessLimits& limits_;
  Streams& transport_;
  PeerTable& table_;
  const Absences& absences_;
  std::map<ServiceGroupId, Group> groups_;
  Time review_at_{};
};

}  // namespace kvod::sharing
