#pragma once

#include "client/box/box.h"
#include "protocol/auth/token.h"

namespace kvod::gateway {

// Shows that one screen was admitted to one title. A player keeps it, and so goes on with the
// same film, and as no newcomer, after its session has closed or the gateway has restarted.
struct Pass {
  TitleId title{};
  std::uint64_t serial = 0;  // names the viewing, and says when it began
  std::string proof;

  static std::uint64_t fresh_serial(auth::WallTime now);
  static Pass issue(const auth::Keys& keys, ScreenId screen, TitleId title, std::uint64_t serial);
  static std::optional<Pass> parse(std::string_view text);
  std::string to_string() const;  // hexadecimal digits and hyphens

  bool is_current(auth::WallTime now) const;  // for half a day
  // Not if it is false, another screen's, or no longer current.
  bool holds(const auth::Keys& keys, ScreenId screen, auth::WallTime now) const;
  // For one new session. Unless the pass holds, it is a newcomer's.
  box::Reopening redeem(const auth::Keys& keys, ScreenId screen, auth::WallTime now) const;
};

}  // namespace kvod::gateway
