#pragma once

#include <map>
#include <optional>

#include "base/core/directory.h"
#include "base/core/failure_domains.h"
#include "protocol/wire/session.pb.h"

namespace kvod::access {

// The hub of `node` as its boxes are told of it.
wire::Hub describe_hub(const Directory& directory, AccessId node);

// Lists only the nodes that the datagram has room for. The box gets the rest with its first Status.
void add_hub_to_description(wire::Hub whole, wire::ToBox& answer);

// Deals this node's boxes out ahead of need among the peers that would not fail with it, so that
// they land evenly.
class Standbys {
 public:
  Standbys(const Directory& directory, AccessId node) : directory_(directory), node_(node) {}

  // Reads the directory. True if the hub has changed, which voids all that was dealt.
  bool refresh();
  const wire::Hub& hub() const { return hub_; }

  // The peer with the fewest boxes so far, if there is a peer.
  std::optional<AccessId> deal();
  void take_back(std::optional<AccessId> peer);

 private:
  const Directory& directory_;
  AccessId node_;
  wire::Hub hub_;
  FailureDomains domains_;
  std::map<AccessId, std::size_t> dealt_;
};

}  // namespace kvod::access
