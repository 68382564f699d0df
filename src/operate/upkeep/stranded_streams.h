#pragma once

#include <map>

#include "base/core/directory.h"

namespace kvod::upkeep {

// Of the streams that some `lost` servers carry, those for which no other holder of their film has
// room, however they are dealt. Both maps are in streams.
double stranded_streams(const Directory& directory, const std::map<ServerId, double>& lost,
                        const std::map<ServerId, double>& rooms);

}  // namespace kvod::upkeep
