#pragma once

#include <map>

#include "policy/access_policy.h"
#include "transport/links.h"

namespace kvod::access {

// Carries what the servers say to policy, and keeps the node in the groups of their shared streams.
class Upstream final : public transport::Links::Listener {
 public:
  Upstream(transport::Links& links, policy::AccessPolicy& policy, wire::Network& network,
           transport::Counters& counters)
      : links_(links), policy_(policy), network_(network), counters_(counters) {}

  void link_up(Time now, transport::Links::PeerId server) override;
  void link_down(Time now, transport::Links::PeerId server) override;
  void message(Time now, transport::Links::PeerId server,
               const wire::link::Message& message) override;

 private:
  void regroup(transport::Links::PeerId server, const wire::link::Membership& membership);

  transport::Links& links_;
  policy::AccessPolicy& policy_;
  wire::Network& network_;
  transport::Counters& counters_;
  std::map<transport::Links::PeerId, std::map<Address, int>> joins_;
};

}  // namespace kvod::access
