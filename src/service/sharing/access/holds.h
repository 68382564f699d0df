#pragma once

#include "service/sharing/access/keeper.h"
#include "service/sharing/access/pass.h"

namespace kvod::sharing {

// Replaces the title's holds on the synch buffer. A block stays from when its source brings it
// until the last ride that reads it from there.
void choose_holds(Pass& pass, const Keeper& keeper);

}  // namespace kvod::sharing
