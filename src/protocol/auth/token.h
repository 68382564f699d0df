#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/ids.h"
#include "protocol/auth/keys.h"

namespace kvod::auth {

using WallTime = std::chrono::sys_seconds;

// For shells only: logic is handed its time.
inline WallTime wall_now() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

// What a token of format 2 adds: which screen it is for, and what it opens.
struct Terms {
  using Right = std::array<std::uint8_t, 8>;
  static constexpr std::size_t kMostRights = 32;  // they travel in each of a box's datagrams
  static constexpr int kMostScreens = 32;
  static constexpr std::string_view kFilm = "film:";  // no label may begin with this
  static constexpr std::size_t kMostBytes = 2 + kMostRights * sizeof(Right);
  // Among the rights, this says that the token is in a set-top box. It stands there because boxes
  // of every release carry a right that they do not know.
  static constexpr Right kBoxMark{'k', 'v', 'o', 'd', ':', 'b', 'o', 'x'};

  std::uint8_t screen = 0;
  std::uint8_t screens = 1;   // of the household, that may play at once
  std::vector<Right> rights;  // with none but the mark, it opens every title
  bool is_gateways = false;   // a gateway's copy of a token, which never leaves that gateway

  // To a label, or to `film:ID`. Labels and ids are in their canonical form.
  static Right right_to(std::string_view name);
  static Right right_to_film(std::string_view id) {
    return right_to(std::string(kFilm).append(id));
  }

  static std::optional<Terms> parse(ByteView bytes);
  Bytes to_bytes() const;

  bool operator==(const Terms&) const = default;
};

// What the billing system vouches for.
struct Claim {
  // Longer than any grant outlasts its token, so that a session that has ended can still save.
  static constexpr std::chrono::hours kGrace{48};

  SubscriberId subscriber{};
  WallTime expires{};
  std::optional<Terms> terms;  // a token of format 1 has none

  std::uint8_t screen() const { return terms ? terms->screen : 0; }
  std::uint8_t screens() const { return terms ? terms->screens : 1; }
  ScreenId screen_id() const { return {subscriber, screen()}; }
  bool opens_all() const;
  bool is_a_boxs() const;
  // Whether its holder is trusted with the key of a protected film: a set-top box or a gateway.
  bool guards_film() const;

  // Whether a newcomer may be admitted.
  bool admits(WallTime now) const { return now < expires; }
  // Whether a save or a recall is honoured.
  bool continues(WallTime now) const { return now - kGrace < expires; }

  bool operator==(const Claim&) const = default;
};

// The signature is never sent to a node: it is the key of the envelopes, which a node works out
// from the claim. So a token that was forged or altered opens nothing.
struct Token {
  Claim claim;
  Key signature{};

  static Token issue(const Keys& keys, const Claim& claim) {
    return issue(keys.billing.current, claim);
  }
  static Token issue(const Key& billing, const Claim& claim);
  static std::optional<Token> parse(std::string_view text);
  std::string to_string() const;
  bool is_genuine(const Keys& keys) const;
};

}  // namespace kvod::auth
