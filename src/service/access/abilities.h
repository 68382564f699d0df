#pragma once

#include <optional>

#include "base/core/directory.h"
#include "protocol/wire/session.pb.h"
#include "service/access/session.h"

namespace kvod::access {

// Why the box that asks could not decode the title, or not hold enough of it.
std::optional<Refusal> check_abilities(const wire::Describe& request, const Title& title);

// That title, or else the best of its edition's lesser assets that the box can play. If there is
// none, the least.
const Title& best_for(const wire::Describe& request, const Title& title,
                      const Directory& directory);

}  // namespace kvod::access
