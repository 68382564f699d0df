#include "service/store/backup/catalog_merge.h"

#include <gmock/gmock.h>

#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

using testing::ElementsAre;

void add(CatalogState& state, std::uint64_t id, const std::string& name, bool retired = false) {
  const Title title{
      .id = TitleId{id}, .name = name, .timeline = {.frames = 10}, .retired = retired};
  state.add(keys::of(title.id), encode(title));
}

TEST(CatalogMerge, TheFurthestStateOfEachTitleWinsAndANameHasOneOwner) {
  CatalogState backup;
  CatalogState nodes;
  add(backup, 1, "purged since");
  add(nodes, 1, "purged since");  // by a node that was away
  nodes.purged.insert(TitleId{1});
  add(backup, 2, "retired since");
  add(nodes, 2, "retired since", true);
  add(nodes, 2, "retired since");
  add(backup, 3, "retired before", true);
  add(nodes, 3, "retired before");
  backup.purged.insert(TitleId{4});
  add(nodes, 4, "purged before");
  add(backup, 5, "remade");
  add(nodes, 6, "remade");

  const CatalogChanges changes = merge(backup, nodes);
  EXPECT_THAT(changes.purged, ElementsAre("purged since"));
  EXPECT_THAT(changes.retired, ElementsAre("remade", "retired since"));
  EXPECT_THAT(changes.added, ElementsAre("remade"));
  EXPECT_EQ(backup.titles.size(), 4);
  for (const auto& [id, title] : backup.titles) EXPECT_EQ(title.retired, id != TitleId{6});
}

}  // namespace
}  // namespace kvod::store
