#pragma once

#include <optional>
#include <string_view>

#include "base/core/protection.h"

namespace kvod::media::mp4 {

// DASH-IF's id for ClearKey.
inline constexpr Uuid kClearKeySystem{0xe2, 0x71, 0x9d, 0x58, 0xa9, 0x85, 0xb3, 0xc9,
                                      0x78, 0x1a, 0xb0, 0x30, 0xaf, 0x78, 0xd3, 0x0e};

std::string uuid_text(const Uuid& id);
std::optional<Uuid> parse_uuid(std::string_view text);

}  // namespace kvod::media::mp4
