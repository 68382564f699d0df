// kvod backup, restore and titles, as an operator runs them.
#include "service/store/backup/backup.h"

#include <fstream>
#include <future>
#include <random>

#include "film/capture/orders.h"
#include "savers.h"
#include "service/store/backup/archive.h"
#include "service/store/backup/offers.h"
#include "service/store/catalog/catalog.h"
#include "service/store/catalog/directory_file.h"
#include "service/store/catalog/follower.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/level_keys.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/migrations/copies.h"
#include "service/store/migrations/first_level/test_old_title.h"
#include "service/store/migrations/migrations.h"
#include "service/store/test_viewing.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::SizeIs;

constexpr int kOneWithAPosterIn = 50;  // one for each would take a gigabyte

const fs::path kSample = fs::path(KVOD_SOURCE_DIR) / "src/service/store/backup/version-1.sample";

std::string text_of(const fs::path& file) {
  std::ifstream in(file);
  return {std::istreambuf_iterator<char>(in), {}};
}

// Every entry but the file's origin, with titles as this version writes them.
Entries contents_of(const fs::path& file) {
  Entries entries;
  read_archive(file, [&](const std::string& key, const std::string& value) {
    entries[key] = migrate_value(key, value);
  });
  for (const auto key : {keys::kStoreName, keys::kBackedUp}) entries.erase(std::string(key));
  entries.erase(level_key(Level::kFirst));
  migrate_catalog_copy(entries);
  return entries;
}

// Returns all that the command printed.
std::string kvod(const RealStore& store, std::vector<std::string> arguments, int exit_code = 0) {
  arguments.insert(arguments.begin(), KVOD_PROGRAM);
  arguments.insert(arguments.end(), {"--cluster", store.cluster().file});
  const fs::path output = store.scratch("output");
  fs::remove(output);
  EXPECT_EQ(cluster::Process(arguments, output).wait(kPatience), exit_code) << text_of(output);
  return text_of(output);
}

std::map<std::string, std::string> dump(const RealStore& store) {
  std::map<std::string, std::string> entries;
  for (const std::string_view prefix : {keys::kFilms, keys::kIndex, keys::kViewings}) {
    Client(store.config(), kPatience).scan(prefix, 0, [&](const Entry& entry) {
      entries[entry.key] = entry.value;
    });
  }
  return entries;
}

class Backup : public testing::Test {
 protected:
  Backup() { store_.start_all(); }

  RealStore store_{1};
  Client client_{store_.config(), kPatience};
  fs::path file_ = store_.scratch("friday.backup");
};

TEST_F(Backup, RestoresWholeIntoAnEmptyStoreAndNoOther) {
  Catalog(store_.config(), kPatience).publish(std::vector{make_title(1, "A"), make_title(2, "B")});
  kvod(store_, {"titles", "retire", "B"});
  Savers(store_.config(), {.boxes = 900, .reboot_every = 1000}).await_reboots();
  store_.kill(0);  // so that no save is still on its way
  store_.start_all();

  const Json saved = Json::parse(kvod(store_, {"backup", file_, "--json"}));
  EXPECT_EQ(saved["titles"], 2);
  EXPECT_EQ(saved["positions"], 900);
  EXPECT_GE(saved["bookmarks"], 900);
  EXPECT_EQ(fs::status(file_).permissions(), fs::perms::owner_read | fs::perms::owner_write);

  RealStore fresh;
  Json restored = Json::parse(kvod(fresh.start_all(), {"restore", file_, "--json"}));
  EXPECT_EQ(restored["unheard"], Json({"server:0", "access:0"}));
  restored.erase("unheard");
  EXPECT_EQ(restored, saved);
  EXPECT_EQ(dump(fresh), dump(store_));
  EXPECT_THAT(kvod(fresh, {"restore", file_}, 1), HasSubstr("not empty"));
}

TEST_F(Backup, OfAnotherStoreIsReplacedOnlyOnceItOrALaterOneIsRestored) {
  const fs::path earlier = store_.scratch("thursday.backup");
  const fs::path later = store_.scratch("saturday.backup");
  for (const fs::path& file : {earlier, file_, later}) {
    client_.commit({put(std::string(keys::kCaptures) + file.stem().string(), "an order")});
    back_up(store_.config(), file);
    back_up(store_.config(), file);
  }
  RealStore fresh(1);
  fresh.start_all();
  EXPECT_THAT(kvod(fresh, {"backup", file_}, 1), HasSubstr("never restored"));
  restore(fresh.config(), file_);
  EXPECT_THAT(kvod(fresh, {"backup", later}, 1), HasSubstr("never restored"));
  for (const fs::path& file : {earlier, file_, file_}) kvod(fresh, {"backup", file});
}

TEST_F(Backup, IsRefusedWhileNodesRememberOnlyPurgesThatTheStoreLacks) {
  make_offer(client_, "server:0", {{keys::purged(TitleId{7}), encode(TitleId{7})}});
  EXPECT_THAT(kvod(store_, {"backup", file_}, 1), HasSubstr("lost its catalog"));
  restore_from_nodes(store_.config(), {});
  kvod(store_, {"backup", file_});
}

TEST_F(Backup, SixThousandOfTheLargestTitlesComeBackFromTheFileAndFromTheNodes) {
  std::mt19937_64 dice(1);
  std::string poster(150'000, '\0');  // as noise comes out, at the largest size
  std::ranges::generate(poster, [&] { return static_cast<char>(dice()); });
  std::vector<Title> titles;
  Entries remembered;
  for (int number = 0; number < 6000; ++number) {
    Title& title = titles.emplace_back(make_title(dice(), fmt::format("{:200}", number)));
    title.about = {.series = title.name, .rating = title.name, .summary = std::string(4096, 's')};
    for (int label = 0; label < 32; ++label) title.labels.push_back(fmt::format("{:200}", label));
    if (number % kOneWithAPosterIn == 0) {
      title.about.poster = Catalog::checksum_of_poster(poster);
      client_.commit({put(keys::poster(title.id), encode_attachment(poster))});
    }
    remembered[keys::film(title.id)] = encode(Film::of(title));
  }
  Catalog(store_.config(), kPatience).publish(titles);
  EXPECT_EQ(back_up(store_.config(), file_).titles, titles.size());
  const auto before = dump(store_);

  for (const bool from_file : {true, false}) {
    RealStore fresh(1);
    const StoreConfig& config = fresh.start_all().config();
    if (from_file) {
      restore(config, file_);
      EXPECT_EQ(Catalog(config, kPatience).poster(titles[0].id), poster);
    } else {
      Client node(config, kPatience);
      make_offer(node, "server:0", remembered);
      restore_from_nodes(config, {"server:0"});
    }
    EXPECT_TRUE(dump(fresh) == before);
  }
}

TEST_F(Backup, IsOfOneInstantWhileTheStoreChanges) {
  const auto set_all_to = [](Client& client, FrameIndex frame) {
    std::vector<Json> puts;
    for (std::uint64_t subscriber = 1; subscriber <= 50; ++subscriber) {
      puts.push_back(
          put(keys::of(Viewing{SubscriberId{subscriber}, TitleId{1}}), encode(viewing_at(frame))));
    }
    client.commit(puts);
  };
  set_all_to(client_, 0);
  {
    const std::jthread writer([&](const std::stop_token& stop) {
      for (FrameIndex frame = 1; !stop.stop_requested(); ++frame) set_all_to(client_, frame);
    });
    EXPECT_EQ(back_up(store_.config(), file_).positions, 50);
  }
  std::set<std::string> values;
  for (const auto& [key, value] : contents_of(file_)) values.insert(value);
  EXPECT_THAT(values, SizeIs(1));
}

TEST_F(Backup, OutlastsTheOldValuesThatItBeganWith) {
  Savers(store_.config(), {.boxes = 100, .reboot_every = 1000}).await_reboots();
  const std::jthread compactor([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const std::int64_t revision = client_.commit({put("tick", "1")}).revision;
      // Straight to the member: a second try at a compaction would be refused.
      Connection(store_.config(), store_.config().members[0])
          .post("/v3/kv/compaction", Json{{"revision", revision}}.dump(), kPatience);
    }
  });
  EXPECT_EQ(back_up(store_.config(), file_).positions, 100);
  EXPECT_EQ(verify_backup(file_).positions, 100);
}

TEST_F(Backup, AChangeFromBeforeTitlesHadVersionsOutlastsAnOlderBackup) {
  Title title = make_title(1, "A");
  title.retired = true;
  const auto [key, retired] = old_entry_of(title);
  ArchiveWriter archive(file_);
  archive.add(key, retired);
  archive.finish();
  title.retired = false;
  client_.commit({put(key, old_entry_of(title).second)});
  migrate(store_.config(), Level::kFirst);

  Directory unused;
  const Follower::Node node{"access:0", store_.scratch("node")};
  const auto follow = [&](const RealStore& store) {
    return std::make_unique<Follower>(
        store.config(), unused, [](const auto&) {}, [](auto&&...) {}, node);
  };
  const auto has_a_version = [&] {
    const std::optional<Entries> kept = DirectoryFile(node.folder / "catalog", false).read();
    return kept && decode_film(kept->at(keys::film(title.id))).version > 0;
  };
  auto follower = follow(store_);
  const Time give_up = std::chrono::steady_clock::now() + kPatience;
  while (!has_a_version() && std::chrono::steady_clock::now() < give_up) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  follower.reset();

  RealStore fresh(1);
  follower = follow(fresh.start_all());
  EXPECT_THAT(restore(fresh.config(), file_, {node.name}).changes.changed, SizeIs(1));
  EXPECT_TRUE(Catalog(fresh.config(), kPatience).find("A"));
}

TEST_F(Backup, ADamagedFileWritesNothing) {
  std::string bytes = text_of(kSample);
  bytes[bytes.size() - 40] ^= 1;
  std::ofstream(file_) << bytes;
  EXPECT_THAT(kvod(store_, {"restore", file_}, 1), HasSubstr("is damaged"));
  EXPECT_THAT(dump(store_), SizeIs(0));
  EXPECT_THAT(kvod(store_, {"restore", kSample}), HasSubstr("Restored 2 titles"));
}

TEST_F(Backup, AnInterruptedRestoreIsFinishedOnlyByItsOwnFile) {
  back_up(store_.config(), file_);
  std::vector<Json> start;
  const std::string digest = read_archive(kSample, [&](const auto& key, const auto& value) {
    if (start.empty()) start.push_back(put(key, value));
  });
  start.push_back(put(keys::kRestoring, digest));
  client_.commit(start);
  migrate(store_.config(), Level::kFirst);  // as the guards do after such a release

  EXPECT_THAT(kvod(store_, {"backup", store_.scratch("half")}, 1), HasSubstr("being restored"));
  EXPECT_THAT(kvod(store_, {"restore", file_}, 1), HasSubstr("part of another backup"));
  kvod(store_, {"restore", kSample});
  back_up(store_.config(), file_);
  EXPECT_EQ(contents_of(file_), contents_of(kSample));
}

TEST_F(Backup, ARestoreThatFailsInItsLastStepCanBeRunAgain) {
  EXPECT_THROW(restore(store_.config(), kSample, {}, [](const auto&) { throw Error("cut off"); }),
               Error);
  EXPECT_THAT(kvod(store_, {"titles", "retire", "Amélie"}, 1), HasSubstr("being restored"));
  EXPECT_THAT(kvod(store_, {"restore", kSample}), HasSubstr("Restored 2 titles"));
}

TEST_F(Backup, ARestoreWhoseStoreIsEmptiedUnderItFailsAndLeavesTheNewOneEmpty) {
  auto restored = std::async(std::launch::async, [&] {
    restore(store_.config(), kSample, {"server:0"});  // whom it awaits once the positions are in
  });
  await([&] { return !client_.read_all(keys_under(keys::kViewings)).empty(); });
  store_.kill(0);
  store_.wipe(0);
  store_.start_all();
  make_offer(client_, "server:0", {});
  EXPECT_THROW(restored.get(), Error);
  EXPECT_THAT(dump(store_), SizeIs(0));
  EXPECT_THAT(kvod(store_, {"restore", kSample}), HasSubstr("Restored 2 titles"));
}

TEST_F(Backup, TitlesAreListedRetiredAndPurged) {
  restore(store_.config(), kSample);
  const auto titles = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), "titles");
    arguments.emplace_back("--json");
    return Json::parse(kvod(store_, arguments))["titles"];
  };
  EXPECT_EQ(titles({})[0], Json::parse(R"({"id": "0000000000000abc", "name": "Amélie",
      "duration_s": 7200.0, "frames": 180000, "fps": 25.0, "audio_tracks": ["fra", "eng"],
      "missing_s": 0.0, "channel": null, "aired_at": null,
      "copies": 0, "copies_under_way": 0, "least_copies": 3, "servers": [], "lost": false,
      "film_id": "Amélie", "aliases": [], "state": "unknown",
      "labels": [], "retired": false, "series": "", "season": 0, "episode": 0, "rating": "",
      "summary": "", "poster": false, "subtitles": [], "licence_opens": null, "licence_closes": null,
      "codec": "h264", "width": null, "height": null, "rate_kbps": 6000, "protection": null,
      "captions": [], "renditions": [], "audio": [
        {"language": "fra", "codec": "aac", "channels": 0, "described": false, "role": "main"},
        {"language": "eng", "codec": "aac", "channels": 0, "described": false, "role": "main"}]})"));
  EXPECT_THAT(kvod(store_, {"titles", "list"}), testing::ContainsRegex("2:00:00.*Amélie"));
  EXPECT_THAT(kvod(store_, {"titles", "retire", "Amelie"}, 1), HasSubstr("no title named"));
  EXPECT_EQ(titles({"retire", "Amélie"})[0]["retired"], true);
  EXPECT_THAT(titles({"purge"}), SizeIs(2));
  EXPECT_THAT(titles({"list"}), SizeIs(0));
}

capture::Order order_for_the_news() {
  capture::Order order;
  order.set_id(7);
  order.set_name("News");
  order.set_key(std::string(sizeof(Key), 'k'));
  order.add_feeds();
  order.set_from_ms(1'800'000'000'000);
  order.set_until_ms(order.from_ms() + 60'000);
  return order;
}

TEST(OrdersToRecord, StayCalledOffThoughARecorderThatMissedThatHasHeardTheProgramme) {
  capture::Order order = order_for_the_news();
  RealStore store(1);
  capture::Orders orders(store.start_all().config());
  orders.add(order);
  orders.amend(order.id(), [](capture::Order& own) { own.set_call_off(capture::Order::FINAL); });
  orders.erase(order.id());  // as in a new store, to which the nodes have given only the mark
  order.mutable_feeds(0)->set_held_since_ms(order.from_ms());
  orders.add(order);
  EXPECT_EQ(orders.find(order.id()).value().call_off(), capture::Order::FINAL);
}

TEST(OrdersToRecord, KeepACallOffOfTheFifthReleaseFinal) {
  capture::Order order = order_for_the_news();
  order.set_call_off(capture::Order::UNLESS_HEARD);  // its `called_off`
  order.set_was_void(true);
  RealStore store(1);
  capture::Orders orders(store.start_all().config());
  orders.add(order);
  EXPECT_EQ(orders.find(order.id()).value().call_off(), capture::Order::FINAL);
}

TEST(OrdersToRecord, ArePutBackByRecordersOnlyOnceARestoreFromTheNodesHasWrittenTheCatalog) {
  RealStore fresh(1);
  Client client(fresh.start_all().config(), kPatience);
  const Title title = make_title(1, "A film");
  make_offer(client, "server:0", {{keys::film(title.id), encode(Film::of(title))}});
  restore_from_nodes(fresh.config(), {"server:0"});
  capture::Orders orders(fresh.config());
  EXPECT_TRUE(orders.were_restored());

  std::string sign;  // as it was when the film came
  client.scan(keys::kRebuilt, client.read(keys::film(title.id)).value().revision,
              [&](const Entry& entry) { sign = entry.value; });
  client.commit({put(keys::kRebuilt, sign)});
  EXPECT_FALSE(orders.were_restored());
}

// Recorders act on an order at once. They would record one that was called off, and would take an
// edition that is not back yet for erased, and then forget its `--keep`.
void restore_an_order_that_was_called_off(capture::Order::CallOff how) {
  const capture::Order order = order_for_the_news();
  RealStore lost(1);
  capture::Orders orders(lost.start_all().config());
  orders.add(order);
  Catalog(lost.config(), kPatience).publish(make_title(1, "A film"));
  back_up(lost.config(), lost.scratch("backup"));
  orders.amend(order.id(), [how](capture::Order& stored) { stored.set_call_off(how); });

  RealStore fresh(1);
  Client client(fresh.start_all().config(), kPatience);
  // The nodes remember its mark.
  Client(lost.config(), kPatience).scan(keys::kPurged, 0, [&](const Entry& mark) {
    client.commit({put(mark.key, mark.value)});
  });
  EXPECT_THAT(kvod(fresh, {"restore", lost.scratch("backup")}), HasSubstr("News"));
  EXPECT_EQ(capture::Orders(fresh.config()).find(order.id()).value().call_off(), how);
  const std::string key = capture::Orders::key_of(order.id());
  const std::int64_t before = client.read(key).value().revision - 1;
  const auto count_before = [&](std::string_view prefix) {
    int count = 0;
    client.scan(prefix, before, [&](const Entry&) { ++count; });
    return count;
  };
  EXPECT_EQ(count_before(keys::kCaptures), 0);
  EXPECT_EQ(count_before(keys::kFilms), 1);
}

TEST(OrdersToRecord, AreRestoredAfterTheCatalogAndNeverAsWaitingIfTheyWereCalledOff) {
  for (const auto how : {capture::Order::UNLESS_HEARD, capture::Order::FINAL}) {
    SCOPED_TRACE(static_cast<int>(how));
    restore_an_order_that_was_called_off(how);
  }
}

}  // namespace
}  // namespace kvod::store
