#pragma once

#include <boost/endian/conversion.hpp>
#include <optional>

#include "client/box/hub.h"
#include "protocol/auth/channel.h"
#include "protocol/wire/message.h"
#include "protocol/wire/rejection.h"
#include "protocol/wire/session.pb.h"

namespace kvod::box {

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

  // Whether it answers a message that this box has sent.
  bool is_ours(const wire::Rejection& rejection) const {
    return boost::endian::load_big_u64(rejection.echo.data()) == channel_.id();
  }

  wire::Network& network() { return network_; }
  std::uint64_t rejected() const { return channel_.rejected(); }

 private:
  wire::Network& network_;
  auth::Channel channel_;
};

}  // namespace kvod::box
