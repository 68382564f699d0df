#pragma once

#include "client/settop/set_top.h"

namespace kvod::watch {

// The "continue watching" list, as a box gets it. Throws Error if the cluster gives none.
std::vector<box::Unfinished> list_unfinished(const cluster::Cluster& cluster,
                                             const settop::SetTop::Options& options);

}  // namespace kvod::watch
