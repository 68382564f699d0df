#include "service/store/etcd/level_keys.h"

#include "base/core/program.h"
#include "service/store/etcd/operations.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {

std::string level_key(Level level) { return fmt::format("{}{:08x}", kLevelKeys, raw(level)); }

Entry entry_of(const LevelMark& mark) {
  return {level_key(mark.level), encode_attachment(mark.release)};
}

// The release only adorns an error, so the level counts without it.
LevelMark mark_in(const Entry& entry) {
  const auto level = static_cast<Level>(keys::id_in(entry.key));
  try {
    return {level, decode_attachment(entry.value)};
  } catch (const Error&) {
    return {level, fmt::format("of level {}", raw(level))};
  }
}

LevelMarks marks_in(const std::vector<Entry>& entries) {
  LevelMarks marks;
  for (const Entry& entry : entries) marks.push_back(mark_in(entry));
  return marks;
}

void put_under_level(kv::Transaction& request, Level highest) {
  const auto require_none = [&](const std::string& from, const std::string& until) {
    kv::require_last_changed(request, from, 0).set_range_end(until);
  };
  const std::string folder(kLevelKeys);
  require_none(level_key(highest) + '\0', folder + '~');
  const Level oldest = supported_levels().oldest;
  if (oldest > Level::kFirst) require_none(folder, level_key(oldest));
}

}  // namespace kvod::store
