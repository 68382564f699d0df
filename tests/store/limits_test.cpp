// Whatever grows with use, at the size where it would no longer fit one request to etcd.
#include "base/core/limits.h"

#include "film/capture/desk.h"
#include "real_store.h"
#include "service/flash/pool/stored_popularity.h"
#include "service/store/backup/archive.h"
#include "service/store/backup/backup.h"
#include "service/store/backup/offers.h"
#include "service/store/backup/stored_catalog.h"
#include "service/store/catalog/catalog.h"
#include "service/store/catalog/disk_register.h"
#include "service/store/catalog/enrolment.h"
#include "service/store/format/film_values.h"
#include "service/store/format/keys.h"
#include "service/store/migrations/first_level/test_old_title.h"
#include "service/store/sessions/backlog.h"

namespace kvod::store {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::ThrowsMessage;

Entries entries_under(const RealStore& store, std::string_view prefix) {
  Entries entries;
  Client(store.config(), kPatience).scan(prefix, 0, [&](const Entry& entry) {
    entries[entry.key] = entry.value;
  });
  return entries;
}

// Each came in a package of its own, and all but the last have been purged.
Film replaced(std::size_t times) {
  Film film = Film::of(make_title(1, "News"));
  for (std::size_t number = 1; number <= times; ++number) {
    film.masters.insert(number);
    film.identity.value.aliases.push_back(fmt::format("package-{}", number));
    film.delivered_as.insert(fmt::format("News at {}", number));
  }
  return decode_film(encode(film));
}

Film film_of_bytes(std::size_t bytes) {
  Film film = replaced(0);
  while (film.seen.size() * sizeof(std::uint64_t) < bytes) film.seen.insert(~film.seen.size());
  return film;
}

class Limits : public testing::Test {
 protected:
  Limits() { store_.start_all(); }

  void write_backup_of(const Film& film) {
    ArchiveWriter archive(file_);
    archive.add(keys::film(film.key), encode(film));
    archive.finish();
  }

  RealStore store_{1};
  Client client_{store_.config(), kPatience};
  Catalog catalog_{store_.config(), kPatience};
  std::filesystem::path file_ = store_.scratch("backup");
};

TEST_F(Limits, AFilmThatWasOftenReplacedComesBackFromAFileAndCanBePurged) {
  const Film film = replaced(kMaxOperations + 1);
  write_backup_of(film);
  restore(store_.config(), file_, {});
  EXPECT_TRUE(entries_under(store_, keys::kIndex) == index_of(film));
  catalog_.purge(catalog_.retire("News"));
  EXPECT_THAT(entries_under(store_, keys::kIndex), IsEmpty());
  EXPECT_THAT(entries_under(store_, keys::kFilms), IsEmpty());
}

TEST_F(Limits, AFilmOfManyEditionsComesBackFromTheNodesAmongOthers) {
  Film film = replaced(0);
  Entries remembered;
  for (std::uint64_t id = 2; id < kMaxOperations + 3; ++id) {
    film.publish(Film::of(make_title(id << 32, "News")).latest());
    const Film other = Film::of(make_title(id, fmt::format("Film {}", id)));
    remembered[keys::film(other.key)] = encode(other);
  }
  remembered[keys::film(film.key)] = encode(film);
  make_offer(client_, "server:0", remembered);
  restore_from_nodes(store_.config(), {});
  EXPECT_THAT(entries_under(store_, keys::kFilms), SizeIs(remembered.size()));
  EXPECT_TRUE(std::ranges::includes(entries_under(store_, keys::kIndex), index_of(film)));
}

TEST_F(Limits, AFilmWithTheLongestHistoryTakesNoEditionButCanBeBackedUpAndRetired) {
  const Film film = film_of_bytes(Catalog::kMostHistoryBytes + 100'000);
  write_backup_of(film);
  restore(store_.config(), file_, {});
  const Edition next = Film::of(make_title(2, "News")).latest();
  catalog_.announce(next.asset.id, "News");
  EXPECT_THAT(
      [&] { catalog_.introduce(next.asset.id, film.key, [&](Film& it) { it.publish(next); }, {}); },
      ThrowsMessage<Error>(HasSubstr("history")));
  EXPECT_EQ(back_up(store_.config(), file_).titles, 1);
  EXPECT_EQ(verify_backup(file_).titles, 1);
  catalog_.purge(catalog_.retire("News"));
  EXPECT_THAT(entries_under(store_, keys::kFilms), IsEmpty());
}

TEST_F(Limits, AFilmThatHasSeenTheMostSidecarsTakesNoMoreButCanBeRetired) {
  write_backup_of(film_of_bytes(2 * Catalog::kMostHistoryBytes));
  restore(store_.config(), file_, {});
  EXPECT_THAT([&] { catalog_.amend("News", [](Film& film) { film.seen.insert(1); }); },
              ThrowsMessage<Error>(HasSubstr("history")));
  catalog_.purge(catalog_.retire("News"));
  EXPECT_THAT(entries_under(store_, keys::kFilms), IsEmpty());
}

TEST_F(Limits, AnOrderThatIsOftenExtendedStopsGrowingAndLosesNoExtension) {
  capture::Desk desk(store_.config());
  const capture::Order first = desk.order(
      {.urls = {"udp://239.1.1.1:5000"}, .name = "Final", .length = 3600, .stream_kbps = 6000},
      {{0, {0x7F000001}}});
  capture::Order order;
  for (int each = 0; each < 70; ++each) order = desk.extend("Final", 1);
  EXPECT_THAT(order.extensions(), SizeIs(64));
  EXPECT_EQ(order.until_ms(), first.until_ms() + 70'000);
}

TEST_F(Limits, ABackupIsCalledSoundOnlyIfItRestores) {
  write_backup_of(film_of_bytes(kMaxValueBytes - 1000));
  EXPECT_EQ(verify_backup(file_).titles, 1);
  restore(store_.config(), file_, {});
  catalog_.retire("News");
  EXPECT_THROW(write_backup_of(film_of_bytes(kMaxValueBytes)), Error);
}

TEST_F(Limits, ATitleThatIsHalfUpgradedCountsOnce) {
  const Film film = replaced(0);
  const auto [key, value] = old_entry_of(film.title());
  ArchiveWriter archive(file_);
  archive.add(key, value);
  archive.add(keys::film(film.key), encode(film));
  archive.finish();
  EXPECT_EQ(restore(store_.config(), file_, {}).contents.titles, 1);
}

TEST_F(Limits, AServerWithTheMostFilmsEnrolsAndHasItsDiskOnRecord) {
  ServerEntry server{.address = {0x7F000001, 7410}};
  DiskRecord disk{.label = 1};
  for (std::uint64_t id = 1; id <= kMostAssetsOnAServer; ++id) {
    server.inventory.films.insert(TitleId{~id});
    disk.films.insert(TitleId{~id});
  }
  const Enrolment enrolment(store_.config(), ServerId{0}, server, 600s);
  const DiskRegister disks(store_.config(), ServerId{0}, disk);
  await([&] { return !entries_under(store_, keys::kServers).empty(); });
  await([&] { return !entries_under(store_, keys::kDisks).empty(); });
  EXPECT_TRUE(*catalog_.read_servers().inventories.at(ServerId{0}) == server.inventory);
  EXPECT_TRUE(catalog_.read_disks().at(ServerId{0}) == disk);
}

TEST_F(Limits, AFullBatchOfViewingsWithTheMostBookmarksIsSaved) {
  ViewingRecord record;
  // As many removals as bookmarks are more than a record remembers, and stand for its places too.
  for (std::size_t number = 0; number < 2 * kMaxBookmarks; ++number) {
    const auto frame = static_cast<FrameIndex>(1'000'000 + number);
    if (number < kMaxBookmarks) record.bookmarks.push_back(frame);
    record.edits[frame] = {date_now(), ~number, date_now(), number};
  }
  BatchWriter::Batch batch;
  for (std::size_t key = 0; key < Backlog::kBatchKeys; ++key) {
    BatchWriter::Requests& requests = batch[fmt::format("key/{}", key)];
    requests.kind = {[](std::string_view) {},
                     [](const std::string& name, const std::string&, const std::string& after) {
                       return std::vector<Entry>{{name, after}};
                     }};
    requests.queue.push_back({[&](std::string& value) {
      value = encode(record);
      return [](Time) {};
    }});
  }
  BatchWriter writer(client_);
  // The second request has each value twice, as it was and as it becomes.
  for (BatchWriter::Batch each : {batch, batch}) {
    EXPECT_THAT(writer.commit(each), SizeIs(Backlog::kBatchKeys));
    record.bookmarks.pop_back();
  }
}

TEST_F(Limits, TheMostCountsAndPinsComeBackAfterALossEvenIfSomebodyPinsFirst) {
  flash::StoredPopularity node(store_.config(), kPatience);
  node.amend([](flash::Popularity& popularity) {
    for (std::uint64_t id = 1; id <= flash::Popularity::kMostTracks; ++id) {
      popularity.tracks[{TitleId{id}, Track::kPlay}] = {1, 1, 1, ~0U};
      popularity.pinned.insert(TitleId{id});
      if (id <= flash::Popularity::kMostForecasts) popularity.forecasts[TitleId{id}] = {~0U, 1};
    }
  });
  flash::Popularity expected = *node.read();
  const auto stored = [&] { return *flash::StoredPopularity(store_.config(), kPatience).read(); };

  client_.commit({erase(one_key(keys::kPopularity))});
  node.read();
  EXPECT_TRUE(stored() == expected);

  client_.commit({erase(one_key(keys::kPopularity))});
  const auto pin = [](flash::Popularity& popularity) { popularity.pinned.insert(TitleId{~0ULL}); };
  flash::StoredPopularity(store_.config(), kPatience).amend(pin);
  node.read();
  pin(expected);
  EXPECT_TRUE(stored() == expected);
}

TEST_F(Limits, TheMostUnpinsJustAfterALossAreNotUndone) {
  const auto set_all = [](bool is_pinned) {
    return [is_pinned](flash::Popularity& popularity) {
      for (std::uint64_t id = 1; id <= flash::Popularity::kMostUnpinned + 1; ++id) {
        popularity.set_pinned(TitleId{id}, is_pinned);
      }
    };
  };
  flash::StoredPopularity node(store_.config(), kPatience);
  node.amend(set_all(true));
  node.read();
  client_.commit({erase(one_key(keys::kPopularity))});
  flash::StoredPopularity(store_.config(), kPatience).amend(set_all(false));
  EXPECT_EQ(node.read()->pinned, std::set{TitleId{1}});
}

}  // namespace
}  // namespace kvod::store
