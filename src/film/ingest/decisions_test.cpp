// What the operator decided is stored, and no delivery opens a film against it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "film/ingest/test_catalog.h"
#include "service/store/migrations/first_level/old_films.h"

namespace kvod::ingest {
namespace {

using store::Film;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using Protect = ProtectionOrder::Kind;

class Decisions : public testing::Test, protected TestCatalog {
 protected:
  static Metadata dune(std::uint32_t minor, const std::string& asks_for = {},
                       const std::string& id = "p/1") {
    return {.id = id,
            .name = "Dune",
            .package = std::hash<std::string>()(id) + minor,
            .revision = {1, minor},
            .protection = asks_for};
  }

  void unprotect(FilmKey key) {
    amend(key, [](Film& film) { set_protection(film, std::nullopt); });
  }

  // Leaves of a film only what 4.0.0 would have stored.
  void store_as_fourth_release(FilmKey key) {
    store::stored::Film old;
    store::parse_into(old, store::encode(state.films.at(key)));
    old.clear_answered();
    old.clear_described();
    old.clear_rollbacks();
    old.mutable_delivered()->clear_had_unnoted_sidecars();
    old.mutable_part_versions()->Truncate(12);
    for (auto& edition : *old.mutable_editions()) edition.clear_provenance();
    state.films.at(key) = store::decode_film(store::upgrade_film(store::versioned(old)));
  }

  // A retired film of 3.0.0, whose master 2 took the place of master 1.
  FilmKey redelivered_before_the_upgrade(const Metadata& last) {
    const FilmKey key = ingest({"movie", 2, last}).film.key;
    migrate(key);
    Film& film = state.films.at(key);
    film.masters.insert(1);
    film.delivered.value.record = store::Delivered::Record::kIncomplete;
    film.delivered.value.had_unnoted_sidecars = film.retired.value = true;
    return key;
  }
};

TEST_F(Decisions, EveryPackageThatAnUpgradedFilmHasHadIsItsOwnInAnyOrder) {
  for (const bool is_a_copy : {false, true}) {
    for (const auto& order : {std::vector{1, 2, 1, 2}, std::vector{2, 1, 2, 1}}) {
      state = {};
      const FilmKey key = redelivered_before_the_upgrade(dune(0, "", "p/2"));
      for (const int month : order) {
        Metadata sidecar = dune(0, "", "p/" + std::to_string(month));
        sidecar.movie_md5 = "0123";
        ingest({"movie", static_cast<store::MasterHash>(month),
                is_a_copy ? written_now(sidecar) : sidecar});
      }
      ASSERT_EQ(state.films.size(), 1);
      const Title title = state.films.at(key).title();
      EXPECT_TRUE(title.retired);
      EXPECT_EQ(title.film_id, "p/2");
      EXPECT_THAT(title.aliases, Contains("p/1"));
    }
  }
}

TEST_F(Decisions, ThePackageOfAnEditionThatWasPurgedBeforeTheUpgradeIsNoNewFilm) {
  redelivered_before_the_upgrade(dune(0, "", "p/2"));
  ingest({"movie", 2, dune(0, "", "p/2")});
  EXPECT_THROW(ingest({"movie", 3, dune(0, "", "p/0")}), Error);
}

TEST_F(Decisions, APackageThatTheThirdReleaseTookIsStillAskedAboutProtection) {
  for (const bool was_seen_by_the_fourth : {false, true}) {
    for (const std::string field : {"Encryption", "Copy_Protection"}) {
      state = {};
      const FilmKey key = ingest({"a", 1, dune(0)}).film.key;
      migrate(key);
      if (was_seen_by_the_fourth) store_as_fourth_release(ingest({"a", 1, dune(0)}).film.key);
      if (field == "Encryption") {
        EXPECT_TRUE(ingest({"a", 1, dune(0, field)}).film.protection.value);
      } else {
        EXPECT_THROW(ingest({"a", 1, dune(0, field)}), Error);
      }
    }
  }
}

TEST_F(Decisions, AFilmThatWasLeftClearStaysSoAndIngestSaysIt) {
  for (const bool is_of_the_fourth : {false, true}) {
    for (const Protect first : {Protect::kClear, Protect::kIfItsPackageAsks}) {
      state = {};
      const FilmKey key = ingest({"a", 1, dune(0, "Encryption")}, {.protect = first}).film.key;
      if (first != Protect::kClear) unprotect(key);
      if (is_of_the_fourth) store_as_fourth_release(key);
      for (const std::uint32_t minor : {0, 1}) {
        const Action again = ingest({"a", 1, dune(minor, "Encryption")});
        EXPECT_FALSE(again.film.protection.value);
        EXPECT_THAT(again.notes, Contains(HasSubstr("stays clear")));
      }
      EXPECT_THROW(ingest({"a", 1, dune(2, "Copy_Protection")}), Error);
    }
  }
}

TEST_F(Decisions, ADescriptionAnswersItsPackagesCallForProtectionAsIngestDoes) {
  const FilmKey key = ingest({"a", 1, closing_in(2020, dune(0))}).film.key;
  const store::CatalogState clear = state;
  EXPECT_THROW(describe(key, dune(1, "Copy_Protection")), Error);
  EXPECT_EQ(state.films, clear.films);
  EXPECT_TRUE(describe(key, dune(1, "Encryption")).protection.value);
  state = clear;
  describe(key, dune(1, "Encryption"), Protect::kClear);
  EXPECT_FALSE(ingest({"a", 1, dune(1, "Encryption")}).film.protection.value);
}

TEST_F(Decisions, AnOlderRevisionProtectsNothing) {
  ingest({"a", 2, dune(2)});
  EXPECT_FALSE(ingest({"a", 1, dune(1, "Encryption")}).film.protection.value);
}

TEST_F(Decisions, UnprotectAnswersThePackageOfAFilmOfTheFourthRelease) {
  const FilmKey key = ingest({"a", 1, dune(1, "Encryption")}).film.key;
  state.films.at(key).answered.value.demand.reset();
  unprotect(key);
  EXPECT_FALSE(ingest({"a", 1, dune(2, "Encryption")}).film.protection.value);
}

TEST_F(Decisions, TheFourthReleasesClearIsNotedThoughALaterRevisionWasDescribed) {
  const FilmKey key =
      ingest({"a", 1, dune(1, "Encryption")}, {.protect = Protect::kClear}).film.key;
  describe(key, dune(2, "Encryption"));
  store_as_fourth_release(key);
  ingest({"a", 1, dune(1, "Encryption")});
  EXPECT_FALSE(ingest({"a", 1, dune(3, "Encryption")}).film.protection.value);
}

TEST_F(Decisions, TheSameKeysMayBeOfferedOtherwiseButNotChanged) {
  Film film = ingest({"a", 1}, {.protect = Protect::kWithAnyKeys}).film;
  ProtectionOrder order{Protect::kWithTheseKeys, film.protection.value.value()};
  film.protection.value->licensor = Protection::Licensor::kGatewayToo;
  const GuideEntry guide(std::nullopt, {}, "UTC");
  apply_terms(guide, order, Occasion::kKnownMaster, film);
  EXPECT_EQ(film.protection.value, order.protection);
  order.protection = new_keys();
  EXPECT_THROW(apply_terms(guide, order, Occasion::kKnownMaster, film), Error);
}

TEST_F(Decisions, ATrialDoesNotAnswerALaterCallForAFilmOfTheFourthRelease) {
  for (const std::optional<Metadata>& first : {std::optional(dune(1)), std::optional<Metadata>()}) {
    state = {};
    const FilmKey key = ingest({"Dune", 1, first}).film.key;
    store_as_fourth_release(key);
    ingest({"Dune", 1, first});
    unprotect(key);
    EXPECT_TRUE(ingest({"Dune", 1, dune(2, "Encryption")}).film.protection.value);
  }
}

TEST_F(Decisions, TheKeysThatTheFourthReleaseWasGivenDoNotUndoItsUnprotect) {
  const FilmKey key = ingest({"a", 1}, {.protect = Protect::kWithTheseKeys}).film.key;
  unprotect(key);
  store_as_fourth_release(key);
  Film film = state.films.at(key);
  const ProtectionOrder order{Protect::kWithTheseKeys, new_keys()};
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_THAT(apply_terms({}, order, Occasion::kKnownMaster, film),
                ElementsAre(HasSubstr("stays clear")));
  }
}

TEST_F(Decisions, NoIngestBringsBackATrialOrAnOfferThatTheOperatorEnded) {
  for (const bool is_trial : {false, true}) {
    for (const Occasion occasion : {Occasion::kKnownMaster, Occasion::kNewMaster}) {
      Film film = ingest({"a", 1}).film;
      Protection real = new_keys();
      real.end_trial();
      ProtectionOrder first{Protect::kWithTheseKeys, real};
      first.protection.keys[0].systems.emplace_back();
      if (is_trial) {
        first.protection.licensor = Protection::Licensor::kGatewayToo;
      } else {
        apply_terms({}, first, Occasion::kKnownMaster, film);
      }
      set_protection(film, real);
      apply_terms({}, first, occasion, film);
      EXPECT_EQ(film.protection.value, real);
    }
  }
}

// The same command, in the same catalog, rightly publishes a film that will have no sidecar.
TEST_F(Decisions, ExpectedToFailACatalogsFirstLicensedMovieWaitsForItsSidecar) {
  const bool is_on_view = ingest({"Dune", 1}).film.is_on_view();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_on_view), "is_on_view");
}

TEST_F(Decisions, ARepeatOfProtectDoesNotUndoUnprotect) {
  const Options protect{.replace = true, .protect = Protect::kWithAnyKeys};
  unprotect(ingest({"a", 1}, protect).film.key);
  EXPECT_FALSE(ingest({"a", 1}, protect).film.protection.value);
  EXPECT_TRUE(ingest({"a", 2}, protect).film.protection.value);
}

TEST_F(Decisions, ASidecarThatWasDescribedIsNoNewsEvenWithAMendedSummary) {
  for (const char* summary : {"", "Mended."}) {
    state = {};
    const FilmKey key = ingest({"a", 1, closing_in(2090, {.labels = {"hd"}})}).film.key;
    Metadata renewal = closing_in(2099, {.labels = {"hd", "kids"}});
    describe(key, renewal);
    describe(key, closing_in(2020));
    const Film closed = amend(key, [](Film& film) { relabel(film, {"hd"}); });
    renewal.about.summary = summary;
    const Film after = ingest({"a", 1, renewal}).film;
    EXPECT_EQ(after.window.value, closed.window.value);
    EXPECT_THAT(after.labels(), ElementsAre("hd"));
  }
}

TEST_F(Decisions, IngestSaysWhenItWidensAWindowOrAddsALabel) {
  ingest({"a", 1, closing_in(2020)});
  EXPECT_THAT(ingest({"a", 1, closing_in(2099, {.labels = {"kids"}})}).notes,
              ElementsAre(HasSubstr("wider"), HasSubstr("kids")));
}

TEST_F(Decisions, AStrayCopyIsNoWayAroundAFilmsRestrictions) {
  const std::vector<std::function<void(FilmKey)>> restrictions{
      [&](FilmKey key) { amend(key, [&](Film& film) { set_protection(film, new_keys()); }); },
      [&](FilmKey key) { amend(key, [](Film& film) { relabel(film, {"adult"}); }); },
      [&](FilmKey key) { describe(key, closing_in(2020)); }};
  for (const auto& sidecar : {std::optional<Metadata>(), std::optional(closing_in(2099))}) {
    for (const auto& restrict_film : restrictions) {
      state = {};
      restrict_film(ingest({"Dune", 1, sidecar}).film.key);
      ingest({"Dune (copy)", 1, sidecar}, {.beside = "Dune"});
      EXPECT_EQ(state.films.size(), 1);
    }
  }
}

TEST_F(Decisions, AFirstSidecarThatRetitlesAFilmGivesItNoLabelUnlessItIsConfirmed) {
  const Metadata bunny{.id = "p/2", .name = "Bunny", .labels = {"kids"}};
  ingest({"movie", 1});
  EXPECT_THROW(ingest({"movie", 1, bunny}), Error);
  ingest({"movie", 1, bunny}, {.id = "movie"});
  const Title title = ingest({"movie", 1, bunny}).film.title();
  EXPECT_EQ(title.name, "Bunny");
  EXPECT_EQ(title.film_id, "p/2");
}

TEST_F(Decisions, AFilmThatIsNamedAfterItsFileTakesNoOtherTitleOrIdUnlessItIsConfirmed) {
  for (const std::string id : {"p/2", ""}) {
    state = {};
    const Metadata bunny =
        closing_in(2020, {.id = id, .name = "Bunny", .about = {.summary = "Hop"}});
    Title expected = ingest({"movie", 1}).film.title();
    expected.window = bunny.window.in("UTC");
    const Action doubted = ingest({"movie", 1, bunny});
    EXPECT_EQ(doubted.film.title(), expected);
    EXPECT_THAT(doubted.notes, Contains(HasSubstr("--id \"movie\"")));
    EXPECT_EQ(ingest({"movie", 1, bunny}).film, doubted.film);

    const store::CatalogState in_doubt = state;
    EXPECT_THROW(ingest({"movie", 2, bunny}, {.replace = true}), Error);
    EXPECT_EQ(ingest({"movie", 2, bunny}, {.name = "Bunny"}).kind, Action::Kind::kAdd);
    EXPECT_EQ(ingest({"movie", 2, bunny}).kind, Action::Kind::kKeep);
    EXPECT_EQ(state.films.at(doubted.film.key), doubted.film);

    state = in_doubt;
    ingest({"movie", 1, bunny}, {.id = "movie"});
    const Title title = ingest({"movie", 1, bunny}).film.title();
    EXPECT_EQ(title.name, "Bunny");
    EXPECT_EQ(title.about.summary, "Hop");
  }
}

TEST_F(Decisions, ALateSidecarWithAnIdAndNoTitleGivesNoIdOrLabelUnlessItIsConfirmed) {
  const Title before = ingest({"movie", 1}).film.title();
  const Metadata next{.id = "p/2", .labels = {"kids"}};
  EXPECT_EQ(ingest({"movie", 1, next}).film.title(), before);
  ingest({"movie", 1, next}, {.id = "movie"});
  const Film confirmed = ingest({"movie", 1, next}).film;
  EXPECT_TRUE(confirmed.has_id("p/2"));
  EXPECT_THAT(confirmed.labels(), ElementsAre("kids"));
}

TEST_F(Decisions, ExpectedToFailOnlyTheOperatorAddsALabelThatAnUnnotedSidecarMayHaveHad) {
  const Metadata last{.name = "Dune", .about = {.summary = "Sand"}, .labels = {"adult"}};
  redelivered_before_the_upgrade(last);
  ingest({"movie", 2, last});
  const Metadata copy = written_now({.name = "Dune", .labels = {"adult", "kids"}});
  const std::vector<std::string> labels = ingest({"movie", 2, copy}).film.labels();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(labels, ElementsAre("adult")), "kids");
}

TEST_F(Decisions, ADescriptionGivesAnIdInPlaceOfAProvisionalOneAlone) {
  const FilmKey key = ingest({"News", 1}).film.key;
  const Title title = describe(key, {.id = "p/9"}).title();
  EXPECT_EQ(title.film_id, "p/9");
  EXPECT_THAT(title.aliases, ElementsAre("News"));
  EXPECT_EQ(describe(key, {.id = "p/10"}).title(), title);
  EXPECT_EQ(ingest({"News", 1}).kind, Action::Kind::kKeep);
  EXPECT_EQ(ingest({"other", 1, Metadata{.id = "p/9"}}).film.key, key);
}

TEST_F(Decisions, WhatIsLeftOutOfASidecarIsSaid) {
  Film film = ingest({"a", 1, dune(0)}).film;
  const auto notes_of = [&](const Metadata& sidecar) {
    return apply_terms(GuideEntry(sidecar, {}, "UTC"), {}, Occasion::kDescription, film);
  };
  EXPECT_THAT(notes_of(dune(0)), ElementsAre());
  EXPECT_THAT(notes_of({.id = "p/2", .name = "Sand", .year = 1984, .movie_md5 = "0123"}),
              ElementsAre(HasSubstr("p/2"), HasSubstr("Sand"), HasSubstr("1984"),
                          HasSubstr("not checked")));

  Metadata corrected = dune(1);
  corrected.name = "Dune: Part One";
  EXPECT_THAT(ingest({"a", 1, corrected}).notes, ElementsAre(HasSubstr("Part One")));
  EXPECT_THAT(ingest({"a", 1, corrected}).notes, ElementsAre());
}

TEST_F(Decisions, OnlyTheOperatorWidensAWindowThatAnUnnotedSidecarMayHaveHad) {
  const FilmKey key = ingest({"a", 1, closing_in(2090)}).film.key;
  const LicenceWindow ended = ingest({"a", 1, closing_in(2020)}).film.window.value;
  migrate(key);
  ingest({"a", 1, closing_in(2020)});
  EXPECT_EQ(ingest({"a", 1, written_now(closing_in(2090))}).film.window.value, ended);
  store_as_fourth_release(key);
  EXPECT_EQ(ingest({"a", 1, written_now(closing_in(2090))}).film.window.value, ended);
  EXPECT_NE(describe(key, closing_in(2090)).window.value, ended);
  EXPECT_THAT(ingest({"a", 1, written_now(closing_in(2090))}).notes, ElementsAre());
}

TEST_F(Decisions, ARepeatWithAnOptionMakesNothingAndUndoesNoRollbackEvenAfterAPurge) {
  const FilmKey key = ingest({"a", 1}).film.key;
  Options h264{.replace = true, .choices = {.codec = VideoCodec::kH264}};
  const Film remade = ingest({"a", 1}, h264).film;
  ASSERT_NE(remade.current.value, key);
  EXPECT_EQ(ingest({"a", 1}, h264).film, remade);
  roll_back(key, key);
  EXPECT_EQ(ingest({"a", 1}, h264).film.current.value, key);
  amend(key, [&](Film& film) { film.purge(remade.current.value); });
  EXPECT_EQ(ingest({"a", 1}, h264).film.current.value, key);
  h264.id = "a";
  EXPECT_NE(ingest({"a", 1}, h264).film.current.value, key);
}

TEST_F(Decisions, ANewClusterKeyRemakesAFilmAsItIsWhateverWasRolledBack) {
  const store::MasterOptions sound{.sound = {"3,4:eng"}};
  const Options ladder{.replace = true, .ladder = store::Ladder{{360, 700}}};
  for (const Options& routine : {Options{.replace = true}, ladder}) {
    state = {};
    const FilmKey key = ingest({"a", 1}, {.choices = sound}).film.key;
    ingest({"a", 1}, ladder);
    roll_back(key, key);
    ++cluster_keys;
    const store::Edition remade = ingest({"a", 1}, routine).film.latest();
    EXPECT_EQ(remade.provenance, (store::Provenance{sound, cluster_keys}));
    EXPECT_THAT(remade.ladder(), ElementsAre());
  }
}

TEST_F(Decisions, PlacesBringBackARolledBackCutOnlyIfUnretireCannot) {
  for (const bool has_another_basis : {false, true}) {
    state = {};
    const FilmKey key = ingest({"a", 1}).film.key;
    const TitleId cut = ingest({"a", 2}, {.replace = true}).film.current.value;
    if (has_another_basis) state.films.at(key).editions.at(cut).place_basis = cut;
    roll_back(key, key);
    const Film film = ingest({"a", 2}, {.replace = true, .id = "a", .choices = {.places = 0}}).film;
    EXPECT_EQ(film.latest().is_from(2), has_another_basis);
  }
}

TEST_F(Decisions, OnlyACommandWithTheFilmsIdMendsItsPlaces) {
  ingest({"a", 1});
  const auto give = [&](Seconds shift, const std::string& id) {
    return ingest({"a", 2}, {.replace = true, .id = id, .choices = {.places = shift}}).film;
  };
  const Film wrong = give(-12, "");
  EXPECT_EQ(give(12, ""), wrong);
  const Film mended = give(12, "a");
  EXPECT_EQ(mended.latest().provenance.value().options.places, 12);
  EXPECT_EQ(give(12, "a"), mended);
  EXPECT_EQ(give(-12, ""), mended);
}

TEST_F(Decisions, AMasterThatReturnsHasNoOldLeaveToLosePlayers) {
  ingest({"a", 1}, {.choices = {.codec = VideoCodec::kHevc}});
  ingest({"a", 2}, {.replace = true});
  const Film film = ingest({"a", 1}, {.replace = true, .id = "a"}).film;
  EXPECT_FALSE(film.latest().provenance.value().options.decides_codec());
}

TEST_F(Decisions, ARollbackOutlastsAMendOfPlaces) {
  ingest({"a", 1});
  const Film wrong = ingest({"a", 2}, {.replace = true, .choices = {.places = -2}}).film;
  const Options remake{.replace = true, .choices = {.scan = 1}};
  const TitleId rejected = ingest({"a", 2}, remake).film.current.value;
  roll_back(wrong.key, wrong.current.value);
  const TitleId mended =
      ingest({"a", 2}, {.replace = true, .id = "a", .choices = {.places = 2}}).film.current.value;
  EXPECT_EQ(ingest({"a", 2}, remake).film.current.value, mended);
  amend(wrong.key, [&](Film& film) { film.purge(rejected); });
  EXPECT_EQ(ingest({"a", 2}, remake).film.current.value, mended);
}

TEST_F(Decisions, AMendOfPlacesThatWasRolledBackBarsNoOther) {
  ingest({"a", 1});
  const auto give = [&](Seconds shift) {
    return ingest({"a", 2}, {.replace = true, .id = "a", .choices = {.places = shift}}).film;
  };
  const Film first = give(-2);
  give(0);
  roll_back(first.key, first.current.value);
  EXPECT_EQ(give(0).current.value, first.current.value);
  EXPECT_NE(give(2).current.value, first.current.value);
}

TEST_F(Decisions, TheBasisOfPlacesOutlastsThePurgeOfItsEdition) {
  const FilmKey key = ingest({"a", 1}).film.key;
  const TitleId cut = ingest({"a", 2}, {.replace = true}).film.current.value;
  state.films.at(key).editions.at(cut).place_basis = cut;
  EXPECT_EQ(amend(key, [&](Film& film) { film.purge(cut); }).place_basis(), cut);
}

TEST_F(Decisions, WhatIsRememberedOfThemIsBounded) {
  const FilmKey key = ingest({"a", 1}).film.key;
  for (std::uint32_t round = 1; round <= Film::kMostDescribed; ++round) {
    const Film remade =
        ingest({"a", 1}, {.replace = true, .ladder = store::Ladder{{360, round}}}).film;
    roll_back(key, key);
    amend(key, [&](Film& film) { film.purge(remade.current.value); });
    describe(key, closing_in(2000 + static_cast<int>(round)));
  }
  EXPECT_EQ(state.films.at(key).rollbacks.value.size(), Film::kMostRollbacks);
  EXPECT_EQ(state.films.at(key).described.value.size(), Film::kMostDescribed);
}

TEST(Remake, HasTheChoicesThatWereStored) {
  const Choices choices{
      Scan::kProgressive, {{{3, 4}, "eng"}, {{1}, ""}}, Gaps::kHide, VideoCodec::kHevc};
  const Limits limits = limits_for({}, options_of(choices, 2), nullptr, 1);
  EXPECT_EQ(limits.choices, choices);
  EXPECT_EQ(limits.longest_block, 2);
}

TEST(Remake, ClosesTheFilmToNoPlayerUnlessItIsAskedTo) {
  store::Edition old{.master = 1};
  const Limits limits{.stream_kbps = 6000};
  EXPECT_EQ(limits_for(limits, {}, &old, 1).choices.codec, VideoCodec::kH264);
  EXPECT_EQ(limits_for(limits, {.codec = VideoCodec::kHevc}, &old, 1).choices.codec,
            VideoCodec::kHevc);
  old.asset.video.codec = VideoCodec::kHevc;
  EXPECT_EQ(limits_for(limits, {}, &old, 1).choices.codec, std::nullopt);
}

TEST(NewMaster, IsMadeForEveryPlayerIfTheLastWas) {
  const store::Edition old{.master = 1};
  const Limits limits{.stream_kbps = 6000};
  EXPECT_EQ(limits_for(limits, {}, &old, 2).choices.codec, VideoCodec::kH264);
  EXPECT_EQ(limits_for(limits, {.any_codec = true}, &old, 2).choices.codec, std::nullopt);
}

TEST(NewMaster, IsRefusedIfAnyPlayerWouldLoseTheFilmUnasked) {
  const store::Edition sdr{.asset = {.video = {.codec = VideoCodec::kHevc}}};
  store::Edition large = sdr;
  large.asset.video.width = 3840;
  store::Edition with_rendition = large;
  with_rendition.renditions.emplace_back();
  EXPECT_THROW(require_same_players(sdr, large), Error);
  EXPECT_THROW(require_same_players(with_rendition, sdr), Error);
  EXPECT_NO_THROW(require_same_players(large, sdr));
  EXPECT_NO_THROW(require_same_players(sdr, with_rendition));
  large.provenance = store::Provenance{.options = {.any_codec = true}};
  EXPECT_NO_THROW(require_same_players(sdr, large));
}

TEST(Remake, IsRefusedIfItLosesSoundThatTheFourthReleaseWasToldOf) {
  const store::Edition old{.audio_tracks = {"eng"}, .master = 1, .ingest_revision = 2};
  store::Edition remade{.audio_tracks = {"und", "und"}, .master = 1};
  EXPECT_THROW(require_same_sound(old, remade), Error);
  remade.provenance = store::Provenance{.options = {.sound = {"1,2", "3,4"}}};
  EXPECT_NO_THROW(require_same_sound(old, remade));
}

TEST(Remake, IsRefusedIfATrackOfTheFourthReleaseWouldGetOtherChannels) {
  const store::Edition old{.audio_tracks = {"und"},
                           .audio_traits = {{.channels = 1}},
                           .master = 1,
                           .ingest_revision = 2};
  store::Edition remade = old;
  EXPECT_NO_THROW(require_same_sound(old, remade));
  remade.audio_traits[0].channels = 2;
  EXPECT_THROW(require_same_sound(old, remade), Error);
}

}  // namespace
}  // namespace kvod::ingest
