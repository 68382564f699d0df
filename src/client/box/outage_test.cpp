// What a session is billed for, and when its grant holds, through outages and short cuts.
#include <gtest/gtest-spi.h>

#include "client/box/test_household.h"

namespace kvod::box::test {
namespace {

using access::test::kFilm;

class Outage : public Household {
 protected:
  void retire_film() {
    Title film = *directory.find(kFilm);
    film.retired = true;
    directory.put(film);
  }
  Seconds billed() { return to_seconds(records().back().sent()); }
  Seconds error_of_a_record_after_a_cold_start(Duration of_the_clock) {
    nodes[0].start_before_the_store(of_the_clock);
    memory().available = false;
    run(3s);
    const Time opened = now;
    Home& home = switch_on(0);
    memory().available = true;
    nodes[0].reach_store(true);
    run(5s);
    home.box.close(now);
    run(5s);
    return to_seconds(records().at(0).name.began.time_since_epoch()) - to_seconds(opened);
  }
};

class OutageOfTheStore : public Outage {
 protected:
  void reach_store(bool reachable) {
    for (Node& one : nodes) one.reach_store(reachable);
  }
  void restart_nodes() {
    for (Node& one : nodes) one.start();
  }
};

TEST_F(OutageOfTheStore, LosesNoRecordThoughTheNodesRestartTwiceAndTheBoxIsGone) {
  reach_store(false);
  Home& home = switch_on(0);
  run(20s);
  home.box.close(now);
  run(200ms);
  home.stopped = true;
  for (int restarts = 0; restarts < 2; ++restarts, run(5s)) restart_nodes();
  ASSERT_THAT(records(), testing::IsEmpty());
  reach_store(true);
  run(5s);
  ASSERT_EQ(records().size(), 1);
  EXPECT_EQ(records()[0].end, store::SessionEnd::kQuit);
  EXPECT_NEAR(billed(), seen_by(home), 1);
  for (const Node& one : nodes) EXPECT_THAT(one.outbox.kept, testing::IsEmpty());
}

TEST_F(OutageOfTheStore, EndsNoRecordOfABoxThatPlaysOnThroughARestart) {
  reach_store(false);
  Home& home = switch_on(0);
  run(10s);
  restart_nodes();
  run(10s);
  reach_store(true);
  run(5s);
  ASSERT_EQ(records().size(), 1);
  EXPECT_EQ(records()[0].end, store::SessionEnd::kNotYet);
  home.box.close(now);
  run(5s);
  EXPECT_NEAR(billed(), seen_by(home), 1);
}

TEST_F(OutageOfTheStore, LeavesARecordOfABoxThatLostPowerWithItsNode) {
  reach_store(false);
  Home& home = switch_on(0);
  run(70s);
  home.stopped = true;
  restart_nodes();
  reach_store(true);
  run(5s);
  ASSERT_EQ(records().size(), 1);
  EXPECT_EQ(records()[0].end, store::SessionEnd::kLost);
  EXPECT_NEAR(billed(), 60, 2);
}

TEST_F(OutageOfTheStore, IsAllThatMakesANodeWriteToItsOutbox) {
  Home& home = switch_on(0);
  for (int beat = 0; beat < 300; ++beat, run(50ms)) {
    if (beat == 150) home.box.close(now);
    ASSERT_THAT(nodes[0].outbox.kept, testing::IsEmpty());
  }
}

TEST_F(Outage, OfEveryServerIsNotBilled) {
  Home& home = switch_on(0);
  run(8s);
  for (access::test::Server& server : servers) server.stopped = true;
  run(40s);
  home.box.close(now);
  run(5s);
  EXPECT_NEAR(billed(), seen_by(home), 1);
}

TEST_F(Outage, OfEveryServerIsNotPaidForByFilmThatWasSkipped) {
  Home& home = switch_on(0);
  const auto skip_about = [&] {
    for (int skips = 0; skips < 8; ++skips, run(2s)) home.box.skip(now, 30);
  };
  skip_about();
  for (access::test::Server& server : servers) server.stopped = true;
  run(40s);
  for (access::test::Server& server : servers) server.stopped = false;
  run(5s);
  skip_about();
  home.box.close(now);
  run(5s);
  EXPECT_NEAR(billed(), seen_by(home), 2);
  Duration counted{};
  for (const auto& [arrived, sent] : memory().reports().begin()->second.sent_by_stay) {
    counted += sent;
  }
  EXPECT_GT(to_seconds(counted), 0.9 * seen_by(home)) << "without the box's word";
}

TEST_F(Outage, OfALinkThatFlapsBillsNoFilmTwice) {
  for (const Duration cut : {700ms, 1500ms, 3000ms}) {
    Home& home = switch_on(0);
    for (int flap = 0; flap < 2; ++flap) {
      run(5s);
      cut_off(nodes[0], cut);
      run(20s);
    }
    home.box.close(now);
    run(5s);
    ASSERT_GE(records().back().moves, 2);
    EXPECT_NEAR(billed(), seen_by(home), 1) << to_seconds(cut);
  }
}

TEST_F(Outage, OfAMomentLeavesTheLimitOnScreensInForce) {
  const Home& first = switch_on(0, auth::Terms{1, 1});
  run(3s);
  cut_off(nodes[0], 700ms);
  run(25s);
  ASSERT_EQ(nodes[0].status().sessions, 1);
  switch_on(1, auth::Terms{2, 1}, 0, 4s);
  EXPECT_EQ(first.ending, CloseReason::kDisplaced);
}

TEST_F(Outage, OfABoxDoesNotReviveTheGrantThatItsScreenHasClosed) {
  Home& frozen = switch_on(0);
  frozen.stopped = true;
  retire_film();
  run(15s);
  Home& other = switch_on(1, {}, std::nullopt, 3s);
  ASSERT_TRUE(plays(other));
  other.box.close(now);
  run(2s);
  frozen.stopped = false;
  run(5s);
  EXPECT_EQ(frozen.ending, CloseReason::kDisplaced);
}

TEST_F(Outage, ThatLosesTheStoresWordOfACloseDoesNotReviveTheGrant) {
  Home& home = switch_on(0);
  for (Node& one : nodes) one.reach_store(false);
  home.box.close(now);
  run(500ms);
  home.stopped = true;
  run(10s);
  for (Node& one : nodes) one.start();
  for (Node& one : nodes) one.reach_store(true);
  retire_film();
  run(5s);
  const Home& again = switch_on(1, {}, std::nullopt, 3s);
  EXPECT_EQ(again.refusal, Refusal::kNoSuchTitle);
}

TEST_F(Outage, ThatRestoresAnEarlierCloseDoesNotReviveALaterGrant) {
  switch_on(0).box.close(now);
  run(2s);
  const store::MemoryStore backup = memory();
  Home& later = switch_on(0);
  later.box.close(now);
  run(5s);
  memory() = backup;
  retire_film();
  Options its = options(1);
  its.token = token({});
  Home& again = homes.emplace_back(*this, its);
  again.box.reopen(now, {kFilm, later.grants.at(0)}, 0, Opening::kReconnect);
  run(3s);
  EXPECT_TRUE(again.refusal);
}

TEST_F(Outage, OfABoxLeavesItAGrantThatNobodyHasEnded) {
  Home& frozen = switch_on(0);
  frozen.stopped = true;
  retire_film();
  run(15s);
  frozen.stopped = false;
  run(10s);
  EXPECT_EQ(frozen.box.state(), State::kPlaying);
}

TEST_F(Outage, OfAPausedBoxKeepsTheExtensionOfItsGrant) {
  Options its = options();
  its.token = token({}, 1000h);
  Home& paused = watch(its);
  run(3s);
  paused.box.pause(now);
  run(2s);
  now += 11h + 30min;
  run(10s);
  retire_film();
  now += 1h;
  run(10s);
  ASSERT_EQ(paused.box.state(), State::kPaused);
  paused.stopped = true;
  its.seed += 100;
  const Home& rebooted = watch(its, std::nullopt);
  run(4s);
  EXPECT_TRUE(plays(rebooted));
}

TEST_F(Outage, OfTheStoreAtAColdStartLetsNoWrongClockLoseOrDoubleARecord) {
  now += 2000h;
  const auto kept = [this] {
    const store::Date date(floor<std::chrono::milliseconds>(now.time_since_epoch()));
    return std::ranges::count_if(records(), [&](const store::SessionReport& record) {
      return record.name.began >= store::days_before(date, access::Config().records_days);
    });
  };
  for (const Duration error : {-1440h, -1h, 1h, 1440h}) {
    for (const auto& [quits_in_the_outage, is_outvoted] :
         {std::pair{false, true}, {true, true}, {false, false}, {true, false}}) {
      servers[1].stopped = !is_outvoted;
      nodes[0].start_before_the_store(error);
      memory().available = false;
      run(3s);
      const auto before = kept();
      Options its = options();
      its.token = token({}, 10'000h);
      Home& home = watch(its);
      run(5s);
      EXPECT_TRUE(plays(home));
      if (quits_in_the_outage) home.box.close(now);
      run(3s);
      memory().available = true;
      nodes[0].reach_store(true);
      run(20s);
      home.box.close(now);
      run(10s);
      EXPECT_EQ(kept(), before + 1) << error / 1h << " h, " << quits_in_the_outage;
    }
  }
}

TEST_F(Outage, OfTheStoreAtAColdStartLetsNoWrongClockMisdateARecord) {
  EXPECT_NEAR(error_of_a_record_after_a_cold_start(1h), 0, 1);
  EXPECT_EQ(records().size(), 1);
}

TEST_F(Outage,
       ExpectedToFailOfTheStoreAtAColdStartLetsNoWrongClockMisdateARecordBesideALoneServer) {
  servers[1].stopped = true;
  const Seconds error = error_of_a_record_after_a_cold_start(1h);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(error, 0, 1), "error");
}

TEST_F(Outage, OfTheStoreDropsNoBookmark) {
  Home& home = switch_on(0);
  memory().available = false;
  for (std::size_t count = 0; count < kMaxBookmarks; ++count, run(200ms)) {
    home.box.bookmark(now);
  }
  memory().available = true;
  run(20s);
  home.box.close(now);
  run(2s);
  const std::size_t kept = switch_on(0, {}, std::nullopt).bookmarks.size();
  EXPECT_EQ(kept, kMaxBookmarks);
}

TEST_F(Outage, OfTheStoreLetsNoResumeOvertakeItsBoxsOwnClose) {
  for (Duration delay{}; delay < 600ms; delay += 50ms) {
    Home& home = switch_on(0, {}, 0, 4s + delay);
    const FrameIndex left_at = home.frames.back().second;
    memory().available = false;
    home.box.close(now);
    run(delay);
    home.frames.clear();
    home.box.open(now, "film", std::nullopt);
    run(700ms);
    memory().available = true;
    run(3s);
    ASSERT_FALSE(home.frames.empty());
    EXPECT_NEAR(home.frames.front().second, left_at, 1) << delay / 1ms;
    home.box.close(now);
    run(1s);
  }
}

TEST_F(Outage, OfTheStoreKeepsThePlaceOfAViewerWhoQuits) {
  Home& home = switch_on(0);
  memory().available = false;
  run(20s);
  const FrameIndex left_at = home.frames.back().second;
  home.box.close(now);
  run(20s);
  memory().available = true;
  run(20s);
  const Home& again = switch_on(0, {}, std::nullopt);
  ASSERT_FALSE(again.frames.empty());
  const FrameIndex resumed_at = again.frames.front().second;
  EXPECT_NEAR(resumed_at, left_at, 1);
}

TEST_F(Outage, OfTheStoreKeepsTheLastPlaceAndBookmarkForAResumeThatWaitsForItsEnd) {
  for (std::size_t node = 0; node < nodes.size(); ++node) {
    Home& home = switch_on(0, {}, 3000 * (node + 1));
    // A store that is only silent does not tell its nodes when it is back.
    bool& store_works = node == 0 ? memory().available : store_answers;
    store_works = false;
    run(20s);
    home.box.bookmark(now);
    const FrameIndex left_at = home.frames.back().second;
    home.box.close(now);
    run(8s);
    const Home& again = switch_on(node, {}, std::nullopt, 3s + node * 170ms);
    store_works = true;
    run(4s);
    ASSERT_FALSE(again.frames.empty());
    EXPECT_NEAR(again.frames.front().second, left_at, 1);
    EXPECT_THAT(again.bookmarks, testing::Contains(left_at));
  }
}

TEST_F(Outage, OfTheStoreLetsNoLastPlaceUndoALaterOne) {
  Home& home = switch_on(0);
  for (Node& node : nodes) node.reach_store(false);
  run(10s);
  home.box.close(now);
  run(10s);
  Node& sound = add_node("other");
  run(2s);
  Home& later = switch_on(nodes.size() - 1, {}, 5000, 3s);
  later.box.close(now);
  run(2s);
  ASSERT_EQ(sound.status().sessions, 0);
  for (Node& node : nodes) node.reach_store(true);
  run(30s);
  EXPECT_NEAR(switch_on(0, {}, std::nullopt).frames.at(0).second, later.frames.back().second, 1);
}

TEST_F(Outage, ByThePurgeOfAReplacedEditionKeepsTheClosingPlace) {
  const Home& home = switch_on(0, {}, 0, 7s);
  Title remade = *directory.find(kFilm);
  remade.id = TitleId{8};
  remade.first_id = kFilm;
  directory.erase(kFilm);
  directory.purged.insert(kFilm);
  directory.put(remade);
  run(5s);
  ASSERT_EQ(home.ending, CloseReason::kTitleErased);
  const Home& later = switch_on(0, {}, std::nullopt, 3s);
  ASSERT_FALSE(later.frames.empty());
  EXPECT_NEAR(later.frames.front().second, home.frames.back().second, 1);
}

}  // namespace
}  // namespace kvod::box::test
