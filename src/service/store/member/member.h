#pragma once

#include <cstddef>
#include <filesystem>
#include <stop_token>

#include "service/store/store_config.h"

namespace kvod::store {

// Runs member `index` until asked to stop: `etcd`, found on PATH, as a child in this process group
// that dies with this thread. All that it keeps is under `folder`. Whatever that holds, nothing or
// an old copy included, the member neither votes nor answers until it has caught up.
void run_member(const StoreConfig& config, std::size_t index, const std::filesystem::path& folder,
                const std::stop_token& stop);

}  // namespace kvod::store
