#include "service/relay/overlay.h"

#include <algorithm>
#include <set>

#include "base/core/error.h"
#include "base/core/random.h"

namespace kvod::relay {
namespace {

// Every overlay reports to every relay, so one that reaches fewer than another is cut from some.
constexpr int kSameReach = 1;

std::uint64_t key_of(Address address) { return std::uint64_t{address.ip} << 16 | address.port; }

}  // namespace

Overlay::Overlay(wire::Network& network, const std::vector<Address>& relays, std::uint64_t seed,
                 Deliver deliver)
    : deliver_(std::move(deliver)) {
  ensure(!relays.empty(), "an overlay needs a relay");
  for (const Address relay : std::set(relays.begin(), relays.end())) {
    uplinks_.emplace_back(network, relay, mix(seed));
  }
}

Detour Overlay::detour(Address group) {
  const auto [primary, standby] = relays_of(group);
  const bool serves = primary->answering() && primary->reach() + kSameReach >= standby->reach();
  Uplink& uplink = serves || !standby->answering() ? *primary : *standby;
  const Detour detour = uplink.detour(group);
  note_deadline(uplink);
  return detour;
}

void Overlay::receive(Time now, Address from, ByteView datagram) {
  const auto uplink = std::ranges::lower_bound(uplinks_, from, {}, &Uplink::relay);
  const std::optional<Message> message = decode(datagram);
  if (uplink == uplinks_.end() || uplink->relay() != from || !message ||
      std::holds_alternative<Report>(*message)) {
    ++malformed_;
  } else if (const auto* cargo = std::get_if<Cargo>(&*message)) {
    if (uplink->joined(cargo->group)) deliver_(now, *cargo);
  } else {
    uplink->receive(now, std::get<Receipt>(*message));
    note_deadline(*uplink);
  }
}

void Overlay::advance(Time now) {
  due_ = kNever;
  for (Uplink& uplink : uplinks_) {
    uplink.advance(now);
    note_deadline(uplink);
  }
}

std::vector<Address> Overlay::silent_relays() const {
  std::vector<Address> silent;
  for (const Uplink& uplink : uplinks_) {
    if (uplink.silent()) silent.push_back(uplink.relay());
  }
  return silent;
}

// The best two by rendezvous hashing. A lone relay is its own standby.
std::array<Uplink*, 2> Overlay::relays_of(Address group) {
  std::array<Uplink*, 2> best = {&uplinks_.front(), &uplinks_.front()};
  std::array<std::uint64_t, 2> scores = {};
  for (Uplink& uplink : uplinks_) {
    const std::uint64_t score = mix(mix(key_of(group)) + key_of(uplink.relay()));
    if (score <= scores[1]) continue;
    best[1] = &uplink;
    scores[1] = score;
    if (score <= scores[0]) continue;
    std::swap(best[0], best[1]);
    std::swap(scores[0], scores[1]);
  }
  return best;
}

void Overlay::set_joined(Address group, bool joined) {
  for (Uplink* uplink : relays_of(group)) {
    uplink->set_joined(group, joined);
    note_deadline(*uplink);
  }
}

}  // namespace kvod::relay
