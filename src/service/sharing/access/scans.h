#pragma once

#include "service/sharing/access/film.h"

namespace kvod::sharing {

// How many leases on the servers a title's scans need, counting one more that begins at `joining`.
// Scans that begin at about one point, as in a storm of rewinds, want the same pictures, which the
// node fetches once. So a few leases do for them all.
std::size_t scan_leases_needed(const Film& film, const Viewer* joining = nullptr);

}  // namespace kvod::sharing
