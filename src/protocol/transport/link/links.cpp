#include "protocol/transport/link/links.h"

#include "protocol/wire/message.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// A node with a link wakes for every heartbeat, so a longer silence was a pause of its own.
constexpr Duration kLongestSleep = Link::kHeartbeat + 10ms;
// By now every peer has timed out. After a shorter pause their own frames say which of them have.
constexpr Duration kLongPause = 2 * Link::kTimeout;
constexpr Duration kForgetAfter = 60s;

}  // namespace

Links::Links(PeerId self, const auth::Keys& keys, std::uint64_t seed, wire::Network& network,
             Listener& listener, Counters& counters)
    : self_(self),
      signer_(keys),
      random_(seed),
      network_(network),
      listener_(listener),
      counters_(counters) {}

void Links::call(Time now, PeerId peer, Address address) { meet(now, peer, address); }

Links::Peer& Links::meet(Time now, PeerId id, Address address) {
  auto found = peers_.find(id);
  if (found == peers_.end()) {
    found = peers_.emplace(id, Peer{{}, id, address, Link(Random(random_.next())), now}).first;
    agenda_.put(found->second, now);
  }
  Peer& peer = found->second;
  if (!peer.link.up()) peer.address = address;
  peer.heard = now;
  return peer;
}

bool Links::check_for_pause(Time now) {
  const Time before = std::exchange(running_at_, now);
  if (before >= now - kLongestSleep || peers_.empty()) return false;
  if (now - before < kLongPause) {
    for (auto& [id, peer] : peers_) peer.link.forgive(now - before);
    return false;
  }
  ++counters_["woke_from_pause"];
  // All are reset before any is reported, so that nothing is moved to one that is about to fall.
  std::vector<Peer*> fallen;
  for (auto& [id, peer] : peers_) {
    if (peer.link.up()) fallen.push_back(&peer);
    peer.link.reset();
  }
  for (Peer* peer : fallen) carry_out(now, *peer, {.went_down = true});
  return true;
}

void Links::receive(Time now, Address from, ByteView datagram) {
  const auto body = signer_.verify(datagram);
  wire::link::Frame frame;
  if (!body || !wire::parse_framed(*body, frame)) {
    ++counters_["link_rejected"];
    return;
  }
  Peer& peer = meet(now, frame.sender(), from);
  if (!frame.asks().empty() && peer.link.carries(frame)) listener_.asks(now, peer.id, frame.asks());
  carry_out(now, peer, peer.link.receive(now, std::move(frame)));
  if (peer.link.up()) listener_.clock_read(now, peer.id, offset_of(peer.id));
}

void Links::advance(Time now) {
  while (Peer* peer = agenda_.take(now)) {
    if (!peer->link.up() && now - peer->heard > kForgetAfter) {
      peers_.erase(PeerId{peer->id});
    } else if (peer->link.up() && listener_.is_stuck(now, peer->id)) {
      ++counters_["link_stuck"];
      peer->link.reset();
      carry_out(now, *peer, {.went_down = true});
    } else {
      carry_out(now, *peer, peer->link.advance(now));
    }
  }
}

Time Links::deadline() const { return std::max(agenda_.next(), Time{}); }

void Links::carry_out(Time now, Peer& peer, Link::Outcome outcome) {
  for (wire::link::Frame& frame : outcome.frames) transmit(peer, frame);
  if (outcome.resent > 0) counters_["link_resent"] += outcome.resent;
  if (outcome.went_down) {
    ++counters_["link_down"];
    --count_up_;
    listener_.link_down(now, peer.id);
  }
  if (outcome.came_up) {
    ++count_up_;
    listener_.link_up(now, peer.id);
  }
  if (outcome.echo && peer.link.up()) listener_.echoed(now, peer.id, *outcome.echo);
  for (const auto& message : outcome.messages) listener_.message(now, peer.id, message);
  agenda_.put(peer, peer.link.deadline());
}

void Links::send(PeerId peer, wire::link::Message message) {
  if (!is_up(peer)) return;
  Peer& to = peers_.at(peer);
  to.link.send(std::move(message));
  agenda_.put_no_later(to, to.link.deadline());
}

void Links::ask(Time now, PeerId peer, std::span<const wire::link::Ask> asks) {
  Peer& to = peers_.at(peer);
  for (auto next = asks.begin(); next != asks.end();) {
    wire::link::Frame frame = to.link.bare_frame(now);
    do {
      *frame.add_asks() = *next++;
    } while (next != asks.end() && frame.ByteSizeLong() + next->ByteSizeLong() < Link::kMaxContent);
    transmit(to, frame);
  }
}

void Links::transmit(const Peer& peer, wire::link::Frame& frame) {
  frame.set_sender(self_);
  Bytes datagram = wire::framed(wire::Kind::kLink, frame);
  signer_.sign(datagram);
  network_.send(peer.address, datagram);
}

bool Links::is_up(PeerId peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && found->second.link.up();
}

Seconds Links::offset_of(PeerId peer) const {
  return is_up(peer) ? peers_.at(peer).link.offset() : 0;
}

}  // namespace kvod::transport
