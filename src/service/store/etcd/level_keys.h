#pragma once

#include <string>
#include <vector>

#include "base/core/known_level.h"
#include "service/store/etcd/kv.pb.h"
#include "service/store/etcd/requests.h"

// A group has one key for each level whose data it may hold. The highest is its level. The one
// below stays until the data has been migrated. The level is in the key's name, so that one
// condition on an empty range fences a transaction, and holds for a group that has no key yet.
namespace kvod::store {

// Under the directory, so that nodes follow it and keep it in their catalog files.
inline constexpr std::string_view kLevelKeys = "directory/level/";

using LevelMarks = std::vector<LevelMark>;  // in rising order

std::string level_key(Level level);
Entry entry_of(const LevelMark& mark);
LevelMark mark_in(const Entry& entry);
LevelMarks marks_in(const std::vector<Entry>& entries);

// Has the request fail in a group with a level above `highest`, or one too old for this program.
void put_under_level(kv::Transaction& request, Level highest);

}  // namespace kvod::store
