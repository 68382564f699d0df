#pragma once

#include "service/access/session.h"

namespace kvod::access {

// A grant takes the feed from the command before it, and the picture then lives on what the box
// holds. A large title starts slowly, so a viewer who taps skip would starve each start with the
// next. So a command that closely follows a grant waits until the picture has film to last through
// its start. The node keeps this rule, since it chooses the line that it reckons with, and since
// released boxes do not. See journal/bug-tapping-skip-stalled-large-titles.md.
//
// Returns when policy may hear of the Want's next command, unless a later Want shows more film.
Time changeover_at(const Session& session, const Timeline& timeline, Rate line,
                   const wire::Want& want);

}  // namespace kvod::access
