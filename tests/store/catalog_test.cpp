#include "service/store/catalog/catalog.h"

#include <future>

#include "real_store.h"
#include "service/flash/pool/stored_popularity.h"
#include "service/store/backup/backup.h"
#include "service/store/catalog/enrolment.h"
#include "service/store/catalog/follower.h"
#include "service/store/etcd/client.h"
#include "service/store/migrations/first_level/test_old_title.h"
#include "service/store/migrations/migrations.h"

namespace kvod::store {
namespace {

using testing::HasSubstr;
using testing::SizeIs;
using testing::ThrowsMessage;

constexpr Address kSomewhere{0x0A000001, 7410};
constexpr Address kBeacon{0xEF000001, 7000};

class CatalogTest : public testing::Test {
 protected:
  void expect_refused(const Title& title, const char* reason) {
    EXPECT_THAT([&] { catalog_.publish(title); }, ThrowsMessage<Error>(HasSubstr(reason)));
  }

  void store_old_title(const Title& title) {
    const auto [key, value] = old_entry_of(title);
    Client(store_.config(), kPatience).commit({put(key, value)});
  }

  // As an ingest does. It calls `meanwhile` just before it commits.
  void replace(
      const Title& old, const Title& next, const std::function<void()>& meanwhile = [] {}) {
    Catalog ingest(store_.config(), kPatience);
    ingest.announce(next.id, old.film_id);
    ingest.introduce(next.id, old.film_key(), [&](Film& film) {
      meanwhile();
      film.publish(Edition::of(next, 0));
    });
  }

  RealStore store_{1};
  Catalog catalog_{store_.start_all().config(), kPatience};
};

TEST_F(CatalogTest, ANameBelongsToOneTitleUntilItIsRetired) {
  const Title first = make_title(1, "Amélie / 2");
  catalog_.publish(first);
  catalog_.publish(first);
  expect_refused(make_title(2, first.name), "already has a title named");
  expect_refused(make_title(1, "Another name"), "already has this film");
  EXPECT_EQ(catalog_.find(first.name).value().key, first.key);
  EXPECT_EQ(catalog_.find("Another name"), std::nullopt);

  EXPECT_TRUE(catalog_.retire(first.name).retired);
  EXPECT_THROW(catalog_.retire(first.name), Error);
  EXPECT_EQ(catalog_.find(first.name), std::nullopt);
  catalog_.publish(make_title(2, first.name));
  EXPECT_THAT(catalog_.read().titles(), SizeIs(2));

  catalog_.purge(first);
  EXPECT_THAT(catalog_.read().titles(), SizeIs(1));
  EXPECT_EQ(catalog_.find(first.name).value().id, TitleId{2});
}

TEST_F(CatalogTest, ADecomposedNameIsFoundAsItIsTyped) {
  catalog_.publish(make_title(1, "Ame\u0301lie"));
  EXPECT_EQ(catalog_.find("Am\u00e9lie").value().id, TitleId{1});
  EXPECT_EQ(catalog_.retire("Am\u00e9lie").id, TitleId{1});
  EXPECT_EQ(catalog_.find("Ame\u0301lie"), std::nullopt);
}

TEST_F(CatalogTest, AnAbandonedTitleIsNeverListedAndAListedOneNeverAbandoned) {
  const std::array titles{make_title(1, "Heat"), make_title(2, "Heat"), make_title(3, "Ran")};
  for (const Title& title : titles) catalog_.announce(title.id, title.name);
  catalog_.publish(titles[1]);
  catalog_.abandon_rivals_of("Heat");
  catalog_.abandon(titles[1].id);
  EXPECT_EQ(catalog_.read().purged, std::set{titles[0].id});
  catalog_.retire("Heat");
  EXPECT_THROW(catalog_.publish(titles[0]), Error);
}

TEST_F(CatalogTest, ARetireThatRacesAReplaceTakesTheFilmOffView) {
  for (std::uint64_t round = 1; round <= 60; ++round) {
    const Title old = make_title(2 * round, std::to_string(round));
    const Title next = make_title(2 * round + 1, old.name);
    catalog_.publish(old);
    // The replace commits just after this.
    std::future<Title> retired;
    const auto retire_meanwhile = [&] {
      if (retired.valid()) return;
      retired = std::async(std::launch::async, [&] { return catalog_.retire(old.name); });
      std::this_thread::sleep_for(round * 200us);
    };
    replace(old, next, retire_meanwhile);
    retired.get();
    ASSERT_EQ(catalog_.find(old.name), std::nullopt) << round;
  }
}

TEST_F(CatalogTest, AReplaceInheritsAChangeThatComesJustBeforeItCommits) {
  catalog_.publish(make_title(1, "Heat"));
  const auto label_meanwhile = [this] {
    catalog_.amend("Heat", [](Film& film) {
      if (film.labels().empty()) film.own_labels.set({"a"});
    });
  };
  replace(make_title(1, "Heat"), make_title(2, "Heat"), label_meanwhile);
  EXPECT_EQ(catalog_.find("Heat").value().id, TitleId{2});
  EXPECT_EQ(catalog_.find("Heat").value().labels, std::vector<std::string>{"a"});
}

TEST_F(CatalogTest, AMergeLeavesAnEditionThatWasPutBackOnViewAsItIs) {
  catalog_.publish(make_title(1, "Heat"));
  replace(make_title(1, "Heat"), make_title(2, "Heat"));
  catalog_.amend("Heat", [](Film& film) { film.own_labels.set({"a"}); });
  catalog_.retire("Heat");
  const Title back = catalog_.unretire(make_title(1, "Heat"), [](FilmKey) { return true; });
  restore_from_nodes(store_.config(), {});
  EXPECT_EQ(catalog_.find("Heat"), back);
}

TEST_F(CatalogTest, AnEditionThatIsPutBackOnViewUndoesNoChange) {
  catalog_.publish(make_title(1, "Heat"));
  catalog_.amend("Heat", [](Film& film) { film.own_labels.set({"kids"}); });
  replace(make_title(1, "Heat"), make_title(2, "Heat"));
  const auto change = [](Film& film) {
    film.own_labels.set({"adult"});
    film.window.set({.closes = std::chrono::sys_days(std::chrono::year(2020) / 1 / 1)});
    film.about.set({.poster = Catalog::checksum_of_poster("jpeg")});
    film.copies.set(5);
  };
  const Title changed = catalog_.amend("Heat", change, "jpeg").title();
  catalog_.rename("Heat", "Cold");
  catalog_.retire("Cold");
  catalog_.unretire(make_title(1, "Heat"), [](FilmKey) { return true; });
  const Title back = catalog_.find("Cold").value();
  EXPECT_EQ(back.id, TitleId{1});
  EXPECT_EQ(back.labels, changed.labels);
  EXPECT_EQ(back.window, changed.window);
  EXPECT_EQ(back.copies, changed.copies);
  EXPECT_EQ(back.about, changed.about);
  EXPECT_EQ(catalog_.poster(back.id), "jpeg");
}

TEST_F(CatalogTest, AMergeLeavesATitleThatWasChangedBeforeItsOldEditionHadAVersion) {
  Title old = make_title(1, "Old name");
  old.retired = true;
  Title next = make_title(2, "Heat");
  next.first_id = old.id;
  store_old_title(old);
  store_old_title(next);
  migrate(store_.config(), Level::kFirst);
  next = catalog_.amend("Heat", [](Film& film) { film.own_labels.set({"a"}); }).title();
  restore_from_nodes(store_.config(), {});
  EXPECT_EQ(catalog_.find("Heat"), next);
  EXPECT_THAT(catalog_.read().titles(), SizeIs(2));
}

TEST_F(CatalogTest, ATitleIsNotPublishedIntoAStoreThatWasEmptiedSinceItWasAnnounced) {
  const Title title = make_title(1, "Heat");
  catalog_.announce(title.id, title.name);
  store_.kill(0);
  store_.wipe(0);
  store_.start_all();
  EXPECT_THROW(catalog_.introduce(title.id, title.id, [&](Film& film) { film = Film::of(title); }),
               Error);
  EXPECT_THAT(catalog_.read().titles(), SizeIs(0));
}

TEST_F(CatalogTest, ARecordingIsListedOnlyInAStoreThatHasItsOrder) {
  EXPECT_THROW(catalog_.publish(make_title(1, "News"), "order"), Error);
  EXPECT_THAT(catalog_.read().titles(), SizeIs(0));
  Client(store_.config(), kPatience).commit({put("order", "record it")});
  catalog_.publish(make_title(1, "News"), "order");
  EXPECT_THAT(catalog_.read().titles(), SizeIs(1));
}

TEST_F(CatalogTest, PinsOfALaterVersionAreNotOverwritten) {
  Client client(store_.config(), kPatience);
  const std::string later = "\x7f\x78\x3b\xf6\x7d";  // that version, and its checksum
  ASSERT_TRUE(is_intact(later));
  client.commit({put(keys::kPopularity, later)});
  flash::StoredPopularity stored(store_.config(), kPatience);
  stored.read();
  EXPECT_THAT([&] { stored.amend([](auto& popularity) { popularity.pinned.insert(TitleId{1}); }); },
              ThrowsMessage<Error>(HasSubstr("version 127")));
  EXPECT_EQ(client.read(keys::kPopularity).value().value, later);
}

TEST_F(CatalogTest, OneOfManyRacingForANameWins) {
  std::vector<std::future<void>> racers;
  for (std::uint64_t id = 1; id <= 8; ++id) {
    racers.push_back(std::async(std::launch::async, [this, id] {
      Catalog(store_.config(), kPatience).publish(make_title(id, "Heat"));
    }));
  }
  int refused = 0;
  for (auto& racer : racers) {
    try {
      racer.get();
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_EQ(refused, 7);
  EXPECT_THAT(catalog_.read().titles(), SizeIs(1));
}

TEST_F(CatalogTest, RefusesWhatNobodyCouldPlayOrPrint) {
  expect_refused(make_title(1, ""), "1 to 200 bytes");
  expect_refused(make_title(1, std::string(201, 'a')), "1 to 200 bytes");
  expect_refused(make_title(1, "two\nlines"), "control characters");
  expect_refused(make_title(1, "Am\xE9lie"), "UTF-8");
  expect_refused({.id = TitleId{1}, .name = "Blank"}, "lacks");
  EXPECT_THAT(catalog_.read().titles(), SizeIs(0));
}

TEST_F(CatalogTest, ListsMoreThanAPage) {
  std::vector<Title> titles;
  for (std::uint64_t id = 1; id <= 4100; ++id) titles.push_back(make_title(id, std::to_string(id)));
  catalog_.publish(titles);
  EXPECT_THAT(catalog_.read().titles(), SizeIs(4100));
}

class Following : public CatalogTest {
 protected:
  void follow_until(const std::function<bool()>& condition) { run_until(loop_, condition); }

  io::Loop loop_;
  Directory directory_;
  int changes_ = 0;
  std::size_t titles_told_ = 0;
  Follower follower_{store_.config(), directory_, loop_.poster(),
                     [this](Time, const std::vector<TitleId>& titles) {
                       ++changes_;
                       titles_told_ += titles.size();
                     }};
};

TEST_F(Following, SeesTitlesComeAndGoAndKeepsThemThroughAnOutage) {
  follow_until([&] { return changes_ == 1; });
  catalog_.publish(make_title(1, "Heat"));
  follow_until([&] { return directory_.find("Heat") != nullptr; });

  store_.kill(0);
  const Time later = io::Loop::now() + 4s;  // longer than the follower's patience
  follow_until([&] { return io::Loop::now() > later; });
  EXPECT_NE(directory_.find("Heat"), nullptr);

  store_.start_all();
  catalog_.retire("Heat");
  follow_until([&] { return directory_.find(TitleId{1})->retired; });
  catalog_.purge(*directory_.find(TitleId{1}));
  follow_until([&] { return directory_.titles().empty(); });
}

TEST_F(Following, TellsOnlyOfTheTitlesThatHaveChanged) {
  std::vector<Title> titles;
  for (std::uint64_t id = 1; id <= 300; ++id) titles.push_back(make_title(id, std::to_string(id)));
  catalog_.publish(titles);
  follow_until([&] { return directory_.titles().size() == titles.size(); });
  titles_told_ = 0;
  const Enrolment server(store_.config(), ServerId{3}, {kSomewhere}, 600s);
  follow_until([&] { return !directory_.servers.empty(); });
  EXPECT_EQ(titles_told_, 0);
  store_.kill(0);
  store_.start_all();
  catalog_.retire("7");
  follow_until([&] { return directory_.find(TitleId{7})->retired; });
  EXPECT_EQ(titles_told_, 1);
}

TEST_F(Following, AWatchGoesOnFromWhereItWasLostButNotInAnotherStore) {
  Client client(store_.config(), kPatience);
  WatchCursor cursor(client.commit({put("seen/0", "before")}).revision);
  std::vector<std::string> seen;
  const auto watch_until_seen = [&](std::size_t keys) {
    await([&] {
      try {
        const auto note = [&](const std::vector<Entry>& changes) {
          for (const Entry& change : changes) seen.push_back(change.key);
        };
        client.watch("seen/", cursor, note, io::Loop::now() + 500ms);
      } catch (const Unanswered&) {
        return false;
      }
      return seen.size() >= keys;
    });
  };
  client.commit({put("seen/1", "value")});
  watch_until_seen(1);
  store_.kill(0);
  store_.start_all();
  client.commit({put("seen/2", "value")});
  watch_until_seen(2);
  EXPECT_THAT(seen, testing::ElementsAre("seen/1", "seen/2"));

  store_.kill(0);
  store_.wipe(0);
  store_.start_all();
  EXPECT_THAT([&] { watch_until_seen(3); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("made anew")));
}

TEST_F(Following, SeesNodesJoinAndLeave) {
  std::optional<Enrolment> doomed(std::in_place, store_.config(), ServerId{0},
                                  ServerEntry{kSomewhere}, 2s);
  const Enrolment server(store_.config(), ServerId{17}, {kSomewhere}, 600s);
  const Enrolment access(store_.config(), AccessId{0}, {kSomewhere, kBeacon}, 600s);
  follow_until([&] { return directory_.servers.size() == 2 && !directory_.access_nodes.empty(); });
  EXPECT_EQ(directory_.servers.at(ServerId{17}), kSomewhere);
  EXPECT_EQ(directory_.access_nodes.at(AccessId{0}).beacon, kBeacon);

  doomed.reset();
  follow_until([&] { return !directory_.servers.contains(ServerId{0}); });
  EXPECT_THAT(directory_.servers, SizeIs(1));
}

TEST_F(Following, SeesAServersSiteAndInventory) {
  Enrolment server(store_.config(), ServerId{3}, {kSomewhere, "west"}, 600s);
  follow_until([&] { return directory_.servers.contains(ServerId{3}); });
  const Inventory stock{{TitleId{1}, TitleId{2}}, {{TitleId{1}, 500}}, {{TitleId{2}, 7}}, false};
  server.amend({kSomewhere, "west", stock});
  follow_until([&] { return *directory_.inventories.at(ServerId{3}) == stock; });
  EXPECT_EQ(directory_.sites.at(ServerId{3}), "west");
}

TEST_F(Following, ANodeEnrolsAgainInAStoreThatWasEmptied) {
  const Enrolment server(store_.config(), ServerId{3}, {kSomewhere}, 4s);
  await([&] { return !catalog_.read().servers.empty(); });
  store_.kill(0);
  store_.wipe(0);
  store_.start_all();
  await([&] { return !catalog_.read().servers.empty(); });
}

TEST(Follower, MovesOnFromAPausedMember) {
  RealStore store;
  io::Loop loop;
  Directory directory;
  const Follower follower(store.start_all().config(), directory, loop.poster(), [](auto&&...) {});
  Catalog catalog(store.config(), kPatience);
  for (const std::size_t member : {0, 1, 2}) {
    store.pause(member);
    catalog.publish(make_title(member + 1, std::to_string(member)));
    run_until(loop, [&] { return directory.titles().size() == member + 1; });
    store.wake(member);
  }
}

}  // namespace
}  // namespace kvod::store
