#pragma once

#include "service/sharing/access/pass.h"
#include "service/sharing/access/plant.h"
#include "service/sharing/access/servers.h"

namespace kvod::sharing {

// Brings the title's part of the room for a failure up to date: what its guests take of that on the
// plant, and what the servers must keep for its own viewers.
void claim_room(const Pass& pass, Plant& plant, Servers& servers);

}  // namespace kvod::sharing
