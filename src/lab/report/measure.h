#pragma once

#include "lab/history/session.h"
#include "lab/report/tally.h"

namespace kvod::lab {

// Adds what one session's viewer saw to the figures.
void measure(const history::Session& session, Tally& tally);

}  // namespace kvod::lab
