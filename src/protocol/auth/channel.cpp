#include "protocol/auth/channel.h"

#include <algorithm>

#include "base/core/random.h"

namespace kvod::auth {
namespace {

// All that a box says to a node in one round trip: a want, a recall, a save and a fetch.
constexpr std::size_t kRecentMessages = 4;

}  // namespace

Channel::Channel(const Token& token, std::uint64_t seed, wire::Network& network)
    : token_(token), id_(mix(seed)), network_(&network) {}

void Channel::send(Address address, ByteView message) {
  Node* node = find(address);
  if (node == nullptr) node = &nodes_.emplace_back(Node{.address = address});
  const std::uint64_t counter = next_counter_++;
  const auto envelope =
      Envelope::of(Envelope::Type::kFromBox, token_.claim, id_, counter, node->cookie);
  network_->send(address, envelope.seal(token_.signature, message));

  if (node->recent.size() == kRecentMessages) node->recent.erase(node->recent.begin());
  node->recent.push_back({counter, Bytes(message.begin(), message.end())});
}

void Channel::renew(const Token& token) {
  token_ = token;
  id_ = mix(id_);
  nodes_.clear();
}

std::optional<Bytes> Channel::receive(Address address, ByteView datagram) {
  Node* node = find(address);
  const auto envelope = Envelope::read(datagram);
  if (node != nullptr && envelope && envelope->channel == id_) {
    auto message = envelope->open(token_.signature, datagram);
    if (message && envelope->type == Envelope::Type::kChallenge) {
      meet_challenge(*node, *envelope);
      return std::nullopt;
    }
    if (message && envelope->type == Envelope::Type::kToBox && envelope->cookie == node->cookie &&
        node->window.accept(envelope->counter)) {
      return message;
    }
  }
  ++rejected_;
  return std::nullopt;
}

Channel::Node* Channel::find(Address address) {
  const auto node = std::ranges::find(nodes_, address, &Node::address);
  return node == nodes_.end() ? nullptr : &*node;
}

void Channel::meet_challenge(Node& node, const Envelope& challenge) {
  // An answer to an earlier cookie is a duplicate, or a replay that would reopen the window.
  if (challenge.counter < node.cookie_since || challenge.cookie == node.cookie) return;
  node.cookie = challenge.cookie;
  node.cookie_since = next_counter_;
  node.window = {};
  for (const Sent& sent : std::exchange(node.recent, {})) {
    if (sent.counter >= challenge.counter) send(node.address, sent.message);
  }
}

}  // namespace kvod::auth
