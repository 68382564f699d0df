#pragma once

#include "film/ingest/ingest.h"

namespace kvod::ingest {

// Puts a title on that many servers. More are sent viewers only once all of them have the film,
// which this waits for, telling `waiting` of those that lack it. It is safe to interrupt and
// repeat. Throws Error if there is no such title, or if somebody sets another number meanwhile.
Title set_copies(const Destination& cluster, const std::string& name, std::size_t copies,
                 const std::function<void(const std::vector<ServerId>&)>& waiting);

}  // namespace kvod::ingest
