#pragma once

#include <array>

#include "service/capacity/budget.h"
#include "service/sharing/access/hub_account.h"

namespace kvod::sharing {

// The rules of one service group, on its page of the peers' table. There is one
// test: all the nodes' shares together fit the group. It needs no room for a failure, since a node
// that fails stops sending what its peers take over. See journal/service-groups.md.
class ServiceGroupAccount {
 public:
  using Share = ServiceGroupShare;
  using Verdict = HubAccount::Verdict;

  ServiceGroupAccount(const AccessLimits& limits, PeerTable::GroupPage& page)
      : limits_(limits), page_(page) {}

  void set_budget(Rate streams) { budget_ = streams; }
  PeerTable::GroupPage& page() { return page_; }
  // So much of what the peer last reported has come to this node since.
  void take_over(AccessId peer, Rate streams);

  // What controls, or newcomers, may still take.
  Rate slack(const Share& own, Priority priority) const;
  // This node's part of what no node has leased, for starts and for catching up.
  Rate spare(const Share& own) const;
  // Of a change to this node's share. One that takes nothing more always fits.
  enum class Picture : std::uint8_t { kMoves, kStandsStill };  // while the change waits
  Verdict judge(const Share& before, const Share& after, Priority priority, Picture picture,
                Time now);
  // An admitted viewer has no film for lack of room, as when a crowd has lost its multicast.
  void note_shortage(Time now) { short_until_ = now + kSilentAfter; }
  // At any node. A box that moves may then have had no place where it was.
  bool is_short(Time now) const;
  bool has_room_to_scatter(const Share& own) const;  // for all the nodes' crowds
  // Whether that change leases room that starts are still using.
  bool awaits_starts(const Share& before, const Share& after) const;
  // The node has taken more of the group, and so has used any claim.
  void end_claim() { claim_ = {}; }

  // For a start that is more than this node's part of the spare. Nodes take turns at those. Returns
  // the rate once the turn has come, and must be asked again until then.
  std::optional<Rate> ask_turn(const Share& own, Rate title, capacity::StartRate wanted, Time now);
  // Any turn lasts as long as the start that has just begun.
  void note_start(Time until) { turn_.ends_at = until; }

  // Each node serves its own controls oldest first. These keep that order between the nodes, to
  // within two seconds, since a stricter one would leave the link idle while reports travel.
  enum class Need : std::uint8_t { kStart, kRoom };
  void note_wait(Need need, Time since, Time now);
  bool peer_goes_first(Need need, Time since, Time now) const;

  // The share to tell the peers now, if it has changed or they have not heard it for long.
  std::optional<Share> take_report(Share own, Time now);
  bool has_untold_claim() const {
    return claim_.streams > told_.claimed || turn_.ticket != told_.ticket;
  }

 private:
  struct Claim {
    Rate streams;
    Time made_at;
  };
  struct Wait {
    Time since = kNever;
    Time lapses_at = Time::min();

    std::uint32_t seconds(Time now) const;
  };
  struct Turn {
    Rate streams;
    std::uint32_t ticket = 0;
    Time asked_at;
    Time ends_at;
  };

  Rate silent(const Share& own) const;
  Rate unleased(const Share& own) const;
  // What controls could take if nothing were reserved but the shares of paused viewers.
  Rate unused(const Share& own) const;
  // What a new lease may take while the starts that have begun go on.
  Rate beside_starts(const Share& own) const;
  Verdict judge_last_room(Rate needed, Rate left, Time now);
  // Of the peers whose ids are under that.
  Rate claimed_before(AccessId node) const;

  const AccessLimits& limits_;
  PeerTable::GroupPage& page_;
  Rate budget_;
  Share told_;
  Time told_at_;
  Claim claim_;
  Turn turn_;
  std::array<Wait, 2> oldest_;  // by need
  Time short_until_{};
};

}  // namespace kvod::sharing
