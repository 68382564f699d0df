#include <gmock/gmock.h>

#include "film/ingest/test_catalog.h"

namespace kvod::ingest {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using enum Action::Kind;

Metadata package(const std::string& id, const std::string& name, std::uint32_t minor = 0) {
  return {.id = id,
          .name = name,
          .package = std::hash<std::string>()(id + name) + minor,
          .revision = {1, minor}};
}

class Decide : public testing::Test, protected TestCatalog {
 protected:
  std::string refusal(const File& file, const Options& options = Options()) {
    try {
      ingest(file, options);
      return "";
    } catch (const Error& error) {
      return error.what();
    }
  }
};

TEST_F(Decide, InADropFolderNeitherAPackageNorAMovieMayComeAlone) {
  for (const bool have_ids : {true, false}) {
    state = {};
    const Metadata bambi = package(have_ids ? "p/1" : "", "Bambi");
    const Metadata brazil = package(have_ids ? "p/2" : "", "Brazil");
    ingest({"movie", 1, bambi});
    EXPECT_THAT(refusal({"movie", 1, brazil}, {.replace = true}), HasSubstr("master of \"Bambi\""));
    EXPECT_THAT(refusal({"movie", 2, bambi}, {.replace = true}), HasSubstr("has not changed"));
    EXPECT_EQ(ingest({"movie", 2, brazil}, {.replace = true}).kind, kAdd);
    EXPECT_EQ(ingest({"movie", 3, bambi}, {.replace = true, .id = have_ids ? "p/1" : "Bambi"}).kind,
              kReplace);
  }
}

TEST_F(Decide, NoKindOfSidecarThatComesEarlyDescribesTheLastFilm) {
  const Metadata dune{.name = "Dune", .year = 1984, .labels = {"adult"}};
  const Metadata pilot{.name = "Pilot", .about = {.series = "Harbour"}};
  const std::vector<std::pair<Metadata, Metadata>> pairs{
      {dune, {.name = "Bambi", .labels = {"kids"}}},
      {dune, {.name = "Bambi", .labels = {"adult"}}},
      {dune, {.name = "Dune", .year = 2021, .labels = {"adult"}}},
      {dune, {.id = "house/2", .labels = {"kids"}}},
      {dune, {.labels = {"kids"}}},
      {dune, package("p/2", "Bambi")},
      {package("", "Dune"), {.name = "Bambi"}},
      {pilot, {.name = "Pilot", .about = {.series = "Rails"}}}};
  for (const auto& [last, early] : pairs) {
    state = {};
    const store::Film before = ingest({"movie", 1, last}).film;
    EXPECT_THAT(refusal({"movie", 1, early}), HasSubstr("it is the master of"));
    EXPECT_EQ(ingest({"movie", 2, early}, {.replace = true}).kind, kAdd);
    EXPECT_THAT(refusal({"movie", 1, early}, {.replace = true}), HasSubstr("it is the master of"));
    EXPECT_EQ(state.films.at(before.key), before);
  }
}

TEST_F(Decide, AFirstSidecarWithAnotherTitleOpensANamedFilmToNobodyUnlessItIsConfirmed) {
  for (const char* id : {"house/2", ""}) {
    const Metadata bambi{.id = id, .name = "Bambi", .labels = {"kids"}};
    state = {};
    const store::Film before = ingest({"movie", 1}, {.name = "Brazil", .labels = {"adult"}}).film;
    EXPECT_THAT(refusal({"movie", 1, bambi}, {.replace = true}), HasSubstr("--id \"Brazil\""));
    const store::CatalogState refused = state;
    EXPECT_EQ(ingest({"movie", 2, bambi}, {.replace = true}).kind, kAdd);
    EXPECT_EQ(state.films.at(before.key), before);
    state = refused;
    ingest({"movie", 1, bambi}, {.id = "Brazil"});
    EXPECT_THAT(ingest({"movie", 1, bambi}).film.labels(), ElementsAre("adult", "kids"));
  }
}

TEST_F(Decide, AnEarlyFirstSidecarGivesItsMovieNothingThatWasSetByHandForAnother) {
  const Metadata brazil{.id = "house/2", .name = "Brazil"};
  for (const Options& by_hand : {Options{.name = "Bambi"}, Options{.labels = {"kids"}}}) {
    state = {};
    const store::Film first = ingest({"movie", 1}, by_hand).film;
    const store::CatalogState alone = state;
    ingest({"movie", 1, brazil}, {.replace = true});
    EXPECT_THAT(refusal({"movie", 2, brazil}, {.replace = true}), HasSubstr("may have had"));
    EXPECT_EQ(ingest({"movie", 2, brazil}, {.replace = true, .id = "house/2"}).kind, kAdd);
    EXPECT_EQ(state.films.at(first.key).title(), first.title());

    state = alone;
    ingest({"movie", 1, brazil}, {.id = first.identity.value.id});  // confirmed by mistake
    ingest({"movie", 1, brazil}, {.replace = true});
    EXPECT_THAT(refusal({"movie", 2, brazil}, {.replace = true}), HasSubstr("has not changed"));
    EXPECT_EQ(ingest({"movie", 2, brazil}, {.replace = true, .id = "house/2"}).kind, kReplace);
    EXPECT_EQ(ingest({"movie", 3, brazil}, {.replace = true}).kind, kReplace);
  }
}

TEST_F(Decide, ACorrectedTitleOrYearNeedsTheIdOnlyOnce) {
  const File first{"a", 1, Metadata{.name = "Dnue", .year = 1948}};
  const File corrected{"a", 1, closing_in(2020, {.name = "Dune", .year = 1984})};
  ingest(first);
  EXPECT_THAT(refusal(corrected), HasSubstr("--id \"Dnue\""));
  const Title title = ingest(corrected, {.id = "Dnue"}).film.title();
  EXPECT_TRUE(title.window.closes);
  for (const File& file : {corrected, first, corrected}) {
    EXPECT_EQ(ingest(file).film.title(), title);
  }
}

TEST_F(Decide, AMigratedFilmThatWasNamedByHandKnowsItsOwnPackage) {
  for (const char* id : {"p/1", ""}) {
    for (const char* md5 : {"0123", ""}) {
      state = {};
      Metadata dune = written_now(package(id, "Dune"));
      dune.movie_md5 = md5;
      migrate(ingest({"movie", 1, dune}, {.name = "Dune 1984"}).film.key);
      EXPECT_THAT(refusal({"movie", 1, written_now(package("p/2", "Bambi"))}),
                  HasSubstr("it is the master of"));
      EXPECT_EQ(ingest({"movie", 1, dune}).kind, kKeep);
      EXPECT_THAT(state.films.begin()->second.title().aliases, ElementsAre("Dune 1984"));
    }
  }
}

TEST_F(Decide, ANewSidecarAsksBeforeItNarrowsWhatWasDescribedBeforeTheUpgrade) {
  const Metadata first = closing_in(2999, {.labels = {"hd"}});
  const FilmKey key = ingest({"a", 1, first}).film.key;
  amend(key,
        [&](store::Film& film) { GuideEntry(closing_in(2500, first), {}, "UTC").describe(film); });
  migrate(key);
  const Metadata ended = written_now(closing_in(2020, first));
  EXPECT_THAT(refusal({"a", 1, ended}), HasSubstr("described by hand"));
  EXPECT_THAT(refusal({"a", 1, written_now(closing_in(2999))}), HasSubstr("described by hand"));
  const store::CatalogState refused = state;
  EXPECT_EQ(ingest({"a", 1, ended}, {.id = "a"}).film.title(), refused.films.at(key).title());
  EXPECT_EQ(ingest({"a", 1, ended}).film.title(), refused.films.at(key).title());
  state = refused;
  ingest({"a", 1, first});
  EXPECT_EQ(ingest({"a", 1, ended}).film.window.value, ended.window.in("UTC"));
}

TEST_F(Decide, ANewSidecarSetsAllOfAMigratedFilmThatNobodyOverruled) {
  migrate(
      ingest({"a", 1, closing_in(2020, {.about = {.summary = "A"}, .labels = {"hd"}})}).film.key);
  const Title title = ingest({"a", 1, written_now({.labels = {"kids"}})}).film.title();
  EXPECT_EQ(title.window, LicenceWindow());
  EXPECT_EQ(title.about, About());
  EXPECT_THAT(title.labels, ElementsAre("kids"));
}

TEST_F(Decide, AFirstSidecarWithNoWindowReopensNoLicence) {
  const store::Film ended = amend(ingest({"a", 1}).film.key, [](store::Film& film) {
    GuideEntry(closing_in(2020), {}, "UTC").describe(film);
  });
  EXPECT_EQ(ingest({"a", 1, Metadata{.labels = {"hd"}}}).film.window, ended.window);
}

TEST_F(Decide, AnEmptyListOfLabelsClearsTheOperatorsOnlyOnce) {
  Metadata sidecar{.clears_labels = true};
  amend(ingest({"a", 1, sidecar}).film.key, [](store::Film& film) { relabel(film, {"own"}); });
  sidecar.about.summary = "By night.";
  EXPECT_THAT(ingest({"a", 1, sidecar}).film.labels(), ElementsAre("own"));
}

TEST_F(Decide, ALabelThatADescriptionDroppedComesBackUnlessTheOperatorTookItAway) {
  const auto end_licence = [](store::Film& film) {
    GuideEntry(closing_in(2020), {}, "UTC").describe(film);
  };
  for (const bool is_labelled_first : {true, false}) {
    state = {};
    const Metadata sidecar{.labels = {"basic", "kids"}};
    const FilmKey key = ingest({"a", 1, sidecar}).film.key;
    if (!is_labelled_first) amend(key, end_licence);
    amend(key, [](store::Film& film) { relabel(film, {"basic"}); });
    if (is_labelled_first) amend(key, end_licence);
    EXPECT_THAT(ingest({"a", 1, closing_in(2999, sidecar)}).film.labels(), ElementsAre("basic"));
  }
}

TEST_F(Decide, AChecksumOrTheOperatorLetsTwoFilmsShareAMaster) {
  ingest({"a", 1, package("p/1", "A")});
  Metadata second = package("p/2", "B");
  EXPECT_THAT(refusal({"a", 1}, {.name = "C"}), HasSubstr("master of \"A\""));
  second.movie_md5 = "0123";
  EXPECT_EQ(ingest({"a", 1, second}).kind, kAdd);
  EXPECT_EQ(ingest({"a", 1}, {.name = "C", .id = "p/3"}).kind, kAdd);
}

TEST_F(Decide, AnOlderRevisionThatWasNeverSeenDoesNothing) {
  const store::Film before = ingest({"a", 2, closing_in(2020, package("p/1", "A", 10))}).film;
  const Action older =
      ingest({"a", 1, closing_in(2999, package("p/1", "A", 9))}, {.replace = true});
  EXPECT_EQ(older.kind, kIgnore);
  EXPECT_EQ(older.film.title(), before.title());
}

TEST_F(Decide, ALaterRevisionMayGoBackToEarlierTerms) {
  const store::Film first = ingest({"a", 1, closing_in(2999, package("p/1", "A", 0))}).film;
  ingest({"a", 1, closing_in(2020, package("p/1", "A", 1))});
  EXPECT_EQ(ingest({"a", 1, closing_in(2999, package("p/1", "A", 2))}).film.title(), first.title());
}

TEST_F(Decide, AnAliasKeepsRightsButLetsNoMasterIn) {
  Metadata brazil = package("p/1", "Brazil");
  brazil.movie_md5 = "0123";
  ingest({"movie", 1});
  const Title title = ingest({"movie", 1, brazil}).film.title();
  EXPECT_EQ(title.film_id, "p/1");
  EXPECT_EQ(title.name, "Brazil");
  EXPECT_THAT(title.aliases, ElementsAre("movie"));
  EXPECT_THAT(refusal({"movie", 2}, {.replace = true}), HasSubstr("--id \"p/1\""));
}

TEST_F(Decide, ANewFilmUnderAFreedNameDoesNotGetTheOldOnesId) {
  amend(ingest({"Dune", 1}).film.key, [](store::Film& film) { film.retired.set(true); });
  EXPECT_FALSE(ingest({"b", 2}, {.name = "Dune"}).film.has_id("Dune"));
  EXPECT_EQ(ingest({"b", 2}, {.name = "Dune"}).kind, kKeep);
  EXPECT_THAT(refusal({"Dune", 3}, {.replace = true}), HasSubstr("--id"));
  EXPECT_EQ(ingest({"Dune", 3}, {.replace = true, .name = "Dune"}).kind, kReplace);
}

TEST_F(Decide, AnotherSeriesPilotIsAnotherFilmEvenWithNoId) {
  const auto pilot = [](const char* series) {
    return Metadata{.name = "Pilot", .about = {.series = series}};
  };
  ingest({"1", 1, pilot("Harbour")});
  EXPECT_EQ(ingest({"1", 2, pilot("Rails")}, {.replace = true}).film.name.value, "Rails: Pilot");
  const Action correction = ingest({"1", 3, pilot("Rails")}, {.replace = true});
  EXPECT_EQ(correction.kind, kReplace);
  EXPECT_EQ(correction.film.name.value, "Rails: Pilot");
  EXPECT_EQ(ingest({"1", 4, pilot("Harbour")}, {.replace = true}).film.name.value, "Pilot");
}

TEST_F(Decide, ACorrectionThatBringsTheFirstRealIdIsNoSecondTitle) {
  ingest({"Dune", 1});
  const File corrected{"a", 2, package("p/1", "Dune")};
  EXPECT_THAT(refusal(corrected, {.replace = true}), HasSubstr("--id \"Dune\""));
  EXPECT_EQ(ingest(corrected, {.replace = true, .id = "Dune"}).kind, kReplace);
  EXPECT_EQ(ingest(corrected).film.identity.value.id, "p/1");
  EXPECT_EQ(state.films.size(), 1);
}

TEST_F(Decide, ASidecarThatMendsItsSummaryUndoesNeitherWindowNorLabels) {
  Metadata sidecar = closing_in(2999, {.about = {.summary = "By nihgt."}, .labels = {"kids"}});
  const store::Film set_by_hand = amend(ingest({"a", 1, sidecar}).film.key, [](store::Film& film) {
    GuideEntry(closing_in(2020, {.labels = {"adult"}}), {}, "UTC").describe(film);
  });
  sidecar.about.summary = "By night.";
  const Title title = ingest({"a", 1, sidecar}).film.title();
  EXPECT_EQ(title.about.summary, "By night.");
  EXPECT_EQ(title.window, set_by_hand.window.value);
  EXPECT_THAT(title.labels, ElementsAre("adult"));
}

TEST_F(Decide, NoSidecarOpensAFilmThatAwaitsItsDescription) {
  amend(ingest({"a", 1}).film.key,
        [](store::Film& film) { film.window.set(store::Film::kClosedUntilDescribed); });
  EXPECT_EQ(ingest({"a", 1, closing_in(2999)}).film.window.value,
            store::Film::kClosedUntilDescribed);
}

}  // namespace
}  // namespace kvod::ingest
