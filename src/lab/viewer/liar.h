#pragma once

#include "base/core/random.h"
#include "base/core/title.h"
#include "lab/scenario/scenario.h"
#include "protocol/auth/envelope.h"
#include "protocol/wire/network.h"
#include "protocol/wire/session.pb.h"

namespace kvod::lab {

// Rewrites what an honest box says to its node, under that box's own token.
class Liar {
 public:
  Liar(Misconduct::Kind kind, const Key& token_signature, const Timeline& film, Random random)
      : kind_(kind), key_(token_signature), film_(&film), random_(random) {}

  // Sends something in place of the box's datagram.
  void send(wire::Network& network, Address node, ByteView datagram);
  // A keep-alive is too rare to do much harm, so it lies again between them.
  void pester(wire::Network& network);

 private:
  void say(wire::Network& network, const wire::FromBox& message);
  void falsify(wire::Want& want);
  wire::FromBox greedy_fetch(const wire::Want& want) const;

  Misconduct::Kind kind_;
  Key key_;
  const Timeline* film_;
  Random random_;
  Address node_;  // that the box last spoke to
  auth::Envelope envelope_;
  wire::FromBox keep_alive_;
  std::uint64_t counter_ = 0;  // runs ahead of the box's own, as it sends more
  std::optional<std::uint32_t> groups_seen_;
};

}  // namespace kvod::lab
