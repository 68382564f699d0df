#pragma once

#include "protocol/transport/line_capacity.h"
#include "service/access/session.h"

// What a node makes of a box's word on its own line.
namespace kvod::access {

// The line that the node paces the box to, while it plays a title of that rate.
transport::LineCapacity line_of(const wire::Want& want, Rate title, double bitrate_kbps);

// The least that a line must carry for a title of that rate.
double least_line_kbps(Rate title, double bitrate_kbps);

// Why the title cannot be opened on that line, if it cannot.
std::optional<Refusal> check_line(const wire::Want& want, Rate title, double bitrate_kbps);

}  // namespace kvod::access
