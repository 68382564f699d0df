#pragma once

#include "base/core/directory.h"
#include "film/media/generated.h"
#include "service/store/session_store.h"

namespace kvod::daemon {

// A viewing is created only while the store has what it belongs to. So a resume during a restore
// waits for its place, rather than start afresh over it, and a crowd's last saves leave nothing.
std::string anchor_of(store::Viewing viewing, const Directory& whole, const Directory& stored,
                      const media::GeneratedCatalog& generated);

}  // namespace kvod::daemon
