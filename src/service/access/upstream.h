#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "base/core/trouble.h"
#include "protocol/transport/link/links.h"
#include "service/access/intake_shares.h"
#include "service/access/lost_peers.h"
#include "service/access/registry_client.h"
#include "service/access/stand_in_clock.h"
#include "service/sharing/access_policy.h"

namespace kvod::access {

// Carries messages between policy and the servers, and keeps the node in the groups of their
// shared streams.
class Upstream final : public transport::Links::Listener {
 public:
  using PeerId = transport::Links::PeerId;

  Upstream(const Directory& directory, transport::Links& links, sharing::AccessPolicy& policy,
           RegistryClient& registry, StandInClock& clock, wire::Network& network,
           transport::Counters& counters)
      : directory_(directory),
        links_(links),
        policy_(policy),
        registry_(registry),
        clock_(clock),
        network_(network),
        counters_(counters) {}

  IntakeShares& intake() { return intake_; }
  void send(Time now, ServerId server, const sharing::ToServer& message);
  void ask_date(Time now);  // of each server that has not been asked for a second

  // Each server multicasts a beacon, to show that its groups reach the node. If their link may
  // rest, the node listens only until it has heard one, and again when a block does not come.
  void hear_beacon(Time now, Address from);
  // Every 50 ms or so. Tells the servers and policy when that has changed.
  void review_beacons(Time now);
  // For how long the node has not caught up with its groups.
  Duration backlog(Time now) const { return now - network_.caught_up_at(now); }
  Troubles troubles() const;
  const LostPeers& lost_peers() const { return lost_peers_; }

  void link_up(Time now, PeerId server) override;
  void link_down(Time now, PeerId server) override;
  void message(Time now, PeerId server, const wire::link::Message& message) override;
  void asked(Time now, PeerId server, const wire::link::Ask& ask) override;
  bool is_stuck(Time now, PeerId server) override;
  void clock_read(Time now, PeerId server, Seconds offset) override;

 private:
  struct Feed {
    std::optional<wire::link::Message> granted;
    bool overdue = false;  // it was not yet granted at the last review
    ByteCount backlog;     // that was due already when it was asked for
  };
  // All that the two have told each other in terms of their clocks.
  struct Server {
    Seconds agreed_offset = 0;
    std::map<FeedId, Feed> feeds;
    std::map<std::pair<TitleId, StreamId>, wire::link::Message> news;
    absl::btree_map<std::pair<TitleId, ViewerId>, sharing::Position> positions;
    std::map<Address, int> joins;
    std::deque<std::pair<Time, Address>> leaves;  // that it has ordered, and when
    Time reviewed_at = Time::min();
    Time ask_date_at = Time::min();
    std::optional<Address> beacon;
    bool listening = false;
    Time quiet_since = Time::min();  // its last beacon, or when the node began to listen
    int beacons_missed = 0;
    bool heard = true;
  };

  static void note(Server& server, const sharing::Position& position);
  ByteCount backlog_of(Time now, const sharing::Subscribe& ask) const;
  void tell_share(ServerId server, Rate share);
  bool is_excused(Time now, PeerId id) const;
  void listen(Time now, PeerId id, Server& server, bool listening);
  void leave_groups(Time now, Server& server);
  void regroup(Time now, PeerId server, const wire::link::Membership& membership);

  const Directory& directory_;
  transport::Links& links_;
  sharing::AccessPolicy& policy_;
  RegistryClient& registry_;
  StandInClock& clock_;
  wire::Network& network_;
  transport::Counters& counters_;
  std::map<PeerId, Server> servers_;
  absl::flat_hash_map<Address, PeerId> by_address_;
  bool hears_groups_ = true;
  LostPeers lost_peers_;
  IntakeShares intake_{std::bind_front(&Upstream::tell_share, this)};
};

}  // namespace kvod::access
