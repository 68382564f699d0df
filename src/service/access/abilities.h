#pragma once

#include <optional>

#include "protocol/wire/session.pb.h"
#include "service/access/session.h"

namespace kvod::access {

// Why the box that asks could not decode the title, or not hold enough of it.
std::optional<Refusal> check_abilities(const wire::Describe& request, const Title& title);

}  // namespace kvod::access
