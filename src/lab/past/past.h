#pragma once

#include "lab/audience/script.h"
#include "service/flash/popularity.h"

namespace kvod::lab {

// What the cluster has learned from the scenario's [history], when the run begins at `today`.
flash::Popularity learn_the_past(const Audience& audience, Seconds today = 0);

}  // namespace kvod::lab
