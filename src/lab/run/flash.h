#pragma once

#include "lab/audience/script.h"
#include "operate/cluster/cluster.h"

namespace kvod::lab {

// Gives a running cluster on this machine the viewing counts of the scenario's [history], and each
// access node's flash the files that it would have written for them.
void preload_flash(const Audience& audience, const cluster::Cluster& cluster);

// The node finds a file where its drive was. Once that is replaced, it finds an empty folder.
void break_drive(const cluster::Node& node);
void replace_drive(const cluster::Node& node);

}  // namespace kvod::lab
