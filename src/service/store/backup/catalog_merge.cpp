#include "service/store/backup/catalog_merge.h"

#include <algorithm>

#include "base/core/error.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {

void CatalogState::add(const std::string& key, const std::string& value) {
  if (key.starts_with(keys::kPurged)) {
    purged.insert(decode_name(value));
    return;
  }
  const Title title = decode_title(value);
  if (key != keys::of(title.id)) throw Error("a title lies under another's key");
  titles.try_emplace(title.id, title).first->second.retired |= title.retired;
}

CatalogChanges merge(CatalogState& older, const CatalogState& newer) {
  const std::map<TitleId, Title> before = older.titles;
  older.purged.insert(newer.purged.begin(), newer.purged.end());
  for (auto [id, title] : newer.titles) {
    title.retired |= before.contains(id) && before.at(id).retired;
    older.titles[id] = std::move(title);
  }
  for (const TitleId id : older.purged) older.titles.erase(id);

  std::set<std::string> names;
  for (const bool of_the_newer : {true, false}) {
    for (auto& [id, title] : older.titles) {
      if (title.retired || newer.titles.contains(id) != of_the_newer) continue;
      title.retired = !names.insert(title.name).second;
    }
  }

  CatalogChanges changes;
  for (const auto& [id, title] : older.titles) {
    const auto was = before.find(id);
    if (was == before.end()) {
      changes.added.push_back(title.name);
    } else if (title.retired && !was->second.retired) {
      changes.retired.push_back(title.name);
    }
  }
  for (const auto& [id, title] : before) {
    if (!older.titles.contains(id)) changes.purged.push_back(title.name);
  }
  for (auto* list : {&changes.added, &changes.retired, &changes.purged}) std::ranges::sort(*list);
  return changes;
}

}  // namespace kvod::store
