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

// The box and its node may each be the first to hear that a programme's end has moved. If the box
// names a frame beyond the node's end, this gives its Want with that end instead.
std::optional<wire::Want> held_to_end(const wire::Want& want, const Extent& extent);

void describe_end(const Extent& extent, wire::Status& status);

}  // namespace kvod::access
