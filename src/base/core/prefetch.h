#pragma once

#include <cstddef>
#include <cstdint>

namespace kvod {

// Asks for these bytes to be brought into the cache. It reads nothing, so they need not exist.
inline void prefetch(const void* start, std::size_t bytes) {
  constexpr std::uintptr_t kLine = 64;
  const auto first = reinterpret_cast<std::uintptr_t>(start);
  for (std::uintptr_t line = first - first % kLine; line < first + bytes; line += kLine) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
    asm volatile("");  // GCC deletes a loop that only prefetches
  }
}

}  // namespace kvod
