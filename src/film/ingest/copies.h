#pragma once

#include "film/ingest/ingest.h"

namespace kvod::ingest {

// Sets the least number of servers that have a title, and waits until they do, telling `waiting` of
// those that lack it. The copying goes on if it is interrupted. Throws Error if there is no such
// title, if somebody sets another number meanwhile, or if the copies cannot be made now.
Title set_copies(const Destination& cluster, const std::string& name, std::size_t copies,
                 const std::function<void(const std::vector<ServerId>&)>& waiting);

}  // namespace kvod::ingest
