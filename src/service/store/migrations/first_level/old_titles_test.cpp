#include "service/store/migrations/first_level/old_titles.h"

#include <gmock/gmock.h>

#include "service/store/migrations/first_level/test_old_title.h"

namespace kvod::store {
namespace {

using testing::ElementsAre;

constexpr TitleId kFirst{1};
constexpr TitleId kSecond{2};

std::vector<Film> upgraded(std::vector<Title> titles) {
  Entries entries;
  for (Title& title : titles) {
    title.timeline.extent.end = 10;
    entries.insert(old_entry_of(title));
  }
  upgrade_titles(entries, TitleSource::kLiveStore, {});
  std::vector<Film> films;
  films.reserve(entries.size());
  for (const auto& [key, value] : entries) films.push_back(decode_film(value));
  return films;
}

TEST(OldEditions, TheOneOnViewSpeaksForTheFilm) {
  for (const bool rolled_back : {false, true}) {
    const Film film =
        upgraded({{.id = kFirst, .name = "reel7", .retired = !rolled_back, .labels = {"kids"}},
                  {.id = kSecond,
                   .name = "Night",
                   .retired = rolled_back,
                   .first_id = kFirst,
                   .labels = {"adult"}}})
            .at(0);
    EXPECT_EQ(film.key, kFirst);
    EXPECT_EQ(film.current.value, rolled_back ? kFirst : kSecond);
    EXPECT_TRUE(film.is_on_view());
    for (const TitleId edition : {kFirst, kSecond}) {
      const Title title = film.title(film.editions.at(edition));
      EXPECT_EQ(title.film_id, rolled_back ? "reel7" : "Night");
      EXPECT_THAT(title.labels, ElementsAre(rolled_back ? "kids" : "adult"));
      EXPECT_EQ(title.window, LicenceWindow());
    }
  }
}

// 2.0.0 dated no change, so nothing says which edition's labels were set last.
TEST(OldEditions, ThatAreAllRetiredAndDisagreeCloseTheFilm) {
  Film film = upgraded({{.id = kFirst, .name = "A", .retired = true, .labels = {"hd", "kids"}},
                        {.id = kSecond,
                         .name = "A",
                         .retired = true,
                         .first_id = kFirst,
                         .labels = {"adult", "hd"}}})
                  .at(0);
  film.unretire(kFirst);
  EXPECT_FALSE(film.title().window.contains(date_now()));
  EXPECT_THAT(film.title().labels, ElementsAre("hd"));
}

TEST(OldEditions, ThatAreAllRetiredAndAgreeLeaveItOpen) {
  const Film film =
      upgraded(
          {{.id = kFirst, .name = "A", .retired = true, .labels = {"hd"}},
           {.id = kSecond, .name = "B", .retired = true, .first_id = kFirst, .labels = {"hd"}}})
          .at(0);
  EXPECT_EQ(film.title().window, LicenceWindow());
  EXPECT_EQ(film.title().name, "B");
}

TEST(OldTitles, OfOneNameGiveItAsAnIdToTheOneOnView) {
  const std::vector<Film> films =
      upgraded({{.id = kFirst, .name = "Dune", .retired = true}, {.id = kSecond, .name = "Dune"}});
  EXPECT_FALSE(films.at(0).has_id("Dune"));
  EXPECT_TRUE(films.at(1).has_id("Dune"));
}

}  // namespace
}  // namespace kvod::store
