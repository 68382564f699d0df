#include "base/core/address.h"

#include <fmt/core.h>

#include <algorithm>

namespace kvod {

std::string Address::host() const {
  return fmt::format("{}.{}.{}.{}", ip >> 24, ip >> 16 & 0xFF, ip >> 8 & 0xFF, ip & 0xFF);
}

std::string Address::to_string() const { return fmt::format("{}:{}", host(), port); }

// Only the low 23 bits of a group reach its Ethernet address, so the flooded groups are the first
// 256 of every 2^23 (RFC 1112, 6.4; RFC 4541, 2.1.2).
Address GroupRange::operator[](std::uint32_t index) const {
  constexpr std::uint32_t kPeriod = 1U << 23;
  constexpr std::uint32_t kFlooded = 256;
  const std::uint32_t offset = std::max(first.ip % kPeriod, kFlooded) + index;
  const std::uint32_t periods_passed = (offset - kFlooded) / (kPeriod - kFlooded);
  return {first.ip / kPeriod * kPeriod + offset + periods_passed * kFlooded, first.port};
}

}  // namespace kvod
