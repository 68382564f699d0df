#pragma once

#include <cerrno>
#include <string_view>
#include <system_error>

#include "base/core/error.h"

namespace kvod::os {

// For a stream that has just failed: it keeps no reason itself, but errno still holds one.
[[noreturn]] inline void cannot_write(std::string_view what) {
  throw Error("cannot write {}: {}", what, std::system_category().message(errno));
}

}  // namespace kvod::os
