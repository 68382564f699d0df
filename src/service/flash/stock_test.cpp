#include "service/flash/stock.h"

#include <gmock/gmock.h>

namespace kvod::flash {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr ByteCount kSize = from_stream_seconds(120);

constexpr ByteCount kLargeDrive = from_stream_seconds(5e6);  // may be written at 139 streams

TrackId play(int title) { return {TitleId(title), Track::kPlay}; }

// A node with no server, so that a viewer is granted only what is on its flash.
class StockTest : public testing::Test, sharing::Streams, sharing::AccessEffects {
 protected:
  StockTest() {
    for (int id = 1; id <= 200; ++id) {
      directory.put(
          {.id = TitleId(id), .name = std::to_string(id), .timeline = {.extent = {.end = 3000}}});
    }
  }

  static Ranking titles(int from, int until) {
    Ranking ranking;
    for (int id = from; id < until; ++id) ranking.push_back(play(id));
    return ranking;
  }

  void hold(const Ranking& tracks) {
    for (const TrackId id : tracks) stock.add(now, id, kSize);
  }

  // Returns how many it has written.
  int follow_for(Duration time, const Ranking& ranking) {
    int written = 0;
    for (const Time end = now + time; now < end; now += 1min) {
      stock.follow(now, ranking);
      EXPECT_LE(stock.used(), stock.capacity());
      for (; !stock.fills().empty(); ++written) {
        stock.add(now, stock.fills().begin()->first, kSize);
      }
    }
    return written;
  }

  void watch(int title) {
    policy.open(now, ViewerId{++viewers}, *directory.find(TitleId(title)),
                sharing::Standing::kAdmitted, {.buffer = from_stream_seconds(8)}, {.number = 1});
  }

  Time now{1h};
  Directory directory;
  sharing::AccessPolicy policy{
      {.streams = from_streams(1000), .synch_buffer = from_stream_seconds(100)}, *this, *this};
  std::vector<TrackId> erased;
  Stock stock{100 * kSize, directory, policy, [this](TrackId id) { erased.push_back(id); }};
  std::uint32_t viewers = 0;
  int grants = 0;

 private:
  void open(Time, StreamId, TitleId, Track, Phase) override {}
  void ride(Time, StreamId, sharing::RiderId, const BlockSet&) override {}
  void close(Time, StreamId) override {}
  void drop(Time, sharing::RiderId) override {}
  void lease_start(Time, sharing::RiderId, Rate, Time) override {}
  void lease_asks(Time, sharing::RiderId, Rate) override {}
  void show(sharing::RiderId, Phase) override {}
  void send(ServerId, const sharing::ToServer&) override {}
  std::vector<ServerId> holders(TitleId) const override { return {}; }
  void granted(Time, ViewerId, std::uint32_t) override { ++grants; }
  void refused(Time, ViewerId, std::string_view) override {}
  void crowded_out(Time, ViewerId) override {}
};

TEST_F(StockTest, ATitleOnFlashNeedsNoServer) {
  hold(titles(1, 2));
  watch(2);
  EXPECT_EQ(grants, 0);
  watch(1);
  EXPECT_EQ(grants, 1);
}

TEST_F(StockTest, NoDayWritesMoreThanThreeTenthsOfTheDrive) {
  EXPECT_EQ(follow_for(10min, titles(1, 101)), 10);
  EXPECT_EQ(follow_for(24h - 10min, titles(1, 101)), 19);
  EXPECT_EQ(follow_for(24h, titles(101, 201)), 20);
}

TEST_F(StockTest, TheLeastWatchedMakesRoomAndOnlyWhenItIsNeeded) {
  hold(titles(1, 101));
  follow_for(1h, {});
  EXPECT_THAT(erased, IsEmpty());
  Ranking ranking = titles(1, 101);
  ranking.insert(ranking.begin(), play(150));
  EXPECT_EQ(follow_for(1h, ranking), 1);
  EXPECT_THAT(erased, ElementsAre(play(100)));
}

TEST_F(StockTest, ASmallerDriveKeepsTheBest) {
  hold(titles(1, 5));
  stock.set_capacity(2.5 * kSize);
  follow_for(1min, titles(1, 5));
  EXPECT_THAT(stock.held(), ElementsAre(Key(play(1)), Key(play(2))));
}

TEST_F(StockTest, ARetiredTitleGoesWithItsLastViewerAndAPurgedOneAtOnce) {
  hold(titles(1, 4));
  watch(1);
  watch(2);
  Title retired = *directory.find(TitleId{1});
  retired.retired = true;
  directory.put(retired);
  directory.erase(TitleId{2});
  directory.purged.insert(TitleId{2});
  directory.erase(TitleId{3});  // as when the store has been emptied
  follow_for(1min, titles(1, 4));
  EXPECT_THAT(erased, ElementsAre(play(2)));
  policy.close(now, ViewerId{1});
  follow_for(1min, titles(1, 4));
  EXPECT_THAT(stock.held(), ElementsAre(Key(play(3))));
}

TEST_F(StockTest, TitlesThatNoServerSendsDoNotHoldUpTheRest) {
  stock.follow(now, titles(1, 5));
  stock.follow(now + 6min, titles(1, 5));
  EXPECT_THAT(stock.fills(), ElementsAre(Key(play(3)), Key(play(4))));
  EXPECT_NEAR(to_stream_seconds(stock.allowance().owed(now + 6min)), to_stream_seconds(2 * kSize),
              1);
}

TEST_F(StockTest, OnlyWhatDoesNotPassIsOrdered) {
  using enum Stock::Fill::Way;
  const auto way_of = [this](int title) { return stock.fills().at(play(title)).way; };
  stock.set_capacity(kLargeDrive);
  stock.follow(now, titles(1, 101));
  EXPECT_EQ(std::tuple(way_of(1), way_of(2)), std::tuple(kInPassing, kInPassing));
  stock.received(now, play(1), BlockRange{0, 200});
  stock.follow(now + 10s, titles(1, 101));
  EXPECT_EQ(std::tuple(way_of(1), way_of(2)), std::tuple(kInPassing, kOrdered));
  stock.add(now, play(2), kSize);
  stock.follow(now + 20s, titles(1, 101));
  EXPECT_EQ(way_of(1), kOrdered);
}

TEST_F(StockTest, APremiereIsOrderedAtOnce) {
  stock.set_capacity(kLargeDrive);
  hold(titles(2, 101));
  stock.follow(now, titles(1, 101));
  EXPECT_EQ(stock.fills().at(play(1)).way, Stock::Fill::Way::kOrdered);
}

TEST_F(StockTest, NoFillBeginsWhileTheDriveWritesAsFastAsItMay) {
  Title long_one = *directory.find(TitleId{1});
  long_one.timeline.extent.end *= 10;
  directory.put(long_one);
  Stock large(kLargeDrive, directory, policy, [](TrackId) {});
  large.follow(now, titles(1, 101));
  EXPECT_EQ(large.fills().size(), 4) << "each may take 32 streams";
  large.received(now, play(1), BlockRange{0, 2400});
  large.follow(now + 10s, titles(1, 101));
  EXPECT_EQ(large.fills().size(), 4) << "the first takes 115";
}

TEST_F(StockTest, AFillInPassingEndsWhenItsTitleSlipsDownTheRanking) {
  stock.set_capacity(kLargeDrive);
  stock.follow(now, titles(1, 101));
  stock.follow(now + 10s, titles(2, 101));
  EXPECT_THAT(erased, ElementsAre(play(1)));
}

TEST_F(StockTest, ASlowDriveLeavesItsMostWatchedTitlesToTheServers) {
  hold(titles(1, 4));
  for (const int title : {1, 1, 1, 2, 2, 3}) watch(title);
  stock.count_viewers(now);
  stock.serve_at_most(now, 4);
  EXPECT_EQ(std::tuple(stock.serves(play(1)), stock.viewers()), std::tuple(false, 3));
  stock.serve_at_most(now, 6);
  EXPECT_FALSE(stock.serves(play(1))) << "one more viewer would send it back";
  stock.serve_at_most(now, 7);
  EXPECT_TRUE(stock.serves(play(1)));
  EXPECT_THAT(erased, IsEmpty());
}

}  // namespace
}  // namespace kvod::flash
