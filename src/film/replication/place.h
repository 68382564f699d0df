#pragma once

#include "film/replication/peer.h"

namespace kvod::replication {

// Uploads a new film to its three keepers (to all the servers, if there are fewer). The next in
// rank stand in for any that fail, and the keepers move those copies later.
// Throws Error unless that many copies are on disk for good.
void place(TitleId title, const std::filesystem::path& asset, const Directory& directory,
           const auth::Keys& keys);

}  // namespace kvod::replication
