#pragma once

#include "base/core/directory.h"

namespace kvod {

// A few servers, spread over the list, keep watch on the store and on who has fallen silent. If all
// did, the work would grow with the square of their number.
inline bool is_lookout(const Directory& directory, ServerId server) {
  constexpr std::size_t kMostLookouts = 6;
  const auto listed = directory.servers.find(server);
  if (listed == directory.servers.end()) return true;
  const std::size_t apart = (directory.servers.size() + kMostLookouts - 1) / kMostLookouts;
  return std::distance(directory.servers.begin(), listed) % apart == 0;
}

}  // namespace kvod
