#include "client/box/hub.h"

#include <algorithm>

#include "protocol/wire/location.h"

namespace kvod::box {

void Hub::learn(const wire::Hub& hub, Address from) {
  if (hub.nodes().empty()) return;
  const std::optional<Node> old_home = home() != nullptr ? std::optional(*home()) : std::nullopt;
  if (std::ranges::count(configured_, from) > 0) {
    std::erase_if(reached_at_, [&](const auto& entry) { return entry.second == from; });
    reached_at_[address_of(hub.nodes(0).address())] = from;
  }
  digest_ = hub.digest();
  nodes_.clear();
  for (const wire::AccessEntry& entry : hub.nodes()) {
    Node node{AccessId{entry.id()}, address_of(entry.address()), address_of(entry.beacon())};
    if (std::ranges::count(nodes_, node.id, &Node::id) > 0) continue;
    if (reached_at_.contains(node.address)) node.address = reached_at_.at(node.address);
    if (nodes_.empty()) node.address = from;
    if (node.address == configured_.front()) home_id_ = node.id;
    nodes_.push_back(node);
  }
  if (hub.partial() && old_home && home() == nullptr) nodes_.push_back(*old_home);
}

const Node* Hub::find(Address address) const {
  const auto node = std::ranges::find(nodes_, address, &Node::address);
  return node == nodes_.end() ? nullptr : &*node;
}

const Node* Hub::home() const {
  const auto node = home_id_ ? std::ranges::find(nodes_, *home_id_, &Node::id) : nodes_.end();
  return node == nodes_.end() ? nullptr : &*node;
}

std::vector<Address> Hub::addresses() const {
  std::vector<Address> addresses;
  const auto add = [&](Address address) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  };
  if (home() != nullptr) add(home()->address);
  for (const Node& node : nodes_) add(node.address);
  for (const Address address : configured_) add(address);
  return addresses;
}

}  // namespace kvod::box
