#pragma once

#include "service/sharing/access/model.h"

// Scans that begin at about one point, as in a storm of rewinds, want the same pictures, which the
// node fetches once. So a few server reservations do for them all.
namespace kvod::sharing {

// One of the scanners near `position`, if they have reservations enough for `viewer` too.
const Viewer* scan_lender(const Viewer& viewer, Seconds position);

// A scanner that would be short of a reservation if `viewer` gave up its own; or null.
Viewer* scan_heir(const Viewer& viewer);

}  // namespace kvod::sharing
