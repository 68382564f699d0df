#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

#include "service/store/backup/catalog_merge.h"
#include "service/store/store_config.h"

namespace kvod::store {

struct BackupContents {
  std::uint64_t titles = 0;
  std::uint64_t positions = 0;
  std::uint64_t bookmarks = 0;

  bool operator==(const BackupContents&) const = default;
};

// Writes the catalog, positions and bookmarks while the service runs: each group's as of one
// instant, unless that takes minutes or subscribers move, and never as of before the call. Nodes
// are left out, since they enrol themselves. It refuses a store that has lost its catalog, and to
// replace a file that knows more.
BackupContents back_up(const StoreConfig& config, const std::filesystem::path& file);

// Reads the whole file, and throws Error unless every byte and value is sound.
BackupContents verify_backup(const std::filesystem::path& file);

struct Restored {
  BackupContents contents;
  CatalogChanges changes;
  std::vector<std::string> unheard;  // nodes that may remember more
  std::vector<std::string> kept;     // groups that had lost nothing, and were left as they were
};

// Writes nothing unless the file is sound and some group has no titles or viewings. It fills those
// groups, and leaves any that has lost nothing as it is. The catalog is
// the file's, brought up to date with what `nodes` remember. A restore that was interrupted may be
// run again, with the same file; that includes its `last_step`, which comes once the titles are
// back. Each order to record is stored as `amend_order` returns it, once the catalog is whole.
Restored restore(
    const StoreConfig& config, const std::filesystem::path& file,
    const std::vector<std::string>& nodes = {},
    const std::function<void(const CatalogChanges&)>& last_step = {},
    const std::function<std::string(const std::string&)>& amend_order = std::identity());

// Adds to any store the titles, changes and purges that nodes remember and it lacks. A group that
// has lost its places goes on without them.
Restored restore_from_nodes(const StoreConfig& config, const std::vector<std::string>& nodes);

}  // namespace kvod::store
