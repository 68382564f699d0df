#include "client/gateway/pass.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/os/entropy.h"

namespace kvod::gateway {
namespace {

// An evening with its pauses. It bounds how long a retired title can still be watched.
constexpr std::chrono::hours kPassLasts{12};
constexpr int kRandomBits = 32;  // of a serial; those above are seconds since 1970

}  // namespace

std::uint64_t Pass::fresh_serial(auth::WallTime now) {
  const auto date = std::chrono::floor<std::chrono::seconds>(now).time_since_epoch().count();
  return static_cast<std::uint64_t>(date) << kRandomBits | os::fresh_seed() >> kRandomBits;
}

Pass Pass::issue(const auth::Keys& keys, SubscriberId subscriber, TitleId title,
                 std::uint64_t serial) {
  return {title, serial, auth::Tickets(keys).issue(subscriber, title, serial)};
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

box::Reopening Pass::redeem(const auth::Keys& keys, SubscriberId subscriber,
                            auth::WallTime now) const {
  const auth::Tickets tickets(keys);
  const std::chrono::sys_seconds began{std::chrono::seconds(serial >> kRandomBits)};
  box::Reopening reopening{title, os::fresh_seed() | 1};
  if (std::chrono::abs(now - began) < kPassLasts &&
      tickets.verify(proof, subscriber, title, serial)) {
    reopening.ticket = tickets.issue(subscriber, title, reopening.session);
  }
  return reopening;
}

}  // namespace kvod::gateway
