#include "service/access/hub.h"

#include <algorithm>
#include <ranges>

#include "base/core/random.h"
#include "protocol/auth/envelope.h"
#include "protocol/wire/location.h"

namespace kvod::access {
namespace {

constexpr int kListedNodes = 24;  // so that the list fits any message

std::uint64_t number_of(Address address) { return std::uint64_t{address.ip} << 16 | address.port; }

}  // namespace

// This node first, and then those that follow it, so that a large hub's boxes spread out.
wire::Hub describe_hub(const Directory& directory, AccessId node) {
  std::vector<AccessId> members = directory.hub_of(node);
  std::ranges::rotate(members, std::ranges::find(members, node));
  wire::Hub hub;
  std::uint64_t digest = 0;
  for (const AccessId id : members) {
    const Directory::AccessEntry& member = directory.access_nodes.at(id);
    digest += mix(mix(mix(raw(id)) + number_of(member.address)) + number_of(member.beacon));
    if (hub.nodes_size() == kListedNodes) continue;
    wire::AccessEntry& entry = *hub.add_nodes();
    entry.set_id(raw(id));
    put_location(member.address, *entry.mutable_address());
    put_location(member.beacon, *entry.mutable_beacon());
  }
  hub.set_digest(static_cast<std::uint32_t>(digest) | 1);
  hub.set_partial(std::ssize(members) > kListedNodes);
  return hub;
}

void add_hub_to_description(wire::Hub whole, wire::ToBox& answer) {
  wire::Hub& hub = *answer.mutable_description()->mutable_hub() = std::move(whole);
  while (answer.ByteSizeLong() > auth::kMaxMessage && hub.nodes_size() > 1) {
    hub.mutable_nodes()->RemoveLast();
    hub.set_partial(true);
    hub.clear_digest();  // that of a whole hub is odd
  }
}

bool Standbys::refresh() {
  wire::Hub hub = describe_hub(directory_, node_);
  FailureDomains domains(directory_);
  if (hub.digest() == hub_.digest() && domains == domains_) return false;
  domains_ = std::move(domains);
  hub_ = std::move(hub);
  dealt_.clear();
  for (const wire::AccessEntry& peer : hub_.nodes() | std::views::drop(1)) {
    if (domains_.of(AccessId{peer.id()}) != domains_.of(node_)) dealt_[AccessId{peer.id()}] = 0;
  }
  return true;
}

std::optional<AccessId> Standbys::deal() {
  if (dealt_.empty()) return std::nullopt;
  auto& [peer, boxes] =
      *std::ranges::min_element(dealt_, {}, [](const auto& entry) { return entry.second; });
  ++boxes;
  return peer;
}

void Standbys::take_back(std::optional<AccessId> peer) {
  if (peer) --dealt_.at(*peer);
}

}  // namespace kvod::access
