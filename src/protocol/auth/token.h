#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "base/core/ids.h"
#include "protocol/auth/keys.h"

namespace kvod::auth {

using WallTime = std::chrono::sys_seconds;

// For shells only: logic is handed its time.
inline WallTime wall_now() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

// What the billing system vouches for.
struct Claim {
  // Longer than any film with its pauses, and than the error of a clock in the wrong time zone.
  static constexpr std::chrono::hours kGrace{48};

  SubscriberId subscriber{};
  WallTime expires{};

  // Whether a newcomer may be admitted.
  bool admits(WallTime now) const { return now < expires; }
  // Whether a ticket, a save or a recall is honoured. A session already held needs no clock.
  bool continues(WallTime now) const { return now - kGrace < expires; }

  bool operator==(const Claim&) const = default;
};

// The signature is never sent to a node: it is the key of the envelopes, which a node works out
// from the claim. So a token that was forged or altered opens nothing.
struct Token {
  Claim claim;
  Key signature{};

  static Token issue(const Keys& keys, Claim claim) { return issue(keys.billing.current, claim); }
  static Token issue(const Key& billing, Claim claim);
  static std::optional<Token> parse(std::string_view text);
  std::string to_string() const;
  bool is_genuine(const Keys& keys) const;
};

// A ticket shows any access node that a session was admitted, if it shares a key with the issuer.
class Tickets {
 public:
  explicit Tickets(const Keys& keys) : keys_(keys.derive("ticket")) {}

  std::string issue(SubscriberId subscriber, TitleId title, std::uint64_t session) const;
  bool verify(std::string_view ticket, SubscriberId subscriber, TitleId title,
              std::uint64_t session) const;
  // While a key is being changed, a ticket must be renewed to outlast the previous one.
  bool is_due_for_renewal(std::string_view ticket, SubscriberId subscriber, TitleId title,
                          std::uint64_t session) const {
    return keys_.previous && ticket != issue(subscriber, title, session);
  }

 private:
  KeyRing keys_;
};

}  // namespace kvod::auth
