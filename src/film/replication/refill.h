#pragma once

#include "film/media/asset.h"
#include "film/replication/peer.h"
#include "film/replication/throttle.h"

namespace kvod::replication {

// From the sources, or else from `path`. Throws Error unless its header is sound in one of them,
// and its rows in one.
media::AssetIndex find_index(TitleId title, const std::filesystem::path& path,
                             const std::vector<Peer*>& sources);

// Makes `path` a whole copy of a film. Blocks that are already good there stay, and each of the
// others comes from the first source that has it good. So an interrupted copy resumes, and copies
// that are all damaged, in different blocks, mend one another.
// Throws Error if some block is nowhere to be had, after fetching those that are.
void refill(const media::AssetIndex& index, const std::filesystem::path& path,
            std::vector<Peer*> sources, Throttle& throttle);

}  // namespace kvod::replication
