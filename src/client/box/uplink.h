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
    proven_token_.reset();
    return message;
  }

  const auth::Claim& claim() const { return channel_.token().claim; }
  std::size_t room() const {
    return claim().terms ? auth::kMaxMessageWithTerms : auth::kMaxMessage;
  }
  // The present token is kept until a node has answered to the new one.
  void renew(const auth::Token& token) {
    if (!proven_token_) proven_token_ = channel_.token();
    channel_.renew(token);
  }
  // Goes back to that token. False if there is none.
  bool undo_renewal() {
    if (proven_token_) channel_.renew(*proven_token_);
    return std::exchange(proven_token_, std::nullopt).has_value();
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
  std::optional<auth::Token> proven_token_;
};

}  // namespace kvod::box
