#pragma once

#include <optional>

#include "protocol/auth/channel.h"
#include "protocol/wire/message.h"
#include "protocol/wire/session.pb.h"

namespace kvod::box {

struct Node {
  AccessId id{};
  Address address;
  Address beacon;
};

// The box's messages to and from access nodes, inside their envelope.
class Uplink {
 public:
  Uplink(const auth::Token& token, std::uint64_t seed, wire::Network& network)
      : network_(network), channel_(token, seed, network) {}

  void send(Address node, const wire::FromBox& message) {
    channel_.send(node, wire::serialize(message));
  }

  std::optional<wire::ToBox> receive(Address node, ByteView datagram) {
    const std::optional<Bytes> bytes = channel_.receive(node, datagram);
    wire::ToBox message;
    if (!bytes || !wire::parse(*bytes, message)) return std::nullopt;
    return message;
  }

  wire::Network& network() { return network_; }
  std::uint64_t rejected() const { return channel_.rejected(); }

 private:
  wire::Network& network_;
  auth::Channel channel_;
};

}  // namespace kvod::box
