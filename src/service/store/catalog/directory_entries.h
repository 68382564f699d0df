#pragma once

#include "base/core/directory.h"
#include "service/store/etcd/requests.h"

namespace kvod::store {

// Carries one key under keys::kDirectory into `directory`; with no value, erases what it stands
// for. A value that cannot be read is logged and left out. Returns the titles that it has put
// or purged.
std::vector<TitleId> apply(const Entry& entry, Directory& directory);

}  // namespace kvod::store
