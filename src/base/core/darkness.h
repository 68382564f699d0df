#pragma once

#include <fmt/core.h>

#include "base/core/trouble.h"

namespace kvod {

// A few viewers may only have bad lines, which are no fault of the cluster's.
inline Troubles darkness_of(std::size_t dark, std::size_t viewers, std::string_view to_check) {
  constexpr std::size_t kViewersForEachBadLine = 20;
  if (dark == 0) return {};
  const bool many = dark > 1 + viewers / kViewersForEachBadLine;
  return {{"no_picture",
           fmt::format("{} of its {} viewers have no picture: if nothing else is wrong, check {}",
                       dark, viewers, to_check),
           many ? Trouble::Grade::kFault : Trouble::Grade::kNotice}};
}

}  // namespace kvod
