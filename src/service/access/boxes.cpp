#include "service/access/boxes.h"

#include "base/core/random.h"
#include "protocol/wire/message.h"

namespace kvod::access {
namespace {

auth::Keys keys_of(const Config& config) {
  return {.billing = config.token_key, .cluster = config.cluster_key};
}

}  // namespace

Boxes::Boxes(const Config& config, wire::Network& network, transport::Counters& counters)
    : gate_(keys_of(config), Random(config.seed, raw(config.id)).next(), network),
      tickets_(keys_of(config)),
      unix_at_zero_(config.unix_at_zero),
      counters_(counters) {}

std::optional<Boxes::Received> Boxes::receive(Time now, Address from, ByteView datagram) {
  const auto opened = gate_.receive(now, from, datagram);
  if (!opened) return std::nullopt;
  Received received{opened->caller, {}};
  if (!wire::parse(opened->message, received.message)) {
    ++counters_["box_message_malformed"];
    return std::nullopt;
  }
  return received;
}

void Boxes::send(const auth::Caller& caller, const wire::ToBox& message) {
  const Bytes bytes = wire::serialize(message);
  if (bytes.size() > auth::kMaxMessage) {
    ++counters_["box_answer_too_long"];
    return;
  }
  gate_.send(caller, bytes);
}

auth::WallTime Boxes::wall_time(Time now) const {
  return auth::WallTime(
      std::chrono::seconds(static_cast<std::int64_t>(unix_at_zero_ + to_seconds(now))));
}

}  // namespace kvod::access
