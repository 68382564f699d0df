#pragma once

#include "film/replication/peer.h"
#include "film/replication/throttle.h"

namespace kvod::replication {

// Makes `path` a whole copy of a film. Blocks that are already good there stay, and each of the
// others comes from the first source that has it good. So an interrupted copy resumes, and copies
// that are all damaged, in different blocks, mend one another.
// Throws Error if some block is nowhere to be had, after fetching those that are.
void refill(TitleId title, const std::filesystem::path& path, std::vector<Peer*> sources,
            Throttle& throttle);

}  // namespace kvod::replication
