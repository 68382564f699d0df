#include "service/access/boxes.h"

#include "base/core/random.h"
#include "protocol/wire/message.h"

namespace kvod::access {
namespace {

constexpr std::size_t kMostRejectedCounted = 10'000;  // more than a node has boxes
constexpr std::size_t kEchoBytes = 20;                // its fields are of fixed width

auth::Keys keys_of(const Config& config) {
  return {.billing = config.token_key, .cluster = config.cluster_key};
}

}  // namespace

Boxes::Boxes(const Config& config, const store::SessionStore& store, const StandInClock& clock,
             wire::Network& network, transport::Counters& counters)
    : store_(store),
      network_(network),
      doorways_(keys_of(config), Random(config.seed, raw(config.id)).next(), network, config.lanes),
      signer_(keys_of(config)),
      clock_(clock),
      counters_(counters) {}

std::optional<Boxes::Received> Boxes::receive(Time now, Address from, ByteView datagram) {
  if (now >= next_minute_) {
    next_minute_ = now + std::chrono::minutes(1);
    rejected_[1] = std::exchange(rejected_[0], {});
  }
  if (datagram[0] != wire::kVersion) {
    if (rejected_[0].size() < kMostRejectedCounted) rejected_[0][from] = datagram[0];
    ++counters_["rejected_version"];
    network_.send(from, wire::Rejection::of(datagram, wire::Rejection::Cause::kVersion).bytes());
    return std::nullopt;
  }
  std::optional<Doorway::Opened> opened = doorways_.open(now, from, datagram);
  return opened ? parse(now, std::move(*opened)) : std::nullopt;
}

std::optional<Boxes::Received> Boxes::take(Time now) {
  while (std::optional<Doorway::Opened> opened = doorways_.take(now)) {
    if (std::optional<Received> received = parse(now, std::move(*opened))) return received;
  }
  return std::nullopt;
}

std::optional<Boxes::Received> Boxes::parse(Time now, Doorway::Opened opened) {
  arrived_ = opened.arrived;
  if (opened.caller.by_previous_key) previous_key_heard_at_ = now;
  Received received{std::move(opened.caller), {}};
  if (!wire::parse(opened.message, received.message)) {
    ++counters_["box_message_malformed"];
    return std::nullopt;
  }
  return received;
}

std::map<int, std::size_t> Boxes::count_rejected_versions() const {
  std::map<int, std::size_t> counts;
  for (const auto& [box, version] : rejected_[0]) ++counts[version];
  for (const auto& [box, version] : rejected_[1]) {
    if (!rejected_[0].contains(box)) ++counts[version];
  }
  return counts;
}

void Boxes::send(const auth::Caller& caller, const wire::ToBox& message) {
  Bytes bytes = wire::serialize(message);
  if (bytes.size() > auth::kMaxMessage) {
    ++counters_["box_answer_too_long"];
    return;
  }
  bytes_sent_ += bytes.size() + auth::kEnvelopeBytes;
  doorways_.post(doorways_.lane_of(caller.claim.subscriber),
                 Doorway::Send{caller, std::move(bytes)});
}

void Boxes::send_echo(Time now, const auth::Caller& caller, std::uint64_t session) {
  bytes_sent_ += kEchoBytes + auth::kEnvelopeBytes;
  doorways_.post(doorways_.lane_of(caller.claim.subscriber),
                 Doorway::SendEcho{caller, session, now});
}

void Boxes::drop_previous_billing_key(Time now) {
  previous_key_dropped_at_ = std::min(previous_key_dropped_at_, now);
  for (std::size_t lane = 0; lane < doorways_.size(); ++lane) {
    doorways_.post(lane, Doorway::DropPreviousBillingKey{now});
  }
}

bool Boxes::awaits_leave(Time now) const {
  return previous_key_heard_at_ > previous_key_dropped_at_ - auth::Gate::kPeerLife &&
         now < previous_key_dropped_at_ + auth::Gate::kTimeToLeave;
}

store::Date Boxes::date(Time now) const {
  if (const std::optional<store::Date> agreed = store_.agreed_date(now)) return *agreed;
  return clock_.date(now);
}

}  // namespace kvod::access
