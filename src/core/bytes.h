#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace kvod {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using Key = std::array<std::uint8_t, 32>;

}  // namespace kvod
