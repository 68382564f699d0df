#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

namespace kvod {

// Something that the user can put right. The program prints the message and exits 1.
class Error : public std::runtime_error {
 public:
  template <typename... Args>
  explicit Error(fmt::format_string<Args...> format, Args&&... args)
      : std::runtime_error(fmt::format(format, std::forward<Args>(args)...)) {}
};

// An unknown key or impossible value in what the user wrote. The program exits 2.
class UsageError : public Error {
 public:
  using Error::Error;
};

// Throws std::logic_error on a mistake of our own. Other people's mistakes are counted instead.
inline void ensure(bool holds, const char* invariant) {
  if (!holds) [[unlikely]] {
    throw std::logic_error(invariant);
  }
}

}  // namespace kvod
