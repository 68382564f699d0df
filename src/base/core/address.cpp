#include "base/core/address.h"

#include <fmt/core.h>

namespace kvod {

std::string Address::host() const {
  return fmt::format("{}.{}.{}.{}", ip >> 24, ip >> 16 & 0xFF, ip >> 8 & 0xFF, ip & 0xFF);
}

std::string Address::to_string() const { return fmt::format("{}:{}", host(), port); }

}  // namespace kvod
