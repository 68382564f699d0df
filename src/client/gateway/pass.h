#pragma once

#include "base/core/protection.h"
#include "protocol/auth/token.h"

namespace kvod::gateway {

// The billing key that a token was made with. Empty if the token is false, or that key withdrawn.
std::optional<Key> billing_key_of(const auth::Token& token, const auth::Keys& keys);
// The same token for a box in the gateway, to which a node gives a protected film's key. A token
// that is not genuine comes back as it was.
auth::Token gateways_copy(const auth::Token& token, const auth::Keys& keys);

// A viewing's grant in the form that a player keeps, with which any gateway can take the viewing up
// again. The text holds the token's claim but not its signature, so it opens nothing else. It is
// sealed with that signature, and so depends on the billing key and not on the cluster key.
struct Pass {
  auth::Token token;
  std::string grant;
  // Which protection the viewing began under, so that it goes on under that. May be empty.
  std::string begun_under;

  // The same for every copy of one viewing's pass.
  using Name = std::pair<ScreenId, std::string>;
  Name name() const { return {token.claim.screen_id(), grant}; }

  // For `begun_under`. A viewer cannot make one, or they could pass for older than a protection.
  std::string mark_of(const std::optional<Protection>& protection, const auth::Keys& keys) const;

  static std::optional<Pass> parse(std::string_view text, const auth::Keys& keys);  // if genuine
  std::string to_string() const;  // fit for the path of a URL
};

}  // namespace kvod::gateway
