#pragma once

#include <vector>

#include "protocol/auth/envelope.h"
#include "protocol/wire/network.h"

namespace kvod::auth {

// A box's private line to any number of access nodes. It meets a node's challenge by itself, by
// sending again at once what the node turned away; other losses are the caller's to repeat.
class Channel {
 public:
  // No two channels of one token may have the same `seed`: a real box draws it at random.
  Channel(const Token& token, std::uint64_t seed, wire::Network& network);

  // At most kMaxMessageWithTerms bytes, or kMaxMessage for a token with none.
  void send(Address node, ByteView message);
  // Goes on under another token, and another id, since the claim may be the same. Each node
  // challenges it afresh.
  void renew(const Token& token);
  const Token& token() const { return token_; }

  // Empty for a challenge, and for whatever is forged, replayed or meant for another box.
  std::optional<Bytes> receive(Address node, ByteView datagram);

  std::uint64_t id() const { return id_; }
  std::uint64_t rejected() const { return rejected_; }

 private:
  struct Sent {
    std::uint64_t counter;
    Bytes message;
  };
  struct Node {
    Address address;
    Cookie cookie;
    std::uint64_t cookie_since = 0;  // the first counter sent with it
    ReplayWindow window;
    std::vector<Sent> recent;
  };

  Node* find(Address address);
  void meet_challenge(Node& node, const Envelope& challenge);

  Token token_;
  std::uint64_t id_;
  wire::Network* network_;
  std::uint64_t next_counter_ = 1;
  std::uint64_t rejected_ = 0;
  std::vector<Node> nodes_;
};

}  // namespace kvod::auth
