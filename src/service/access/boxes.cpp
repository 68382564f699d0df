#include "service/access/boxes.h"

#include "base/core/random.h"
#include "protocol/wire/message.h"

namespace kvod::access {
namespace {

constexpr std::size_t kMostRejectedCounted = 10'000;  // more than a node has boxes

auth::Keys keys_of(const Config& config) {
  return {.billing = config.token_key, .cluster = config.cluster_key};
}

}  // namespace

Boxes::Boxes(const Config& config, const store::SessionStore& store, wire::Network& network,
             transport::Counters& counters)
    : store_(store),
      network_(network),
      gate_(keys_of(config), Random(config.seed, raw(config.id)).next(), network),
      signer_(keys_of(config)),
      date_(config.date),
      counters_(counters) {}

std::optional<Boxes::Received> Boxes::receive(Time now, Address from, ByteView datagram) {
  if (now >= next_minute_) {
    next_minute_ = now + std::chrono::minutes(1);
    rejected_[1] = std::exchange(rejected_[0], {});
  }
  if (datagram[0] != wire::kVersion) {
    if (rejected_[0].size() < kMostRejectedCounted) rejected_[0][from] = datagram[0];
    reject(from, datagram, wire::Rejection::Cause::kVersion);
    return std::nullopt;
  }
  const std::uint64_t forged = gate_.counters().forged;
  const auto opened = gate_.receive(now, from, datagram);
  if (gate_.counters().forged > forged) reject(from, datagram, wire::Rejection::Cause::kKey);
  if (!opened) return std::nullopt;
  Received received{opened->caller, {}};
  if (!wire::parse(opened->message, received.message)) {
    ++counters_["box_message_malformed"];
    return std::nullopt;
  }
  return received;
}

void Boxes::reject(Address from, ByteView datagram, wire::Rejection::Cause cause) {
  ++counters_[cause == wire::Rejection::Cause::kVersion ? "rejected_version" : "rejected_key"];
  network_.send(from, wire::Rejection::of(datagram, cause).bytes());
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
  const Bytes bytes = wire::serialize(message);
  if (bytes.size() > auth::kMaxMessage) {
    ++counters_["box_answer_too_long"];
    return;
  }
  bytes_sent_ += bytes.size() + auth::kEnvelopeBytes;
  gate_.send(caller, bytes);
}

store::Date Boxes::date(Time now) const {
  if (const std::optional<store::Date> agreed = store_.agreed_date(now)) return *agreed;
  return store::Date(std::chrono::milliseconds(static_cast<std::int64_t>(1000 * date_(now))));
}

}  // namespace kvod::access
