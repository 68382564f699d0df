#include <gmock/gmock.h>

#include "lab/check/test_check.h"

namespace kvod::lab {
namespace {

using namespace history;
using testing::HasSubstr;
using Kind = Command::Kind;

TEST_F(Check, PassesAnEveningWithEveryControl) {
  viewer.open(120).play(10).save(300).saved().save(333, true).saved().pause().wait(30).resume();
  viewer.play(4).scan(8).show_scan(24).resume().play(3).scan(-8).show_scan(-24).resume().play(1);
  viewer.command(Kind::kSeek, 9).play(0.2).command(Kind::kSeek, 5000).play(1).effect().play(0.4);
  viewer.stall(0.2).play(8).note(Moved{1}).save(5100).reboot(300, {333}).play(5);
  viewer.seek(Story::kFilm.extent.end - 50).play(2).close(Close::Reason::kEnd).note(BoxUsage{8});
  recording.usage.push_back({1, {Role::kAccess, 0}, 4200, 500});
  EXPECT_TRUE(verdict().passed()) << verdict().to_string();
  EXPECT_THAT(verdict().counts, testing::Each(testing::Optional(0)));
}

TEST_F(Check, OrderNamesTheViewerAndASkippedFrame) {
  viewer.open(0).play(4).move_by(1).play(4).close();
  EXPECT_EQ(broken(), "order");
  EXPECT_THAT(verdict().to_string(), HasSubstr("viewer 7, frame 100: skipped"));
}

TEST_F(Check, OrderCatchesAFrameThatHadNotBeenOnTheAir) {
  const auto broken_if_begun_at = [&](Seconds began) {
    recording.viewers.clear();
    Timeline programme = Story::kFilm;
    programme.extent.live_since = to_date(began);
    Story(recording, 8).note(Open{"film-1", 0, programme}).note(Admitted{0}).play(4).close();
    return broken();
  };
  EXPECT_EQ(broken_if_begun_at(-4), "");
  EXPECT_EQ(broken_if_begun_at(0), "order");
}

TEST_F(Check, OrderCatchesARepeatedFrame) {
  viewer.open(0).play(4).move_by(-1).play(4).close();
  EXPECT_EQ(broken(), "order");
}

TEST_F(Check, OrderCatchesAFrameMissingFromWithinARun) {
  viewer.open(0).note(Frames{0, 100, 100, 0.1 + 3.96}).wait(4).close();
  EXPECT_EQ(broken(), "order");
}

TEST_F(Check, OrderCatchesAnOpeningOrASeekThatIsOffByOne) {
  viewer.open(50).move_by(1).play(4).seek(1000).move_by(-1).play(4).close();
  EXPECT_EQ(verdict().counts[raw(Promise::kOrder)], 2);
}

TEST_F(Check, OrderCatchesAPlayThatLeavesItsPlace) {
  viewer.open(0).play(4).pause().wait(5).move_by(12).resume().play(4);
  viewer.scan(8).show_scan(24).move_by(24).resume().play(4).close();
  EXPECT_EQ(verdict().counts[raw(Promise::kOrder)], 2);
}

TEST_F(Check, OrderCatchesAFrameRepeatedByPlayDuringPlay) {
  viewer.open(0).play(4).resume().play(4).move_by(-1).resume().play(4).close();
  EXPECT_EQ(verdict().counts[raw(Promise::kOrder)], 1);
}

TEST_F(Check, OrderCatchesFramesDuringAPauseOrAfterTheClose) {
  viewer.open(0).play(4).pause().play(1).close().play(1);
  EXPECT_EQ(verdict().counts[raw(Promise::kOrder)], 2);
}

TEST_F(Check, OrderCatchesAFilmThatEndsEarly) {
  viewer.open(Story::kFilm.extent.end - 101).play(4).close(Close::Reason::kEnd);
  EXPECT_EQ(broken(), "order");
}

TEST_F(Check, OrderCatchesTheEffectOfADroppedCommand) {
  viewer.open(0).play(4).command(Kind::kSeek, 500).seek(900).play(1).note(Effect{1}).close();
  EXPECT_EQ(broken(), "order");
}

TEST_F(Check, OrderCatchesAScanThatUndoesTheSeekThatWaited) {
  const auto broken_by = [&](FrameIndex from, bool seek_takes_effect) {
    recording.viewers.clear();
    Story story(recording, 7);
    story.open(0).play(4.8).command(Kind::kSeek, 4800).play(0.12).command(Kind::kScan, from, 8);
    if (seek_takes_effect) story.play(0.04).note(Effect{1});
    story.effect().show_scan(24).close();
    return broken();
  };
  for (const bool seek_takes_effect : {false, true}) {
    EXPECT_EQ(broken_by(4800, seek_takes_effect), "");
    EXPECT_EQ(broken_by(120, seek_takes_effect), "order");
  }
}

TEST_F(Check, OrderCatchesEachKindOfBadScan) {
  const auto found = [&](int speed, FrameIndex stride, FrameIndex offset = 0) {
    recording.viewers[7].clear();
    Story(recording, 7)
        .open(9600)
        .play(0.48)
        .scan(speed)
        .move_by(offset)
        .show_scan(stride)
        .move_by(stride)
        .show_scan(stride)
        .close();
    return verdict().to_string();
  };
  EXPECT_THAT(found(8, 25), HasSubstr("no key frame"));
  EXPECT_THAT(found(8, -24), HasSubstr("wrong way"));
  EXPECT_THAT(found(8, 48), HasSubstr("faster than 8x"));
  EXPECT_THAT(found(32, 12), HasSubstr("slower than 32x"));
  EXPECT_THAT(found(8, 24, 12), HasSubstr("began here"));
}

TEST_F(Check, ContentCatchesWrongBytes) {
  viewer.open(0).play(4).play(0.48, 1, false).play(4).close();
  EXPECT_EQ(broken(), "content");
}

TEST_F(Check, SilenceCatchesAStallOfOverTwoSeconds) {
  viewer.open(0, 0, 0.3).play(1).stall(2.1).play(4).close();
  EXPECT_EQ(broken(), "silence");
}

TEST_F(Check, SilenceAddsUpTheStallsOfAnyTenSeconds) {
  viewer.open(0, 0, 0.3).play(1).stall(1.5).play(9).stall(1).play(7).close();
  EXPECT_EQ(broken(), "");
  Story(recording, 8).open(0, 0, 0.3).play(1).stall(1.5).play(7).stall(1).play(7).close();
  EXPECT_EQ(broken(), "silence");
}

TEST_F(Check, SilenceCatchesAGapThatIsNamedLate) {
  viewer.open(0, 0, 0.3).play(4).wait(3).note(Gap{100, 75, "lost"}).move_by(75).play(4).close();
  EXPECT_EQ(broken(), "silence");
}

TEST_F(Check, SilenceCatchesAHistoryThatJustStops) {
  viewer.open(0).play(1);
  EXPECT_EQ(broken(), "silence isolation");
}

TEST_F(Check, SilenceCatchesAnAdmissionOrAScanWithNoPicture) {
  viewer.open(0).wait(6).close();
  Story(recording, 8).open(0).play(1).scan(8).show_scan(24).wait(3).close();
  EXPECT_EQ(verdict().counts[raw(Promise::kSilence)], 2);
}

TEST_F(Check, NoOutageExcusesASilentScan) {
  fail("access:0", 1, 30);
  fail("access:1", 1, 30);
  viewer.open(0).play(1).scan(8).show_scan(24).wait(3).close();
  EXPECT_EQ(verdict().counts[raw(Promise::kSilence)], 1);
}

TEST_F(Check, SilenceAllowsAScanToRestOnlyAtAnEndOfTheFilmWhileACommandWaits) {
  const auto silences = [&](FrameIndex from, bool waits) {
    recording.viewers.clear();
    Story story(recording, 8);
    story.open(from).scan(-8).show_scan(-24);
    if (waits) story.note(history::Command{.id = 99, .kind = Story::Kind::kPlay, .frame = 0});
    story.wait(3).close();
    return verdict().counts[raw(Promise::kSilence)];
  };
  EXPECT_EQ(silences(9 * 24, true), 0);
  EXPECT_EQ(silences(9 * 24, false), 1);
  EXPECT_EQ(silences(10 * 24, true), 1);
}

TEST_F(Check, SilenceAllowsAnInterruptionOnlyAfterALongGap) {
  viewer.open(0, 0, 0.3).play(4).gap(10).note(Interrupted{}).wait(20).resume().play(4).close();
  EXPECT_EQ(broken(), "");
  Story(recording, 8).open(0, 0, 0.3).play(4).gap(2).note(Interrupted{}).wait(20).close();
  EXPECT_EQ(broken(), "silence");
}

TEST_F(Check, PaceCatchesPlayThatIsOnePercentFast) {
  viewer.open(0).play(10, 1.01).play(10).close();
  EXPECT_EQ(broken(), "pace");
}

TEST_F(Check, PaceCatchesDriftThatNoOneRunShows) {
  viewer.open(0);
  for (int run = 0; run < 5; ++run) viewer.play(10, 1.001);
  viewer.close();
  EXPECT_EQ(broken(), "pace");
}

TEST_F(Check, AStallThatTheBoxKeepsQuietAboutBreaksPaceAndIsolation) {
  viewer.open(0).play(4).wait(0.2).play(4).close();
  EXPECT_EQ(broken(), "pace isolation");
}

TEST_F(Check, IsolationCatchesAStallOrAGapOnceTheViewerHasSettled) {
  viewer.open(0).play(2.2).stall(0.1).play(4).gap(0.4).play(1).close();
  EXPECT_EQ(verdict().counts[raw(Promise::kIsolation)], 2);
}

TEST_F(Check, AViewersOwnControlExcusesOnlyWhatItsOwnLineExplains) {
  viewer.open(0).play(1.6).stall(0.1).play(4).seek(500).play(1).stall(0.2).play(1).close();
  EXPECT_EQ(broken(), "");
  Story(recording, 8).open(0).play(4).seek(500).play(1).gap(0.4).play(1).close();
  Story(recording, 9)
      .open(0)
      .play(4)
      .seek(500)
      .play(0.4)
      .stall(0.2)
      .play(0.4)
      .stall(0.2)
      .play(1)
      .close();
  Story(recording, 10).open(0, 0, 0).play(4).seek(500).play(1).stall(0.04).play(1).close();
  Story(recording, 11)
      .open(0, 0, 0)
      .play(0.4)
      .command(Kind::kSeek, 500)
      .stall(0.1)
      .effect()
      .play(1)
      .close();
  EXPECT_EQ(verdict().counts[raw(Promise::kIsolation)], 4);
}

TEST_F(Check, AServersFailureExcusesOnlyThoseWhoseFilmItWasSending) {
  viewer.open(0).play(10).stall(1).play(10).close();
  for (const auto& [server, title, expected] : {std::tuple{2, Story::kTitleId, ""},
                                                {2, Story::kTitleId + 1, "isolation"},
                                                {4, Story::kTitleId, ""}}) {
    recording.faults.clear();
    fail("server:" + std::to_string(server), 9, 50);
    recording.usage = {{.t = 8, .node = {Role::kServer, server}, .titles = {{title}}}};
    EXPECT_EQ(broken(), expected) << server << " sent " << title;
  }
}

TEST_F(Check, AnInterruptionIsExcusedNoLongerThanThereIsNoPath) {
  fail("access:0", 9, 30);
  fail("access:1", 9, 30);
  viewer.open(0).play(10).gap(10).note(Interrupted{}).wait(14).resume().play(4).close();
  EXPECT_EQ(broken(), "");
  Story(recording, 8).open(0).play(10).gap(10).note(Interrupted{}).wait(16).close();
  EXPECT_THAT(verdict().to_string(), HasSubstr("viewer 8: the box stayed interrupted"));
}

TEST_F(Check, AWipedCopyIsOutUntilThatFilmIsBack) {
  viewer.open(0).play(10).gap(9.6).play(10).close();
  facts->holders.begin()->second = {2};
  for (const auto& [back_at, excused] : {std::pair{15.0, true}, {14.0, false}}) {
    recording.faults.clear();
    fail("server:2", 9, 12);
    recording.faults.back().refilled = {{Story::kTitleId, back_at}, {Story::kTitleId + 1, 30}};
    EXPECT_EQ(broken().empty(), excused) << back_at;
  }
}

TEST_F(Check, ABoxHasNoPathOnceItsOwnHubIsOut) {
  viewer.open(0).play(10).gap(9.6).play(10).close();
  fail("access:0", 9, 18);
  EXPECT_EQ(broken(), "isolation resume");
  facts->cluster.hub_size = 1;
  EXPECT_EQ(broken(), "");
}

TEST_F(Check, IsolationExcusesOnlyThoseWhomAFailureConcerns) {
  viewer.open(0).play(10).note(Moved{1}).play(2).stall(1).play(10).close();
  for (const auto& [node, at, expected] : {std::tuple{"access:0", 9.0, ""},
                                           {"server:2", 9.0, ""},
                                           {"server:3", 9.0, "isolation"},
                                           {"store:0", 9.0, "isolation"},
                                           {"server:2", 7.0, "isolation"},
                                           {"server:2", 12.5, "isolation"}}) {
    recording.faults.clear();
    fail(node, at, 50);
    EXPECT_EQ(broken(), expected) << node << " at " << at;
  }
}

TEST_F(Check, IsolationDoesNotExcuseTheViewersOfAnotherAccessNode) {
  viewer.open(0).play(10).stall(1).play(10).close();
  fail("access:1", 9, 50);
  EXPECT_EQ(broken(), "isolation");
}

TEST_F(Check, CopiesThatAreAllInOneSiteAreNoExcuseWhenItIsLost) {
  viewer.open(0).play(10).gap(9.6).play(10).close();
  facts->cluster.servers = 9;
  facts->holders.begin()->second = {0, 3, 6};
  for (const char* server : {"server:0", "server:3", "server:6"}) fail(server, 9, 18);
  EXPECT_EQ(broken(), "");
  facts->cluster.sites = 3;
  EXPECT_EQ(broken(), "isolation resume");
}

TEST_F(Check, HavingNoPathToTheFilmExcusesAnyGap) {
  viewer.open(0).play(10).gap(9.6).play(10).close();
  fail("server:0", 1, 18);
  fail("server:1", 2, 18);
  EXPECT_EQ(broken(), "isolation");
  fail("server:2", 9, 18, Role::kStore);
  EXPECT_EQ(broken(), "isolation resume");
  fail("server:2", 9, 18, Role::kAccess);
  EXPECT_EQ(broken(), "");
}

TEST_F(Check, RefusalCatchesACommandThatIsNeverAnswered) {
  viewer.now = 89.9;
  viewer.open(0).play(6).command(Kind::kSeek, 500).play(4);
  EXPECT_EQ(broken(), "refusal");
}

TEST_F(Check, RefusalCatchesASlowPause) {
  viewer.open(0).play(4).command(Kind::kPause, 105).play(0.2).effect().close();
  EXPECT_EQ(broken(), "refusal");
}

TEST_F(Check, RefusalCatchesAPictureThatStopsWhileACommandWaits) {
  viewer.open(0).play(1).command(Kind::kSeek, 500).wait(0.5).effect().play(1).close();
  EXPECT_EQ(broken(), "isolation refusal");
}

TEST_F(Check, ANewcomerMayBeRefusedButARebootedBoxMayNot) {
  viewer.note(Open{"film-1", 0}).note(Refused{"full"}).wait(5).open(0).play(4);
  viewer.close(Close::Reason::kReboot);
  EXPECT_EQ(broken(), "");
  viewer.note(Open{"film-1"}).note(Refused{"full"});
  EXPECT_EQ(broken(), "refusal");
}

TEST_F(Check, RefusalCatchesANewcomerAdmittedToTheServersThatACommandWaitsFor) {
  viewer.open(0).play(1).command(Kind::kSeek, 500).play(8).effect().play(1).close();
  Story(recording, 8).wait(5).open(0, 1).play(1).close();
  Story(recording, 9, "film-2").wait(7).open(0).play(1).close();
  EXPECT_EQ(broken(), "");
  Story(recording, 10).wait(7).open(0, 1).play(1).close();
  EXPECT_THAT(verdict().to_string(), HasSubstr("viewer 10 was admitted"));
}

TEST_F(Check, RefusalCatchesANewcomerAdmittedToTheFullNodeThatACommandWaitsFor) {
  viewer.open(0).play(1).command(Kind::kSeek, 500).play(8).effect().play(1).close();
  Story(recording, 9, "film-2").wait(7).open(0).play(1).close();
  recording.usage.push_back({7, {Role::kAccess, 0}, 4000});
  EXPECT_EQ(broken(), "refusal");
}

TEST_F(Check, ANodeThatSendsLittleMayStillBeWhatACommandWaitsFor) {
  viewer.open(0).play(1).command(Kind::kSeek, 500).play(8).effect().play(1).close();
  Story(recording, 9).wait(7).open(0, 1).play(1).close();
  recording.usage.push_back({.t = 7, .node = {Role::kAccess, 0}, .streams = 2000, .room = 0});
  EXPECT_EQ(broken(), "");
  Story(recording, 10, "film-2").wait(7).open(0).play(1).close();
  EXPECT_EQ(broken(), "refusal");
}

TEST_F(Check, RefusalCatchesACommandThatWaitsThoughThereIsRoomAtBothHops) {
  viewer.open(0).play(1).command(Kind::kSeek, 500).play(4.4).effect().play(1).close();
  for (const auto& [at_node, server, at_server, expected] : {std::tuple{9.0, 1, 9.0, "refusal"},
                                                             {1.0, 1, 9.0, ""},
                                                             {9.0, 1, 1.0, ""},
                                                             {9.0, 4, 9.0, ""}}) {
    recording.usage.clear();
    for (int second = 0; second < 7; ++second) {
      recording.usage.push_back({.t = 1.0 * second, .node = {Role::kAccess, 0}, .room = at_node});
      recording.usage.push_back(
          {.t = 1.0 * second, .node = {Role::kServer, server}, .room = at_server});
    }
    EXPECT_EQ(broken(), expected) << at_node << " and " << at_server << " on " << server;
  }
}

TEST_F(Check, DurabilityTakesTheLastAcknowledgedSaveOrALaterOneSent) {
  for (const auto& [resumed, expected] :
       {std::pair{50, "durability"}, {200, ""}, {20, ""}, {201, "durability"}}) {
    recording.viewers[7].clear();
    Story(recording, 7)
        .open(0)
        .play(10)
        .save(50)
        .saved()
        .save(200)
        .saved()
        .save(20)
        .reboot(resumed)
        .play(1)
        .close();
    EXPECT_EQ(broken(), expected) << resumed;
  }
}

TEST_F(Check, DurabilityCatchesALostBookmarkOnlyIfItWasAcknowledged) {
  viewer.open(0).play(10).save(5, true).saved().save(6, true).reboot(0, {5}).play(1);
  viewer.reboot(0).play(1).close();
  EXPECT_EQ(verdict().broken(), 1);
  EXPECT_THAT(verdict().to_string(), HasSubstr("frame 5: an acknowledged bookmark was lost"));
}

TEST_F(Check, ResumeAllowsFiveSecondsFromTheFailure) {
  fail("access:0", 10, 50);
  viewer.open(0).play(11).stall(1.8).gap(2).play(10).close();
  EXPECT_EQ(broken(), "");
  Story(recording, 8).open(0).play(11).stall(1.8).gap(2.8).play(10).close();
  EXPECT_EQ(broken(), "isolation resume");
}

TEST_F(Check, ResumeCatchesPlayThatGoesOnFromAnEarlierPlace) {
  fail("access:0", 10, 50);
  viewer.open(0).play(11).note(Moved{1}).stall(1).move_by(-200).play(10).close();
  EXPECT_EQ(broken(), "order resume");
}

TEST_F(Check, BudgetCatchesEveryExcess) {
  viewer.open(0).play(4).close().note(BoxUsage{8.5});
  recording.usage = {{1, {Role::kServer, 0}, 751}, {1, {Role::kAccess, 1}, 4201, 501}};
  EXPECT_EQ(broken(), "budget");
  EXPECT_EQ(verdict().broken(), 4);
}

TEST_F(Check, BudgetCatchesAServerThatReservesMoreThanItHas) {
  recording.usage = {{.node = {Role::kServer, 0}, .reserved = 751}};
  EXPECT_EQ(broken(), "budget");
}

TEST_F(Check, BudgetCatchesATurnThatWouldFreezeARealNode) {
  recording.usage = {{.node = {Role::kAccess, 0}, .turn_ms = 99}};
  EXPECT_EQ(broken(), "");
  recording.usage[0].turn_ms = 101;
  EXPECT_EQ(broken(), "budget");
}

TEST_F(Check, ARunTooLightToProveAnythingDoesNotPass) {
  viewer.note(Open{"film-1", 0}).note(Refused{"full"});
  EXPECT_FALSE(verdict().passed());
  viewer.open(0).play(4).close();
  EXPECT_TRUE(verdict().passed());
  facts->seats = 2;
  EXPECT_THAT(verdict().to_string(), HasSubstr("NOT PROVEN: the history has 1 viewers"));
  facts->seats = 1;
  facts->measure_from = 50;
  EXPECT_FALSE(verdict().passed());
}

TEST_F(Check, WithNoFactsItChecksAllButBudgets) {
  facts.reset();
  viewer.open(0).play(10).stall(1).play(10).close();
  EXPECT_EQ(broken(), "isolation");
  EXPECT_FALSE(verdict().counts[raw(Promise::kBudget)]);
  fail("server:5", 9, 50);
  EXPECT_EQ(broken(), "");
}

TEST(Verdicts, KeepTheEarliestExamplesAndCountThemAll) {
  Verdict verdict;
  Verdict other;
  for (int t = 100; t > 0; --t) (t % 2 == 0 ? verdict : other).add({Promise::kPace, 1.0 * t});
  other.add({Promise::kOrder, 500});
  verdict.merge(other);
  EXPECT_EQ(verdict.broken(), 101);
  ASSERT_EQ(verdict.examples.size(), Verdict::kExamplesEach + 1);
  EXPECT_EQ(verdict.examples[Verdict::kExamplesEach - 1].t, Verdict::kExamplesEach);
  EXPECT_EQ(verdict.examples.back().promise, Promise::kOrder);
}

}  // namespace
}  // namespace kvod::lab
