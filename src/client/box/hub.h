#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/core/address.h"
#include "base/core/ids.h"
#include "protocol/wire/session.pb.h"

namespace kvod::box {

struct Node {
  AccessId id{};
  Address address;
  Address beacon;
};

// The access nodes that the box can reach, as one of them last told it. It outlasts each film.
class Hub {
 public:
  // Home first.
  explicit Hub(std::vector<Address> configured) : configured_(std::move(configured)) {}

  // Takes the word of the node at `from`, unless that lists nobody.
  void learn(const wire::Hub& hub, Address from);

  std::uint32_t digest() const { return digest_; }
  const std::vector<Node>& nodes() const { return nodes_; }  // the one that told it first
  const Node* find(Address address) const;
  // Null if it has left the hub. Any node is then as good as home.
  const Node* home() const;
  // Where to ask for a film: home, the rest of the hub, and then those that were only configured.
  std::vector<Address> addresses() const;

 private:
  std::vector<Address> configured_;
  // A node may be reached at another address than it knows itself by, as through a NAT.
  std::map<Address, Address> reached_at_;
  std::vector<Node> nodes_;
  std::optional<AccessId> home_id_;  // so that home is known again at a new address
  std::uint32_t digest_ = 0;
};

}  // namespace kvod::box
