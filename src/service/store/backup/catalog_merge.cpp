#include "service/store/backup/catalog_merge.h"

#include <algorithm>

#include "base/core/error.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/format/versions.h"

namespace kvod::store {
namespace {

using Part = Title::Part;

void keep_newest(std::map<TitleId, Title>& titles, const Title& title) {
  Title& kept = titles.try_emplace(title.id, title).first->second;
  kept = newest_of(kept, title);
}

bool differs_but_for_versions(Title title, const Title& other) {
  title.version = other.version;
  title.part_versions = other.part_versions;
  title.provenance.upgraded = other.provenance.upgraded;
  return title != other;
}

// A replace inherits only what its store knew, and a change reaches only the edition that its store
// had on view. If another edition went on view later, or was taken off it later, this one goes too.
// So it does if the operator took the film off view, and has not put it back.
void pass_on_to_editions_on_view(CatalogState& catalog) {
  std::multimap<TitleId, Title> editions;
  for (const auto& [id, title] : catalog.titles) editions.emplace(title.viewings_id(), title);
  for (auto& [id, title] : catalog.titles) {
    if (title.retired || title.version == 0) continue;
    const std::uint64_t on_view_since = title.version_of(Part::kRetired);
    for (auto [other, end] = editions.equal_range(title.viewings_id()); other != end; ++other) {
      take_newer_parts(title, other->second);
    }
    title.retired = title.version_of(Part::kRetired) != on_view_since;
    if (title.withdrawn && !std::exchange(title.retired, true)) ++title.version;
  }
}

void retire_rivals(CatalogState& catalog, const CatalogState& newer) {
  std::vector<Title*> on_view;
  for (auto& [id, title] : catalog.titles) {
    if (!title.retired) on_view.push_back(&title);
  }
  std::ranges::stable_sort(on_view, std::greater(), [&](const Title* title) {
    return std::tuple(std::max(title->version_of(Part::kName), title->version_of(Part::kRetired)),
                      title->version, newer.titles.contains(title->id));
  });
  std::set<std::string> names;
  std::set<TitleId> viewings;
  for (Title* title : on_view) {
    if (names.contains(title->name) || viewings.contains(title->viewings_id())) {
      title->retired = true;
      ++title->version;
    } else {
      names.insert(title->name);
      viewings.insert(title->viewings_id());
    }
  }
}

}  // namespace

void CatalogState::add(const std::string& key, const std::string& value) {
  if (key.starts_with(keys::kPurged)) {
    purged.insert(decode_at(key, value, decode_name));
    return;
  }
  const Title title = decode_at(key, value, decode_title);
  if (key != keys::of(title.id)) throw Error("a title lies under another's key");
  keep_newest(titles, title);
}

std::size_t CatalogState::lead_over(const CatalogState& other) const {
  const auto is_ahead = [&](const auto& each) {
    if (other.purged.contains(each.first) || purged.contains(each.first)) return false;
    const auto theirs = other.titles.find(each.first);
    return theirs == other.titles.end() || lacks_a_change_of(theirs->second, each.second);
  };
  return std::ranges::count_if(titles, is_ahead) +
         std::ranges::count_if(purged, [&](TitleId id) { return other.titles.contains(id); });
}

void absorb(CatalogState& older, const CatalogState& newer) {
  older.purged.insert(newer.purged.begin(), newer.purged.end());
  for (const auto& [id, title] : newer.titles) keep_newest(older.titles, title);
  for (const TitleId id : older.purged) older.titles.erase(id);
}

CatalogChanges merge(CatalogState& older, const CatalogState& newer) {
  const std::map<TitleId, Title> before = older.titles;
  absorb(older, newer);
  pass_on_to_editions_on_view(older);
  retire_rivals(older, newer);

  CatalogChanges changes;
  for (const auto& [id, title] : older.titles) {
    const auto was = before.find(id);
    if (was == before.end()) {
      changes.added.push_back(title.name);
    } else if (title.retired && !was->second.retired) {
      changes.retired.push_back(title.name);
    } else if (differs_but_for_versions(title, was->second)) {
      changes.changed.push_back(title.name);
    }
  }
  for (const auto& [id, title] : before) {
    if (!older.titles.contains(id)) changes.purged.push_back(title.name);
  }
  for (auto* list : {&changes.added, &changes.retired, &changes.purged, &changes.changed}) {
    std::ranges::sort(*list);
  }
  return changes;
}

}  // namespace kvod::store
