#pragma once

#include <absl/container/btree_map.h>

#include "service/capacity/total.h"
#include "service/sharing/messages.h"

namespace kvod::sharing {

inline constexpr Duration kTellEvery = std::chrono::milliseconds(500);
// One report may be lost with the server that carried it, but two in a row are a sign of failure.
inline constexpr Duration kOverdueAfter = 3 * kTellEvery;
// Until then a peer's last report stands, which holds controls back while its viewers land.
inline constexpr Duration kSilentAfter = std::chrono::seconds(3);

// Counts one node's own viewers in one pool of room, each at its title's rate.
class TurnoutCount {
 public:
  void count_present(Rate title, bool is_guest, int sign) {
    present_.count(title, sign);
    if (is_guest) guests_.count(title, sign);
  }
  void count_absent(Rate title, int sign) { absent_.count(title, sign); }
  void count_arrival(Rate title) { came_.count(title, 1); }

  Turnout value() const {
    return {present_.value(), guests_.value(), absent_.value(), came_.value()};
  }

 private:
  capacity::Total present_;
  capacity::Total guests_;
  capacity::Total absent_;
  capacity::Total came_;
};

// The peers' latest reports on one pool of room: the hub, or one service group. It has the one rule
// for silence. A peer that falls silent or restarts counts as empty, and its viewers are missing
// until as many have arrived at the other nodes, or for kTimeToReboot. Their room is kept
// meanwhile. See journal/one-account-of-room.md.
template <typename Report>
class PeerPage {
 public:
  // `life` changes when the peer restarts.
  void hear(AccessId peer, std::uint32_t life, const Report& report, Time now);
  // Returns whether the peer has restarted since this page last heard it.
  bool note_life(AccessId peer, std::uint32_t life);
  // For a peer that has never spoken, and is taken to be of that report's size.
  void presume_silent(AccessId peer, const Report& like);
  void keep_only(const std::vector<AccessId>& peers);
  void review(Time now);

  // Pairs of a peer and its report. That of a silent peer is empty.
  const absl::btree_map<AccessId, Report>& reports() const { return reports_; }
  Report* find(AccessId peer);
  Time heard_at(AccessId peer) const;
  bool hears(AccessId peer, Time now) const { return now - kSilentAfter < heard_at(peer); }

  TurnoutCount& own() { return own_; }
  Turnout own_turnout() const;

  // The room of the viewers whom that peer had, and who are on no report now.
  Rate missing_from(AccessId peer) const;
  // The same for this node. It has forgotten them if it has restarted, but its peers have not.
  Rate missing_from_here() const;
  Rate missing() const;
  bool has_forgotten_viewers(AccessId peer) const;
  // What the missing would take of the servers. Those have freed the streams already, so an overdue
  // peer's viewers count too.
  Rate missing_on_servers() const;

 private:
  enum class Contact : std::uint8_t { kHeard, kOverdue, kSilent, kRestarted };
  struct Peer {
    std::uint32_t life = 0;
    Contact contact = Contact::kSilent;
    Time heard_at = Time::min();
    Rate came;         // by its own count, which outlasts its silence
    Rate came_before;  // at all nodes, when it was last heard
    Rate dark_before;  // likewise
  };
  // The viewers whom one life of a peer had when it was last heard.
  struct Loss {
    AccessId peer;
    std::uint32_t life;
    Rate viewers;
    Rate room;
    Rate on_servers;
    Rate came_before;
    Time until;
  };

  Rate came() const { return came_to_peers_ + own_.value().came; }
  Rate dark() const;
  void note_loss(AccessId id, const Peer& peer);
  Contact contact_of(const Loss& loss) const;
  Rate missing_from_restarted() const;
  // Sums `part` for the share of each loss that is still missing, over the losses that `counts`.
  template <typename Counts>
  Rate sum_missing(Rate Loss::* part, const Counts& counts) const;

  absl::btree_map<AccessId, Report> reports_;
  absl::btree_map<AccessId, Peer> peers_;  // the same ones
  std::vector<Loss> losses_;               // oldest first
  TurnoutCount own_;
  Rate came_to_peers_;
};

}  // namespace kvod::sharing
