#include "client/gateway/pass.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>

#include "base/os/entropy.h"
#include "protocol/auth/grant.h"
#include "protocol/auth/primitives.h"

namespace kvod::gateway {
namespace {

// An evening with its pauses. It bounds how long a retired title can still be watched.
constexpr std::chrono::hours kPassLasts{12};
constexpr int kRandomBits = 32;  // of a serial; those above are seconds since 1970

std::array<boost::endian::big_uint64_t, 4> signed_part(ScreenId screen, TitleId title,
                                                       std::uint64_t serial) {
  return {raw(screen.first), screen.second, raw(title), serial};
}

}  // namespace

std::uint64_t Pass::fresh_serial(auth::WallTime now) {
  const auto date = std::chrono::floor<std::chrono::seconds>(now).time_since_epoch().count();
  return static_cast<std::uint64_t>(date) << kRandomBits | os::fresh_seed() >> kRandomBits;
}

Pass Pass::issue(const auth::Keys& keys, ScreenId screen, TitleId title, std::uint64_t serial) {
  const auth::Macs macs =
      auth::macs_of(keys.derive("pass"), auth::layout_bytes(signed_part(screen, title, serial)));
  return {title, serial, {macs.begin(), macs.end()}};
}

std::optional<Pass> Pass::parse(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '-');
  std::uint64_t title = 0;
  std::uint64_t serial = 0;
  if (parts.size() != 3 || !absl::SimpleHexAtoi(parts[0], &title) || title == 0 ||
      !absl::SimpleHexAtoi(parts[1], &serial) ||
      !std::ranges::all_of(parts[2], absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  return Pass{TitleId{title}, serial, absl::HexStringToBytes(parts[2])};
}

std::string Pass::to_string() const {
  return fmt::format("{:x}-{:x}-{}", raw(title), serial, absl::BytesToHexString(proof));
}

bool Pass::is_current(auth::WallTime now) const {
  const std::chrono::sys_seconds began{std::chrono::seconds(serial >> kRandomBits)};
  return std::chrono::abs(now - began) < kPassLasts;
}

bool Pass::holds(const auth::Keys& keys, ScreenId screen, auth::WallTime now) const {
  return is_current(now) &&
         auth::any_mac_holds(keys.derive("pass"),
                             auth::layout_bytes(signed_part(screen, title, serial)),
                             auth::bytes_of(proof));
}

box::Reopening Pass::redeem(const auth::Keys& keys, ScreenId screen, auth::WallTime now) const {
  box::Reopening reopening{title};
  if (holds(keys, screen, now)) {
    const auth::Grant grant{title, serial, now, now + kPassLasts, 0, now + kPassLasts};
    reopening.grant = auth::GrantSigner(keys).sign(grant, screen);
  }
  return reopening;
}

}  // namespace kvod::gateway
