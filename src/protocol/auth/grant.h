#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/core/ids.h"
#include "protocol/auth/keys.h"

namespace kvod::auth {

// One screen's leave to finish one viewing of a title. A viewing spans sessions: a gateway's player
// that connects again shows the same grant. Every date is by the store's clock.
struct Grant {
  using Date = std::chrono::sys_time<std::chrono::milliseconds>;

  // An evening with its pauses. This bounds how long a title that is off view can still be watched.
  static constexpr std::chrono::hours kLasts{12};

  TitleId title{};
  std::uint64_t viewing = 0;  // the number of the session that the viewer opened it with
  Date opened{};              // of two screens, the one that was opened earlier gives way
  Date ends{};
  // The session that this copy was given to, which names the only record that its holder can write.
  // `began` is 1970 in the copy that a resume gets ahead of its admission.
  std::uint64_t session = 0;
  Date began{};

  bool was_given_to(std::uint64_t admitted) const { return session == admitted && began != Date{}; }

  // What the bytes say, which anybody could have written.
  static std::optional<Grant> read(std::string_view bytes);

  bool operator==(const Grant&) const = default;
};

// Lets any access node believe a grant without asking, if it shares a cluster key with the signer.
class GrantSigner {
 public:
  explicit GrantSigner(const Keys& keys) : keys_(keys.derive("grant")) {}

  std::string sign(const Grant& grant, ScreenId screen) const;
  // Empty unless the bytes were signed for this screen and title.
  std::optional<Grant> verify(std::string_view bytes, ScreenId screen, TitleId title) const;

 private:
  KeyRing keys_;
};

}  // namespace kvod::auth
