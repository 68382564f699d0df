#pragma once

#include <optional>

#include "protocol/wire/session.pb.h"
#include "service/access/session.h"

// What a node holds boxes to while a programme is being recorded.
namespace kvod::access {

std::optional<Refusal> check_playable(const wire::Describe& request, const Timeline& timeline,
                                      Date date);

// A stream beyond the live edge would wait for every block, and its server would be blamed.
void hold_to_live_edge(wire::Want& want, const Timeline& timeline, Date date);

}  // namespace kvod::access
