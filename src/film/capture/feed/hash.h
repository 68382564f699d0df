#pragma once

#include <string_view>

#include "base/core/bytes.h"

namespace kvod::capture {

// To know again what a network has delivered twice.
inline std::size_t hash_of(ByteView bytes) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

}  // namespace kvod::capture
