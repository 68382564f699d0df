#pragma once

#include <span>

#include "base/core/directory.h"

namespace kvod::replication {

// Finds the titles whose copies or keepers a change to the directory can have altered, so that
// nobody need walk the catalog at each change.
class PlacementWatch {
 public:
  // `changed` names the titles that were put or erased since the last call. The result has each
  // title once, and has every title only if the level has risen, or a server has come, gone, moved
  // or changed its standing.
  std::vector<TitleId> affected(const Directory& directory, std::span<const TitleId> changed);

 private:
  Level level_ = Level::kFirst;
  std::map<ServerId, Address> servers_;
  std::map<ServerId, std::string> sites_;
  std::map<ServerId, std::shared_ptr<const Inventory>> inventories_;
};

}  // namespace kvod::replication
