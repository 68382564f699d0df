#pragma once

#include <cstdint>

namespace kvod::lab {

enum class Role : std::uint8_t { kServer, kAccess, kStore, kBoxes };

// Who listens to the groups that a server or an access node sends to.
constexpr Role listeners_of(Role sender) {
  return sender == Role::kServer ? Role::kAccess : Role::kBoxes;
}

}  // namespace kvod::lab
