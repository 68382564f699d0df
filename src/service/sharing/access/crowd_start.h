#pragma once

#include <optional>

#include "service/sharing/access/film.h"

// A crowd that has lost its node lacks the same few blocks. Sent to each box alone, they take a
// stream for each, and a node that has fewer serves the crowd in waves. So they go once, on a short
// stream that runs a little ahead of the pictures and behind the crowd's own.
namespace kvod::sharing {

struct CrowdStart {
  Phase stream;
  Phase picture;  // a stopped one waits for the stream
};

// Whether many already play at about the place that the viewer asks for. So the first few of a
// crowd start alone.
bool is_one_of_a_crowd(const Viewer& viewer, Time now);

// Nothing, if the picture would need its first block before its box could have joined a group.
std::optional<CrowdStart> find_crowd_start(const Viewer& viewer, Phase picture, BlockIndex first,
                                           Time now);

// Moves to that stream the blocks that the route's own streams would pass before the box hears
// them. Returns when the last of those has been sent.
Time share_backlog(const Film& film, const CrowdStart& start, Route& route, Time now);

}  // namespace kvod::sharing
