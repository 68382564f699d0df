#include <future>

#include "real_store.h"
#include "service/store/backup/archive.h"
#include "service/store/backup/backup.h"
#include "service/store/catalog/catalog.h"
#include "service/store/etcd/level_keys.h"
#include "service/store/etcd/router.h"
#include "service/store/migrations/first_level/test_old_title.h"
#include "service/store/migrations/first_level/test_old_values.h"
#include "service/store/migrations/migrations.h"
#include "service/store/moves/rebalance.h"
#include "service/store/sessions/etcd_session_store.h"
#include "service/store/sessions/pack.h"

namespace kvod::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// A store whose guards have given it its level, so that they leave the old data to the test.
class OldStore {
 public:
  static constexpr std::uint64_t kViewers = 600;
  static constexpr std::uint64_t kOldTitles = 120;
  static constexpr TitleId kFilm{1000};

  enum class Start : std::uint8_t { kWhole, kUnsplit };

  // Unsplit, only group 0 runs, and has every subscriber.
  explicit OldStore(std::size_t groups, Start start = Start::kWhole)
      : real(1, groups), is_split_(start == Start::kWhole) {
    if (!is_split_) {
      real.start(0);
      return;
    }
    real.start_all();
    await([&] { return has_level(); });
  }

  bool has_level() { return !first.read_all(keys_under(kLevelKeys)).empty(); }

  // Subscriber N is at frame N. Every third has that in a pack.
  void fill() {
    std::vector<Json> puts{put(
        keys::film(kFilm), fourth_release_value_of(Film::of(make_title(raw(kFilm), "Fourth"))))};
    for (std::uint64_t id = 1; id <= kOldTitles; ++id) {
      const auto [key, value] = old_entry_of(make_title(id, std::to_string(id)));
      puts.push_back(put(key, value));
    }
    first.commit(puts);
    const auto fill_group = [&](Client& group, const Slices& slices) {
      puts.clear();
      for (std::uint64_t n = 1; n <= kViewers; ++n) {
        if (!slices[slice_of(SubscriberId{n})]) continue;
        const std::string key = keys::of(Viewing{SubscriberId{n}, kFilm});
        const std::string old =
            (n % 2 == 0 ? second_release_viewing : third_release_viewing)(FrameIndex(n));
        const std::string pack = keys::pack_of(key);
        puts.push_back(n % 3 == 0 ? put(pack, close_pack(pack, {{key, old}})) : put(key, old));
      }
      group.commit(puts);
    };
    is_split_ ? router.in_every_slice(fill_group) : fill_group(first, Slices().set());
  }

  // `later` is a subscriber who has saved since.
  void expect_whole(std::uint64_t later = 0) {
    const Entries viewings = unpacked(router.read_all(keys_under(keys::kViewings)));
    EXPECT_THAT(viewings, SizeIs(kViewers));
    for (const auto& [key, value] : viewings) {
      const std::uint64_t n = raw(keys::subscriber_in(key));
      const ViewingRecord record = decode_viewing(value);
      EXPECT_EQ(record.places.frame(), FrameIndex(n == later ? n + kViewers : n));
      EXPECT_THAT(record.bookmarks, ElementsAre(n - 1));
    }
    Catalog catalog(real.config(), kPatience);
    EXPECT_THAT(catalog.read().titles(), SizeIs(kOldTitles + 1));
    for (std::uint64_t id = 1; id <= kOldTitles; ++id) {
      EXPECT_EQ(catalog.find(std::to_string(id)).value().id, TitleId{id});
    }
    EXPECT_THAT(first.read_all(keys_under(keys::kOldTitles)), IsEmpty());
  }

  RealStore real;
  Client first{real.config(), kPatience};
  Router router{real.config(), kPatience};

 private:
  bool is_split_;
};

// Each run is cut off a little later than the last, so some are in each of the steps.
TEST(Migration, LosesNothingWhereverItIsCutOffAndChangesNothingWhenRepeated) {
  OldStore store(3);
  rebalance(store.real.config());
  store.fill();
  bool is_done = false;
  for (Duration life = 1ms; !is_done; life += life / 3) {
    std::jthread run([&](const std::stop_token& stop) {
      try {
        migrate(store.real.config(), Level::kFirst, stop);
        is_done = true;
      } catch (const Error&) {
        EXPECT_TRUE(stop.stop_requested());
      }
    });
    std::this_thread::sleep_for(life);
  }
  store.expect_whole();

  const auto revisions = [&] {
    std::vector<std::int64_t> all;
    for (const auto& range : {store.router.read_all(keys_under(keys::kViewings)),
                              store.first.read_all(keys_under(keys::kFilms))}) {
      for (const Entry& entry : range) all.push_back(entry.revision);
    }
    return all;
  };
  const std::vector<std::int64_t> before = revisions();
  migrate(store.real.config(), Level::kFirst);
  EXPECT_EQ(revisions(), before);
}

TEST(Migration, RunsBesideItselfAndAMoveOfSubscribers) {
  OldStore store(3, OldStore::Start::kUnsplit);
  store.fill();
  const auto run = [&] { migrate(store.real.config(), Level::kFirst); };
  store.real.start_all();
  await([&] { return read_deed(store.first, 0, 3).held().all(); });
  std::vector<std::future<void>> runs;
  runs.push_back(std::async(std::launch::async, run));
  rebalance(store.real.config(), [&](const Transfer&) {
    if (runs.size() < 3) runs.push_back(std::async(std::launch::async, run));
  });
  for (std::future<void>& each : runs) each.get();
  store.expect_whole();
}

TEST(Migration, IsMadeByTheGuardsOfAStoreWithNoLevelAndCommandsWaitForIt) {
  OldStore store(1);
  store.fill();
  store.first.commit({erase(keys_under(kLevelKeys))});
  EXPECT_TRUE(Catalog(store.real.config(), kPatience).find("7"));
  await([&] { return store.has_level(); });
  store.expect_whole();
}

TEST(Migration, ASaveWaitsForItAndOverwritesNothing) {
  OldStore store(1);
  store.fill();
  io::Loop loop;
  EtcdSessionStore node(store.real.config(), loop.poster(), [](Viewing) { return ""; });
  std::set<std::uint64_t> answered;
  const auto save = [&](std::uint64_t n) {
    const Date now = date_now() + 1s;
    node.save({.viewing = {SubscriberId{n}, OldStore::kFilm},
               .session = 9,
               .began = now,
               .sequence = 1,
               .frame = FrameIndex(n + OldStore::kViewers),
               .date = now},
              [&, n](Time, SaveOutcome) { answered.insert(n); });
  };
  const std::string key = keys::of(Viewing{SubscriberId{5}, OldStore::kFilm});
  const std::string old = store.first.read(key).value().value;
  constexpr std::uint64_t kNewcomer = 1'000'000;
  save(5);
  save(kNewcomer);
  run_until(loop, [&] { return answered.contains(kNewcomer); });
  EXPECT_THAT(answered, ElementsAre(kNewcomer));
  EXPECT_EQ(store.first.read(key).value().value, old);

  store.first.commit({erase(keys_under(keys::viewings_of(SubscriberId{kNewcomer})))});
  migrate(store.real.config(), Level::kFirst);
  run_until(loop, [&] { return answered.contains(5) || (save(5), false); });
  store.expect_whole(5);
}

TEST(Migration, IsMadeByARestoreToo) {
  OldStore store(1);
  store.fill();
  const std::filesystem::path file = store.real.scratch("backup");
  ArchiveWriter archive(file);
  for (const std::string_view prefix : {keys::kViewings, keys::kOldTitles, keys::kFilms}) {
    store.first.scan(prefix, 0, [&](const Entry& one) { archive.add(one.key, one.value); });
  }
  archive.finish();
  OldStore fresh(1);
  EXPECT_EQ(restore(fresh.real.config(), file, {}).contents.positions, OldStore::kViewers);
  fresh.expect_whole();
}

TEST(Migration, SetsATitleThatCannotBeReadAside) {
  OldStore store(1);
  store.fill();
  Title broken = make_title(999, "No frames");
  broken.timeline.rate_num = 0;
  const auto [key, value] = old_entry_of(broken);
  store.first.commit({put(key, value)});
  migrate(store.real.config(), Level::kFirst);
  store.expect_whole();
  EXPECT_EQ(store.first.read("unreadable/" + key).value().value, value);
}

}  // namespace
}  // namespace kvod::store
