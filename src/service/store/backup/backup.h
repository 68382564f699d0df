#pragma once

#include <cstdint>
#include <filesystem>

#include "service/store/store_config.h"

namespace kvod::store {

struct BackupContents {
  std::uint64_t titles = 0;
  std::uint64_t positions = 0;
  std::uint64_t bookmarks = 0;

  bool operator==(const BackupContents&) const = default;
};

// Writes the catalog, positions and bookmarks while the service runs: as of one instant, unless
// that takes minutes, and never as of before the call. Nodes are left out, since they enrol
// themselves.
BackupContents back_up(const StoreConfig& config, const std::filesystem::path& file);

// Reads the whole file, and throws Error unless every byte and value is sound.
BackupContents verify_backup(const std::filesystem::path& file);

// Writes nothing unless the file is sound and the store has no titles or viewings. A restore that
// was interrupted may be run again, with the same file.
BackupContents restore(const StoreConfig& config, const std::filesystem::path& file);

}  // namespace kvod::store
