#pragma once

#include <stop_token>
#include <vector>

#include "service/store/etcd/level_keys.h"
#include "service/store/store_config.h"

// The level of the store as a whole. Each step may be repeated after a crash at any point.
namespace kvod::store {

struct StoreLevels {
  std::vector<LevelMarks> groups;

  // Of any group. A store with no key yet is at the program's oldest level.
  LevelMark highest() const;
  bool is_raised() const;    // every group has the highest
  bool is_migrated() const;  // and none has another
};

// These ask every group, also those that the cluster file lacks.
StoreLevels read_store_levels(const StoreConfig& config);
// Notes that the store may hold data of this level. One above its own is the raise.
void admit_level(const StoreConfig& config, const LevelMark& mark);
// Once every group has the level and every writer knows it: converts the data, and marks that.
void migrate_store(const StoreConfig& config, Level to);

// A guard runs this until `stop`. It gives a group with no key its first, and so brings a group
// that is new or was lost to the level of group 0. Its questions also fence the guard's own
// program.
void keep_level(const StoreConfig& config, const std::stop_token& stop);

}  // namespace kvod::store
