#include "service/store/backup/catalog_merge.h"

#include <gmock/gmock.h>

#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

using testing::ElementsAre;

void add(CatalogState& state, Title title, Version version = 0) {
  title.timeline.extent.end = 10;
  title.film_id = title.name;
  Film film = Film::of(title);
  std::apply([&](auto&... part) { ((part.version = version), ...); }, Film::parts(film));
  film.version = version;
  state.add(keys::film(film.key), encode(film));
}

void add(CatalogState& state, std::uint64_t id, const std::string& name, bool retired = false) {
  add(state, {.id = TitleId{id}, .name = name, .retired = retired});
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
  EXPECT_EQ(backup.titles().size(), 4);
  for (const auto& [id, title] : backup.titles()) EXPECT_EQ(title.retired, id != TitleId{6});
  EXPECT_FALSE(backup.films.at(TitleId{5}).has_id("remade"));
  EXPECT_TRUE(backup.films.at(TitleId{6}).has_id("remade"));
}

TEST(CatalogMerge, TheHighestVersionWinsInWhateverOrderTheSourcesCome) {
  const std::array<Title, 4> lives{Title{.id = TitleId{1}, .name = "first", .labels = {"kids"}},
                                   Title{.id = TitleId{1}, .name = "first", .retired = true},
                                   Title{.id = TitleId{1}, .name = "first"},
                                   Title{.id = TitleId{1}, .name = "last", .labels = {"adult"}}};
  std::array order{0, 1, 2, 3};
  do {
    CatalogState backup;
    CatalogState nodes;
    for (const int life : order) add(life == order[0] ? backup : nodes, lives.at(life), life + 1);
    const CatalogChanges changes = merge(backup, nodes);
    const Title title = backup.titles().at(TitleId{1});
    EXPECT_EQ(std::tuple(title.name, title.labels, title.retired),
              std::tuple(lives[3].name, lives[3].labels, false));
    EXPECT_EQ(changes.changed.size(), order[0] == 3 ? 0 : 1);
  } while (std::ranges::next_permutation(order).found);
}

TEST(CatalogMerge, NamesTheKeyOfAValueThatItCannotRead) {
  const std::string key = keys::film(TitleId{1});
  EXPECT_THAT([&] { CatalogState().add(key, "~ of a later release"); },
              testing::ThrowsMessage<Error>(testing::StartsWith(key)));
}

TEST(CatalogMerge, OfTwoSuccessorsOfOneTitleTheLaterStaysOnView) {
  CatalogState stored;
  CatalogState nodes;
  add(stored, {.id = TitleId{3}, .name = "later", .first_id = TitleId{1}}, 9);
  add(nodes, {.id = TitleId{2}, .name = "earlier", .first_id = TitleId{1}}, 5);
  merge(stored, nodes);
  EXPECT_FALSE(stored.titles().at(TitleId{3}).retired);
  EXPECT_TRUE(stored.titles().at(TitleId{2}).retired);
  EXPECT_EQ(nodes.lead_over(stored), 0) << "or the nodes would offer it for ever";
}

}  // namespace
}  // namespace kvod::store
