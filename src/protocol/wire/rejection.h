#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "protocol/wire/packet.h"

namespace kvod::wire {

// A node's answer to a session datagram that it cannot open. It belongs to no version of the wire:
// its layout is fixed for good, so that any box can read any node's.
struct Rejection {
  enum class Cause : std::uint8_t { kVersion = 1, kKey = 2 };
  // The rejected datagram's bytes 10 to 17, which every version keeps for a number that the box has
  // drawn. Nobody who has not seen that datagram can make up its rejection.
  using Echo = std::array<std::uint8_t, 8>;

  static constexpr std::size_t kBytes = 12;
  static constexpr std::size_t kEchoedFrom = 10;

  Cause cause{};
  std::uint8_t version = kVersion;  // that the node speaks
  Echo echo{};

  // Whether it is a session datagram of any version, and so longer than its rejection.
  static bool may_answer(ByteView datagram) {
    return datagram.size() >= kEchoedFrom + sizeof(Echo) && datagram[0] != 0 &&
           datagram[1] == raw(Kind::kSession);
  }

  static Rejection of(ByteView datagram, Cause cause) {
    Rejection rejection{cause};
    std::ranges::copy(datagram.subspan(kEchoedFrom, sizeof(Echo)), rejection.echo.begin());
    return rejection;
  }

  // Later versions may add causes, and bytes at the end.
  static std::optional<Rejection> read(ByteView datagram) {
    if (datagram.size() < kBytes || datagram[0] != 0 || datagram[1] != raw(Kind::kSession)) {
      return std::nullopt;
    }
    Rejection rejection{Cause{datagram[2]}, datagram[3]};
    std::ranges::copy(datagram.subspan(4, sizeof(Echo)), rejection.echo.begin());
    return rejection;
  }

  std::array<std::uint8_t, kBytes> bytes() const {
    std::array<std::uint8_t, kBytes> bytes{0, raw(Kind::kSession), raw(cause), version};
    std::ranges::copy(echo, bytes.begin() + 4);
    return bytes;
  }
};

}  // namespace kvod::wire
