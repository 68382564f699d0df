#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace kvod {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using Key = std::array<std::uint8_t, 32>;

constexpr double bytes_per_s(double kbps) { return kbps * 1000 / 8; }

}  // namespace kvod
