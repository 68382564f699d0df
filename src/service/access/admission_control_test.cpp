#include "service/access/test_node.h"

namespace kvod::access::test {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

TEST_F(FullNode, RefusesANewcomerAndAForgedTicketButAdoptsARealOne) {
  viewer(1, 100);
  EXPECT_THAT(viewer(2, 900).status.refusal(), testing::HasSubstr("full"));

  Box& forger = add_box(3);
  give_grant(forger, 4);
  forger.play(1500);
  Box& stray = add_box(4);
  give_grant(stray, 4);
  stray.play(2000);
  run(2s);
  EXPECT_THAT(forger.blocks, IsEmpty());
  EXPECT_THAT(forger.status.key(), IsEmpty());
  EXPECT_THAT(stray.blocks, runs_from(2000, 2));
  EXPECT_EQ(status().sessions_refused, 2);
}

// The box has given up by then, and the servers would vouch for it at its next try.
TEST_F(FullNode, AWantThatCrossesItsRefusalIsNotAdmitted) {
  Box& first = viewer(1, 100, 2s);
  Box& refused = viewer(2, 900);
  ASSERT_THAT(refused.status.refusal(), testing::HasSubstr("full"));
  wire::FromBox goodbye;
  goodbye.mutable_leave()->set_session(first.want.session());
  first.stopped = true;
  first.say(goodbye);
  run(100ms);
  refused.repeat_want();
  run(500ms);
  EXPECT_EQ(status().sessions, 0);
  EXPECT_THAT(refused.status.key(), IsEmpty());
  EXPECT_EQ(viewer(2, 900).status.granted(), 1) << "its next session is judged afresh";
}

TEST_F(FullNode, TellsOfItsRefusalsByTitleForAMinute) {
  viewer(1, 100);
  viewer(2, 900);
  viewer(3, 1900);
  ASSERT_EQ(status().troubles.size(), 1);
  EXPECT_THAT(status().troubles[0].sentence,
              testing::MatchesRegex(R"(refused 2 viewers of "film" in the last 1 s: .*full.*)"));
  run(61s);
  EXPECT_THAT(status().troubles, IsEmpty());
}

TEST_F(FullNode, JudgesATokenByTheDateAsItIsNow) {
  servers[1].stopped = true;  // two would outvote the node
  clock_error = 1e10;
  start_node();
  run(1s);
  EXPECT_THAT(viewer(1, 100).status.refusal(), testing::HasSubstr("expired"));
  clock_error = 0;
  EXPECT_THAT(viewer(2, 100, 1s).blocks, testing::Not(IsEmpty()));
}

TEST_F(FullNode, JudgesATokenByTheStoresClock) {
  stores_date = store::Date(1s);
  clock_error = 1e6;
  start_node();
  run(1s);
  EXPECT_THAT(viewer(1, 100, 1s).blocks, testing::Not(IsEmpty()));
  stores_date = store::Date(2h);
  clock_error = 0;
  EXPECT_THAT(viewer(2, 100).status.refusal(), testing::HasSubstr("expired"));
}

TEST_F(FullNode, JudgesALicenceByTheStoresClock) {
  Title title = *directory.find("film");
  title.window.opens = auth::WallTime(10min);
  directory.put(title);
  stores_date = store::Date(0s);
  clock_error = 1200;
  start_node();
  run(1s);
  EXPECT_THAT(viewer(1, 100).status.refusal(), testing::HasSubstr("licence"));
}

TEST_F(FullNode, ARebootedBoxTakesOverItsSessionEvenAfterItHasExpired) {
  viewer(1, 100).stopped = true;
  run(6s);
  EXPECT_EQ(status().sessions, 0);
  viewer(2, 900, 2s);  // until its start no longer holds what is free
  EXPECT_EQ(viewer(1, 110).status.granted(), 1);
}

TEST_F(FullNode, ARebootedBoxIsAdmittedAtOnceAndWaitsOnlyForTheStartBeforeIt) {
  viewer(1, 100).stopped = true;
  run(6s);
  viewer(2, 900);
  const Box& rebooted = viewer(1, 110);
  EXPECT_THAT(rebooted.status.ticket(), testing::Not(IsEmpty()));
  run(1100ms);
  EXPECT_EQ(rebooted.status.granted(), 1);
}

class ChangeOfFilm : public FullNode {
 protected:
  static constexpr TitleId kSmall{8};
  static constexpr TitleId kAsSmall{9};

  ChangeOfFilm() {
    for (const TitleId id : {kSmall, kAsSmall}) {
      directory.put({.id = id,
                     .name = std::to_string(raw(id)),
                     .timeline = kTimeline,
                     .rate = from_streams(0.1)});
    }
    run(1s);
    small = &open(kSmall);
    viewer(2, 900, 2s);
    small->stopped = true;
  }

  Box& open(TitleId title) {
    Box& box = add_box(1);
    box.want.set_title(raw(title));
    box.play(100);
    run(2s);
    return box;
  }

  Box* small = nullptr;
};

TEST_F(ChangeOfFilm, ALargerOneIsRefusedIfThereIsNoRoomForIt) {
  ASSERT_EQ(small->status.granted(), 1);
  EXPECT_THAT(open(kFilm).status.refusal(), testing::HasSubstr("full"));
}

TEST_F(ChangeOfFilm, ARebootIsNoWayIntoALargerOne) {
  run(6s);
  EXPECT_THAT(open(kFilm).status.refusal(), testing::HasSubstr("full"));
}

TEST_F(ChangeOfFilm, AViewingLeftOpenIsNoWayBackIntoALargerOne) {
  stored.grant = store::StoredGrant{.ends = store::Date(11h)};
  EXPECT_THAT(open(kFilm).status.refusal(), testing::HasSubstr("full"));
}

TEST_F(ChangeOfFilm, TheNextHasTheRoomOfTheLast) {
  EXPECT_EQ(open(kAsSmall).status.granted(), 1);
  EXPECT_EQ(status().sessions, 2);
}

TEST_F(Node, TheOldSessionsLastWantsDoNotTakeItBack) {
  Box& old = viewer(1, 100);
  const Box& rebooted = viewer(1, 300);
  old.repeat_want();
  run(10ms);
  EXPECT_EQ(status().sessions, 1);
  EXPECT_EQ(node->sessions_of(SubscriberId{1}, now).at(0).box, rebooted.address);
}

TEST_F(Node, RefusesAnExpiredTokenAndARetiredTitle) {
  directory.put({.id = kFilm, .name = "film", .timeline = kTimeline, .retired = true});
  EXPECT_EQ(viewer(1, 0).status.refusal(), "the title is retired");
  now += 2h;
  run(500ms);
  EXPECT_EQ(viewer(2, 0).status.refusal(), "the token has expired");
}

TEST_F(Node, AnOpeningThatAReplaceOvertakesIsLetIn) {
  const std::chrono::milliseconds today(now.time_since_epoch() / 1ms);
  directory.put(
      {.id = kFilm, .name = "film", .timeline = kTimeline, .retired = true, .retired_at = today});
  directory.put({.id = TitleId{77}, .name = "film", .timeline = kTimeline, .first_id = kFilm});
  const Box& box = viewer(1, 0);
  EXPECT_EQ(box.status.refusal(), "");
  EXPECT_THAT(box.status.key(), testing::Not(IsEmpty()));
  run(31s);
  EXPECT_EQ(viewer(2, 0).status.refusal(), "the title is retired");
}

TEST_F(Node, AViewingLeftOpenIsNoWayToStartAFilmOnAnExpiredToken) {
  stored.grant = store::StoredGrant{.ends = store::Date(12h)};
  const auto resume = [&](std::uint64_t subscriber) -> Box& {
    Box& box = add_box(subscriber);
    box.recall();
    run(50ms);
    box.play(0);
    run(200ms);
    return box;
  };
  EXPECT_NE(resume(1).want.ticket(), "");
  now += 2h;
  run(500ms);
  const Box& late = resume(2);
  EXPECT_EQ(late.status.refusal(), "the token has expired");
  EXPECT_EQ(late.status.key(), "");
}

TEST_F(FullNode, AViewingLeftOpenLongAgoIsNoWayPastAdmission) {
  viewer(1, 100);
  const auto resume = [&](std::uint64_t subscriber, std::chrono::seconds unplugged_for) -> Box& {
    stored.grant = store::StoredGrant{.ends = store::Date(12h - unplugged_for)};
    Box& box = add_box(subscriber);
    box.recall();
    run(50ms);
    box.play(900);
    run(1s);
    return box;
  };
  EXPECT_THAT(resume(2, 30 * 24h).status.refusal(), testing::HasSubstr("full"));
  EXPECT_THAT(resume(3, -30 * 24h).status.refusal(), testing::HasSubstr("full"));  // a wrong clock
  EXPECT_EQ(resume(4, 5h).status.granted(), 1);
}

TEST_F(Node, ARebootedBoxThatLooksElsewhereAndComesBackIsStillKnown) {
  Box& box = viewer(1, 100);
  box.want.set_session(box.want.session() + 1);
  box.repeat_want();
  run(200ms);
  ASSERT_EQ(events("takeovers"), 1);

  wire::FromBox goodbye;
  goodbye.mutable_leave()->set_session(box.want.session());
  box.say(goodbye);
  run(2s);
  EXPECT_EQ(events("takeovers"), 2);
}

TEST_F(Node, ABoxThatBeginsSessionAfterSessionDoesNotHoldUpTheControlsOfOthers) {
  Box& bystander = viewer(1, 100);
  Box& restless = viewer(2, 900);
  *restless.want.mutable_current() = restless.want.next();
  for (int round = 0; round < 300; ++round) {
    restless.want.set_session(restless.want.session() + 1);
    restless.repeat_want();
    run(10ms);
  }
  bystander.play(2000);
  run(200ms);
  EXPECT_EQ(bystander.status.granted(), 2);
  EXPECT_LE(events("takeovers"), 30);

  run(1s);
  EXPECT_EQ(restless.status.session(), restless.want.session()) << "its last one is served";
}

TEST_F(Node, SendsNoKeyOfAProtectedFilmOnTheStrengthOfAGrant) {
  Box& box = viewer(1, 0);
  ASSERT_FALSE(box.status.key().empty());
  box.want.set_ticket(box.status.ticket());
  *box.want.mutable_current() = box.want.next();

  Title film = *directory.find(kFilm);
  film.protection.emplace();
  directory.put(film);
  start_node();
  run(3s);
  EXPECT_EQ(box.status.refusal(), "") << "it has the key, and plays on";
  box.want.clear_ticket();
  run(2s);
  EXPECT_FALSE(box.status.ticket().empty());
  EXPECT_TRUE(box.status.key().empty());
}

}  // namespace
}  // namespace kvod::access::test
