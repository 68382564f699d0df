#include "protocol/auth/gate.h"

#include <algorithm>
#include <utility>

#include "protocol/auth/primitives.h"

namespace kvod::auth {
namespace {

using namespace std::chrono_literals;

// A peer is forgotten only long after its cookies have stopped opening new ones. So a datagram
// always meets either the window that has seen it, or a challenge.
constexpr Duration kCookieLife = 10s;
static_assert(Gate::kPeerLife > 2 * kCookieLife);
constexpr Duration kSweepEvery = 10s;

// Bounds the memory and the search that one subscriber can cause.
constexpr std::size_t kMaxChannels = 256;

}  // namespace

Gate::Counters& Gate::Counters::operator+=(const Counters& other) {
  malformed += other.malformed;
  forged += other.forged;
  replayed += other.replayed;
  challenged += other.challenged;
  crowded += other.crowded;
  return *this;
}

Gate::Gate(const Keys& keys, std::uint64_t incarnation, wire::Network& network)
    : keys_(keys),
      cookie_key_(keys.derive(fmt::format("cookie {}", incarnation)).current),
      network_(&network) {}

std::optional<Gate::Received> Gate::receive(Time now, Address from, ByteView datagram) {
  const auto refuse = [](std::uint64_t& counter) {
    ++counter;
    return std::nullopt;
  };
  if (now >= next_sweep_) forget_silent_peers(now);

  const auto envelope = Envelope::read(datagram);
  if (!envelope || envelope->type != Envelope::Type::kFromBox) return refuse(counters_.malformed);
  Caller caller{envelope->claim(), envelope->channel, from};
  Peer* peer = find(caller);
  Key key = peer != nullptr ? peer->key : Token::issue(keys_, caller.claim).signature;
  auto message = envelope->open(key, datagram);
  caller.by_previous_key = peer != nullptr ? peer->caller.by_previous_key : !message;
  if (!message && peer == nullptr && keys_.billing.previous) {
    key = Token::issue(*keys_.billing.previous, caller.claim).signature;
    message = envelope->open(key, datagram);
  }
  if (!message) return refuse(counters_.forged);

  const Time issued{Duration(envelope->cookie.issued_ns.value())};
  if (envelope->cookie != cookie_for(caller, issued) ||
      issued < (peer != nullptr ? peer->oldest_cookie : now - kCookieLife)) {
    const auto challenge = Envelope::of(Envelope::Type::kChallenge, caller.claim, caller.channel,
                                        envelope->counter, cookie_for(caller, now));
    network_->send(from, challenge.seal(key, {}));
    return refuse(counters_.challenged);
  }

  if (peer == nullptr) peer = enroll(now, caller, key);
  if (peer == nullptr) return refuse(counters_.crowded);
  if (!peer->window.accept(envelope->counter)) return refuse(counters_.replayed);
  if (envelope->counter == peer->window.newest()) {
    peer->caller = caller;
    peer->cookie = envelope->cookie;
  }
  peer->heard = now;
  return Received{std::move(caller), std::move(*message)};
}

void Gate::send(const Caller& caller, ByteView message) {
  Peer* peer = find(caller);
  if (peer == nullptr) return;
  const auto envelope = Envelope::of(Envelope::Type::kToBox, caller.claim, caller.channel,
                                     ++peer->sent, peer->cookie);
  network_->send(peer->caller.address, envelope.seal(peer->key, message));
}

void Gate::drop_previous_billing_key(Time now) {
  if (std::exchange(keys_.billing.previous, std::nullopt)) next_sweep_ = now + kTimeToLeave;
}

Gate::Peer* Gate::find(const Caller& caller) {
  const auto peers = peers_.find(caller.claim.subscriber);
  if (peers == peers_.end()) return nullptr;
  const auto peer = std::ranges::find_if(peers->second, [&](const Peer& known) {
    return known.caller.channel == caller.channel && known.caller.claim == caller.claim;
  });
  return peer == peers->second.end() ? nullptr : &*peer;
}

Gate::Peer* Gate::enroll(Time now, const Caller& caller, const Key& key) {
  auto& peers = peers_[caller.claim.subscriber];
  if (peers.size() == kMaxChannels) return nullptr;
  return &peers.emplace_back(
      Peer{.caller = caller, .key = key, .oldest_cookie = now - kCookieLife, .heard = now});
}

Cookie Gate::cookie_for(const Caller& caller, Time issued) const {
  const std::int64_t issued_ns = issued.time_since_epoch().count();
  const std::array<boost::endian::big_uint64_t, 5> bound{
      raw(caller.claim.subscriber), caller.channel, caller.address.ip, caller.address.port,
      static_cast<std::uint64_t>(issued_ns)};
  Cookie cookie{issued_ns};
  crypto_shorthash(cookie.mac.data(), layout_bytes(bound).data(), sizeof bound, cookie_key_.data());
  return cookie;
}

void Gate::forget_silent_peers(Time now) {
  next_sweep_ = now + kSweepEvery;
  for (auto& [subscriber, peers] : peers_) {
    std::erase_if(peers, [&](const Peer& peer) {
      const bool is_withdrawn = peer.caller.by_previous_key && !keys_.billing.previous;
      return is_withdrawn || peer.heard < now - kPeerLife;
    });
  }
  absl::erase_if(peers_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace kvod::auth
