// Screens and viewing records, with real boxes on several nodes.
#include "client/box/test_household.h"

namespace kvod::box::test {
namespace {

using store::SessionEnd;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;
using testing::SizeIs;

TEST_F(Household, OneScreenPlaysAtOneNodeOnly) {
  for (const std::size_t next_node : {1, 0}) {
    const Home& older = switch_on(0);
    const Home& newer = switch_on(next_node, {}, 500, 4s);
    EXPECT_EQ(older.ending, CloseReason::kDisplaced);
    EXPECT_TRUE(plays(newer));
    EXPECT_EQ(sessions(), 1);
  }
}

TEST_F(Household, OneScreenTooManyDisplacesTheOldestEvenIfItHasMovedOrPaused) {
  Home& oldest = switch_on(0, auth::Terms{0, 2});
  const Home& second = switch_on(1, auth::Terms{1, 2});
  nodes[0].stopped = true;
  run(5s);
  ASSERT_TRUE(plays(oldest));
  oldest.box.pause(now);
  const Home& third = switch_on(1, auth::Terms{2, 2}, 0, 4s);
  EXPECT_EQ(oldest.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(second));
  EXPECT_TRUE(plays(third));
  EXPECT_EQ(records().at(0).end, SessionEnd::kDisplaced);
}

TEST_F(Household, AScreenThatHasQuitOrLostPowerFreesItsPlace) {
  const Home& oldest = switch_on(0, auth::Terms{0, 2});
  switch_on(1, auth::Terms{1, 2}).box.close(now);
  run(200ms);
  switch_on(2, auth::Terms{2, 2}).stopped = true;
  run(5s);
  EXPECT_TRUE(plays(switch_on(1, auth::Terms{3, 2}, 0, 4s)));
  EXPECT_TRUE(plays(oldest));
}

TEST_F(Household, WithNoStoreAllPlayAndTheLimitHoldsOnceItIsBack) {
  store_answers = false;
  const Home& older = switch_on(0);
  const Home& newer = switch_on(1, {}, 0, 20s);
  EXPECT_TRUE(plays(older));
  Home& brief = watch(options(2));
  run(5s);
  brief.box.close(now);
  run(10s);

  store_answers = true;
  run(10s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(newer));
  ASSERT_THAT(records(), SizeIs(3));
  EXPECT_NEAR(to_seconds(records()[2].watched.value()), seen_by(brief), 2);
}

TEST_F(Household, TheLimitHoldsEvenIfTheOlderSessionIsReportedLast) {
  nodes[0].reach_store(false);
  const Home& older = switch_on(0);
  const Home& newer = switch_on(1);
  nodes[0].reach_store(true);
  run(7s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(newer));
}

TEST_F(Household, ASessionHasOneRecordThoughTwoNodesDieUnderIt) {
  Home& home = switch_on(0, auth::Terms{3, 1}, 0, 10s);
  nodes[0].stopped = true;
  run(10s);
  home.box.pause(now);
  run(10s);
  home.box.scan(now, 8);
  run(3s);
  const std::size_t before_the_scan_ended = home.frames.size();
  nodes[raw(home.nodes.back())].stopped = true;
  home.box.close(now);
  run(5s);
  ASSERT_THAT(records(), SizeIs(1));
  const store::SessionReport record = records()[0];
  EXPECT_EQ(record.end, SessionEnd::kQuit);
  EXPECT_EQ(record.screen, 3);
  EXPECT_EQ(record.title, "film");
  EXPECT_NEAR(to_seconds(record.watched.value()), 20, 1);
  EXPECT_GT(before_the_scan_ended, record.watched.value() / 40ms)
      << "a scan's pictures are not watching";
  EXPECT_NEAR(to_seconds(record.age), 33, 1.5);
}

TEST_F(Household, ABoxThatLosesPowerIsRecordedToWithinSeconds) {
  Home& home = switch_on(0, {}, 0, 25s);
  home.stopped = true;
  run(5s);
  ASSERT_THAT(records(), SizeIs(1));
  EXPECT_EQ(records()[0].end, SessionEnd::kLost);
  EXPECT_NEAR(to_seconds(records()[0].watched.value()), seen_by(home), 2.5);
}

TEST_F(Household, ASessionThatHasMovedIsNotTakenForFinished) {
  const Home& home = switch_on(0);
  nodes[0].logic->drain(now);
  run(15s);
  ASSERT_EQ(home.moves(), 1);
  ASSERT_THAT(records(), SizeIs(1));
  EXPECT_EQ(records()[0].end, SessionEnd::kNotYet);
}

TEST_F(Household, PlacesAndBookmarksFollowItFromScreenToScreen) {
  Home& first = switch_on(0, auth::Terms{0, 2}, 1000);
  const FrameIndex removed = first.box.position(now);
  first.box.bookmark(now);
  run(1s);
  const FrameIndex kept = first.box.position(now);
  first.box.bookmark(now);
  first.box.remove_bookmark(now, removed);
  first.box.close(now);
  run(1s);
  Home& second = switch_on(1, auth::Terms{1, 2}, std::nullopt);
  EXPECT_EQ(second.frames.at(0).second, kept);
  EXPECT_THAT(second.bookmarks, ElementsAre(kept));
}

TEST_F(Household, ListsWhatIsUnfinishedAndAllowed) {
  Home& home = switch_on(0, {}, 1000);
  home.box.close(now);
  run(1s);
  home.box.list_unfinished(now);
  Home& child = switch_on(1, allowing({"kids"}));
  child.box.list_unfinished(now);
  run(1s);
  ASSERT_THAT(home.lists, ElementsAre(Optional(SizeIs(1))));
  EXPECT_EQ(home.lists[0]->at(0).title, "film");
  EXPECT_EQ(home.lists[0]->at(0).frame, home.saves.back());
  EXPECT_THAT(child.lists, ElementsAre(Optional(IsEmpty())));

  store_answers = false;
  home.box.list_unfinished(now);
  run(16s);
  EXPECT_FALSE(home.lists.at(1).has_value());
}

TEST_F(Household, ClosingAfterALongPauseDoesNotMakeAListedPlaceAnyNewer) {
  Home& home = switch_on(0, {}, 1000);
  home.box.pause(now);
  const Time paused_at = now;
  run(30s);
  home.box.close(now);
  run(1s);
  home.box.list_unfinished(now);
  run(1s);
  EXPECT_LE(home.lists.at(0)->at(0).saved_at.time_since_epoch(), paused_at.time_since_epoch());
}

TEST_F(Household, ItsLimitHoldsAtANodeThatIsCutFromTheStore) {
  const Home& older = switch_on(0);
  nodes[0].reach_store(false);
  run(12min);
  const Home& newer = switch_on(0, {}, 0, 5s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(newer));
}

TEST_F(Household, AScreenThatQuitWhileTheStoreWasDownDisplacesNobody) {
  const Home& oldest = switch_on(0, auth::Terms{0, 2});
  Home& second = switch_on(1, auth::Terms{1, 2}, 0, 10s);
  for (Node& node : nodes) node.reach_store(false);
  second.stopped = true;
  run(6s);
  const Home& third = switch_on(2, auth::Terms{2, 2}, 0, 5s);
  nodes[0].reach_store(true);
  nodes[2].reach_store(true);
  run(2s);
  nodes[1].reach_store(true);
  run(20s);
  EXPECT_TRUE(plays(oldest));
  EXPECT_TRUE(plays(third));
}

TEST_F(Household, ANodeIsDrainedOnlyOnceItsLastReportsAreStored) {
  Home& home = switch_on(0);
  home.stopped = true;
  memory().commit_delay = 300ms;
  nodes[0].logic->drain(now);
  for (const Time until = now + 20s; now < until && !nodes[0].status().drained;) run(10ms);
  EXPECT_TRUE(nodes[0].status().drained);
  EXPECT_EQ(records().at(0).end, SessionEnd::kLost);
}

TEST_F(Household, ANodeThatReadsALastWordLateDoesNotMoveTheRecordsEnd) {
  Home& home = switch_on(0, {}, 0, 10s);
  store_answers = false;
  home.box.close(now);
  run(3s);
  store_answers = true;
  run(5s);
  EXPECT_EQ(records().at(0).end, SessionEnd::kQuit);
  EXPECT_NEAR(to_seconds(records().at(0).age), 10, 0.1);
}

TEST_F(Household, ABoxThatRebootsAtAnotherNodeIsRecordedAsLost) {
  switch_on(0, {}, 0, 10s).stopped = true;
  switch_on(1, {}, std::nullopt, 10s);
  EXPECT_EQ(records().at(0).end, SessionEnd::kLost);
}

TEST_F(Household, ItsLimitHoldsSoonAfterAStoreThatWasSlowToAnswer) {
  memory().commit_delay = 2s;
  const Home& older = switch_on(0, auth::Terms{0, 1});
  switch_on(1, auth::Terms{1, 1}, 0, 3s);
  memory().commit_delay = 20ms;
  run(12s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
}

TEST_F(Household, ALimitOfOneHoldsAtOnceAtANodeThatHasJustFoundTheStore) {
  const Home& older = switch_on(0, auth::Terms{0, 1});
  nodes[1].reach_store(false);
  run(5s);
  nodes[1].reach_store(true);
  switch_on(1, auth::Terms{1, 1}, 0, 3s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
}

TEST_F(Household, AReportThatLayInAFrozenStoreStopsNobodyForAScreenThatHasQuit) {
  const Home& television = switch_on(0, auth::Terms{0, 1}, 0, 10s);
  memory().stop_list.stale = true;
  memory().commit_delay = 5s;
  Home& phone = switch_on(1, auth::Terms{1, 1}, 0, 3s);
  phone.box.close(now);
  run(12s);
  memory().stop_list.stale = false;
  memory().commit_delay = 20ms;
  run(20s);
  EXPECT_TRUE(plays(television));
}

TEST_F(Household, ALimitOfTwoHoldsAtOnceAtANodeThatHasJustFoundTheStore) {
  const Home& oldest = switch_on(0, auth::Terms{0, 2});
  switch_on(0, auth::Terms{1, 2});
  nodes[1].reach_store(false);
  run(5s);
  nodes[1].reach_store(true);
  switch_on(1, auth::Terms{2, 2}, 0, 3s);
  EXPECT_EQ(oldest.ending, CloseReason::kDisplaced);
}

TEST_F(Household, TheLimitHoldsSoonAfterALoneCutOffSessionIsReported) {
  nodes[0].reach_store(false);
  Options its = options(0);
  its.token = token({});
  Home& older = watch(its, 0);
  older.line_loss = [&](Address peer, ByteView) { return peer != nodes[0].address; };
  run(20s);
  switch_on(1, {}, 0, 10s);
  ASSERT_EQ(older.box.state(), State::kPlaying);
  nodes[0].reach_store(true);
  run(3s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
}

TEST_F(Household, AScreenThatLosesPowerWithItsNodeFreesItsPlace) {
  const Home& oldest = switch_on(0, auth::Terms{0, 2});
  switch_on(1, auth::Terms{1, 2}, 0, 4s).stopped = true;
  nodes[1].stopped = true;
  run(30s);
  ASSERT_TRUE(plays(switch_on(0, auth::Terms{2, 2}, 0, 4s)));
  run(2min);
  EXPECT_TRUE(plays(oldest));
}

TEST_F(Household, ALimitOfTwoHoldsAsSoonAsANodeHasHadTheStoreForFiveSeconds) {
  const Home& oldest = switch_on(0, auth::Terms{0, 2});
  const Home& second = switch_on(0, auth::Terms{1, 2});
  nodes[1].reach_store(false);
  run(5s);
  nodes[1].reach_store(true);
  run(4s);
  switch_on(1, auth::Terms{2, 2}, 0, 3500ms);
  EXPECT_EQ(oldest.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(second));
}

TEST_F(Household, ABoxSoonFindsTheOnePeerThatIsInTouchWithTheStore) {
  add_node();
  add_node();
  run(2s);
  for (std::uint8_t screen = 0; screen < 8; ++screen) {
    switch_on(0, auth::Terms{screen, 8}, 0, 2250ms);
  }
  for (const int node : {0, 1, 2, 3}) nodes[node].reach_store(false);
  memory().stop_list.orders[kFamily].decide(true, {});
  run(2500ms);
  for (const Home& home : homes) EXPECT_EQ(home.ending, CloseReason::kBlocked);
}

TEST_F(Household, ItsLimitHoldsSoonInAStoreThatWasMadeAnew) {
  const Home& older = switch_on(0, auth::Terms{0, 1}, 0, 10s);
  memory().available = false;
  const Home& newer = switch_on(1, auth::Terms{1, 1}, 0, 5s);
  memory().lose_sessions();
  memory().available = true;
  run(10s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
  EXPECT_TRUE(plays(newer));
}

TEST_F(Household, ABoxStaysWithThePeerThatSpeaksForItThoughAnAnswerIsLost) {
  Home& home = switch_on(0);
  nodes[0].reach_store(false);
  nodes[1].reach_store(false);
  run(6s);
  bool has_lost_one = false;
  home.line_loss = [&](Address peer, ByteView) {
    return peer == nodes[2].address && !std::exchange(has_lost_one, true);
  };
  while (!has_lost_one) run(10ms);
  memory().stop_list.orders[kFamily].decide(true, {});
  run(1s);
  EXPECT_EQ(home.ending, CloseReason::kBlocked);
}

TEST_F(Household, ABoxThatMovesToACutNodeKeepsItsSeatAtThePeerThatItLeft) {
  nodes[1].reach_store(false);
  nodes[2].reach_store(false);
  const Home& home = switch_on(1);
  ASSERT_EQ(home.nodes.back(), AccessId{0});
  for (const Time until = now + 30s; now < until && home.moves() == 0;) run(10ms);
  ASSERT_EQ(home.moves(), 1);
  for (const Time until = now + 5s; now < until; run(10ms)) {
    ASSERT_EQ(records().at(0).end, SessionEnd::kNotYet);
  }
}

TEST_F(Household, ABoxThatWasOffTheNetworkGivesWayToTheSessionThatBeganMeanwhile) {
  for (const std::size_t next_node : {0, 1}) {
    Home& laptop = switch_on(0);
    laptop.stopped = true;
    run(7s);
    Home& television = switch_on(next_node, {}, 500, 6s);
    laptop.stopped = false;
    run(4s);
    EXPECT_EQ(laptop.ending, CloseReason::kDisplaced);
    EXPECT_TRUE(plays(television));
    EXPECT_EQ(television.moves(), 0);
    television.box.close(now);
    run(3s);
  }
}

// The first is the challenge, without which a node takes in nothing.
Loss loses_answers_but_the_first() {
  return [answers = 0](Address, ByteView datagram) mutable {
    return wire::kind_of(datagram) == wire::Kind::kSession && ++answers > 1;
  };
}

TEST_F(Household, APeerWhoseAnswersNeverCameDoesNotGiveUpTheSeat) {
  const Home& older = switch_on(0, auth::Terms{0, 1}, 0, 10s);
  nodes[1].plant_loss = nodes[2].plant_loss = loses_answers_but_the_first();
  nodes[0].reach_store(false);
  run(10s);
  nodes[2].plant_loss = {};
  run(15s);
  switch_on(2, auth::Terms{1, 1}, 0, 3s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
}

TEST_F(Household, ACheckInThatLayInAPausedPeerDoesNotGiveUpTheSeat) {
  const Home& older = switch_on(0, auth::Terms{0, 1}, 0, 10s);
  for (const int peer : {1, 2}) {
    nodes[peer].reads_late = 5s;
    nodes[peer].plant_loss = loses_answers_but_the_first();
  }
  nodes[0].reach_store(false);
  run(3s);
  nodes[0].reach_store(true);
  run(3s);
  switch_on(0, auth::Terms{1, 1}, 0, 3s);
  EXPECT_EQ(older.ending, CloseReason::kDisplaced);
}

TEST_F(Household, ALastWordIsKeptByAnyNodeUntilTheStoreIsBack) {
  Home& home = switch_on(0, {}, 0, 20s);
  memory().available = false;
  nodes[0].stopped = true;
  home.box.close(now);
  run(10s);
  memory().available = true;
  run(3s);
  EXPECT_EQ(records().at(0).end, SessionEnd::kQuit);
  EXPECT_NEAR(to_seconds(records().at(0).watched.value()), seen_by(home), 0.1);
}

TEST_F(Household, ABoxThatDiesAtACutNodeFreesItsPlaceAndOneThatLivesKeepsIt) {
  const Home& oldest = switch_on(1, auth::Terms{0, 2});
  Home& dying = switch_on(0, auth::Terms{1, 2});
  nodes[0].reach_store(false);
  run(8s);
  dying.stopped = true;
  run(8s);
  switch_on(0, auth::Terms{2, 2}, 0, 90s);
  EXPECT_TRUE(plays(oldest));
  nodes[0].reach_store(true);
  run(10s);
  EXPECT_EQ(records().at(2).end, SessionEnd::kNotYet);
}

TEST_F(Household, ADisplacedScreensLastPlaceCountsForTheOthers) {
  const Home& first = switch_on(0, auth::Terms{0, 1}, 2000, 8s);
  Options its = options(1);
  its.token = token(auth::Terms{1, 1});
  Home& second = open_another_film(its);
  run(3s);
  ASSERT_EQ(first.ending, CloseReason::kDisplaced);
  second.box.close(now);
  EXPECT_EQ(switch_on(1, auth::Terms{1, 1}, std::nullopt).frames.at(0).second, first.saves.back());
}

}  // namespace
}  // namespace kvod::box::test
