#pragma once

#include <optional>

#include "operate/cluster/cluster.h"
#include "service/store/backup/backup.h"

namespace kvod::upkeep {

struct Restoration {
  store::Restored restored;
  std::vector<std::string> without_attachments;  // titles whose poster or subtitles nobody has
  std::vector<std::string> orders_called_off;    // since the backup
  std::vector<std::string> orders_waiting;
  // These are known only if every server of the cluster file has said what it holds.
  std::vector<std::string> without_copies;  // the names of titles on view that no server has
  std::vector<std::string> without_keys;    // the ids of films on disk that nobody remembers
};

// Restores a backup, or with none only what the nodes remember, and holds the result against the
// servers' disks.
Restoration restore(const cluster::Cluster& cluster,
                    const std::optional<std::filesystem::path>& file);

}  // namespace kvod::upkeep
