#pragma once

#include <cstdint>
#include <optional>

#include "service/store/session_store.h"

namespace kvod::store {

// A screen's newest session in one film. While it is open, its box is no newcomer after a reboot.
struct Sitting {
  std::uint64_t session = 0;
  Date began{};
  bool closed = false;
  Date heard{};

  void note(const Save& save, Date now);
  // When the session was last heard, unless it has closed.
  std::optional<Date> left_open() const { return closed ? std::nullopt : std::optional(heard); }

  bool operator==(const Sitting&) const = default;
};

}  // namespace kvod::store
