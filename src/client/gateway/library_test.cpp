#include "client/gateway/library.h"

#include <gtest/gtest.h>

#include "base/core/inventory.h"

namespace kvod::gateway {
namespace {

constexpr const char* kDecomposed = "Ame\u0301lie";

class LibraryTest : public ::testing::Test {
 protected:
  LibraryTest() {
    Directory directory;
    directory.put({TitleId{1}, kDecomposed});
    directory.put({TitleId{2}, "Брат 2"});
    library.replace(directory);
  }

  Library library;
};

TEST_F(LibraryTest, SearchIgnoresCaseAndAccentsInAnyScript) {
  for (const char* words : {"amelie", "AMÉLIE", kDecomposed, "брат", "2 БРАТ"}) {
    EXPECT_EQ(library.search(words, 0, 9).total, 1) << words;
  }
  EXPECT_EQ(library.search("", 0, 9).total, 2);
  EXPECT_EQ(library.search("amelie \xFF", 0, 9).total, 0);
}

TEST_F(LibraryTest, SearchTakesPlainLettersForStrokedOnesAndEitherApostrophe) {
  Directory directory;
  directory.put({TitleId{1}, "Ocean’s Øre in Łódź"});
  library.replace(directory);
  EXPECT_EQ(library.search("ocean's ore lodz", 0, 9).total, 1);
}

TEST_F(LibraryTest, ListsASeriesTogetherAndInItsOrder) {
  const std::vector<std::pair<std::string, About>> in_order{{"Dock 2", {}},
                                                            {"Dock 03", {}},
                                                            {"Dock 10", {}},
                                                            {"Tide", {"Harbour", 1, 2}},
                                                            {"Anchor", {"Harbour", 1, 10}},
                                                            {"Buoy", {"Harbour", 2, 1}},
                                                            {"Island", {}}};
  Directory directory;
  for (std::uint64_t id = 0; const auto& [name, about] : in_order) {
    directory.put({.id = TitleId{++id}, .name = name, .about = about});
  }
  library.replace(directory);
  for (std::size_t place = 0; place < in_order.size(); ++place) {
    EXPECT_EQ(library.search("", place, 1).page.at(0).name, in_order[place].first);
    EXPECT_TRUE(library.find(in_order[place].first));
  }
}

TEST_F(LibraryTest, FindsANameInEitherForm) {
  EXPECT_TRUE(library.find("Am\u00E9lie"));
  EXPECT_TRUE(library.find(kDecomposed));
  EXPECT_FALSE(library.find("Amelie"));
}

TEST(Library, OfRetiredTitlesWithOneNameFindsTheLastToBeRetired) {
  for (std::uint64_t last = 1; last <= 3; ++last) {
    Directory directory;
    for (std::uint64_t id = 1; id <= 3; ++id) {
      directory.put({.id = TitleId{id},
                     .name = "film",
                     .retired = true,
                     .retired_at = std::chrono::milliseconds(id == last ? 9 : id)});
    }
    Library library;
    library.replace(directory);
    EXPECT_EQ(library.find_retired("film").value().id, TitleId{last});
  }
}

TEST(Library, TellsARuinedFilmFromAnOutageOfItsServers) {
  constexpr TitleId kFilm{1};
  const auto with_it = std::make_shared<Inventory>(Inventory{.films = {kFilm}});
  Directory directory;
  directory.put({.id = kFilm, .name = "film"});
  directory.servers = {{ServerId{0}, {}}, {ServerId{1}, {}}};
  directory.inventories = {{ServerId{0}, with_it}, {ServerId{1}, std::make_shared<Inventory>()}};
  Library library;
  const auto is_ruined = [&] {
    library.note_losses(directory);
    return library.is_ruined(kFilm);
  };
  EXPECT_FALSE(is_ruined());
  directory.servers.erase(ServerId{0});
  EXPECT_FALSE(is_ruined());
  directory.servers[ServerId{0}] = {};
  directory.inventories[ServerId{0}] = std::make_shared<Inventory>();
  EXPECT_TRUE(is_ruined());
  directory.inventories[ServerId{0}] = with_it;
  EXPECT_FALSE(is_ruined());
}

TEST(Library, RefusesNobodyOnTheWordOfAnOldCopy) {
  const auth::Claim claim{SubscriberId{7}};
  store::StopList list;
  list.orders[claim.subscriber].blocked_since.emplace();
  Library library;
  library.replace(list);
  EXPECT_EQ(library.why_not(claim, {}, {}), "the account is blocked");
  list.stale = true;
  library.replace(list);
  EXPECT_EQ(library.why_not(claim, {}, {}), std::nullopt);
}

}  // namespace
}  // namespace kvod::gateway
