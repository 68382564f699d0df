#pragma once

#include <boost/endian/conversion.hpp>
#include <optional>
#include <set>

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
    earlier_tokens_.clear();
    rejecting_.clear();
    return message;
  }

  const auth::Token& token() const { return channel_.token(); }
  const auth::Claim& claim() const { return channel_.token().claim; }
  std::size_t room() const {
    return claim().terms ? auth::kMaxMessageWithTerms : auth::kMaxMessage;
  }
  // The earlier tokens are kept until a node has answered to a new one.
  void renew(const auth::Token& token) {
    if (earlier_tokens_.size() == kMostEarlierTokens) {
      earlier_tokens_.erase(earlier_tokens_.begin() + 1);
    }
    earlier_tokens_.push_back(channel_.token());
    channel_.renew(token);
  }
  // Goes back to the last of them. False if there is none.
  bool undo_renewal() {
    if (earlier_tokens_.empty()) return false;
    channel_.renew(earlier_tokens_.back());
    earlier_tokens_.pop_back();
    return true;
  }

  // Whether it answers a message that this box has sent.
  bool is_ours(const wire::Rejection& rejection) const {
    return boost::endian::load_big_u64(rejection.echo.data()) == channel_.id();
  }

  // A rejection is not signed, so it counts only once no node has said anything else for a while.
  // That is far longer if some have said nothing, since one of those may know the key.
  bool is_rejected_for_good(Time now, Address from, const Hub& hub) {
    if (hub.find(from) == nullptr) return false;
    if (rejecting_.empty()) rejected_since_ = now;
    rejecting_.insert(from);
    const bool by_all = std::ranges::all_of(
        hub.nodes(), [&](const Node& node) { return rejecting_.contains(node.address); });
    return now >= rejected_since_ + std::chrono::seconds(by_all ? 3 : 30);
  }

  wire::Network& network() { return network_; }
  std::uint64_t rejected() const { return channel_.rejected(); }

 private:
  static constexpr std::size_t kMostEarlierTokens = 8;

  wire::Network& network_;
  auth::Channel channel_;
  std::vector<auth::Token> earlier_tokens_;  // the first is the one that was last answered
  std::set<Address> rejecting_;              // since the last message
  Time rejected_since_;
};

}  // namespace kvod::box
