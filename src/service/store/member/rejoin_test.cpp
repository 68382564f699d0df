#include "service/store/member/rejoin.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace kvod::store {
namespace {

using Kind = Move::Kind;
using Phase = Standing::Phase;
using testing::ElementsAre;

Standing waiting(std::uint64_t ticket, LogEnd end = {}, std::uint64_t cluster = 7) {
  return {.ticket = ticket, .log = {end == LogEnd{} ? 0 : cluster, end}};
}

Standing running(std::uint64_t ticket, std::uint64_t invites = 0) {
  return {Phase::kRunning, ticket, {7, {5, 100}}, invites};
}

std::vector<Kind> moves(const Roll& roll) {
  return {next_move(roll, 0).kind, next_move(roll, 1).kind, next_move(roll, 2).kind};
}

TEST(Rejoin, TheLatestTermLeadsOnceTheNextLongestHasCopiedIt) {
  Roll roll{waiting(1, {4, 900}), waiting(2, {5, 80}), waiting(9, {5, 70})};
  EXPECT_THAT(moves(roll), ElementsAre(Kind::kWait, Kind::kWait, Kind::kCopy));
  EXPECT_EQ(next_move(roll, 2).source, 1);

  roll[2] = waiting(3, {5, 80});
  EXPECT_THAT(moves(roll), ElementsAre(Kind::kWait, Kind::kLead, Kind::kWait));
  EXPECT_EQ(next_move(roll, 1).partner, 3);
  EXPECT_EQ(next_move(roll, 1).cluster, 7);
}

TEST(Rejoin, TheOtherTwoCopyAFailingMembersLogAndStartWithoutIt) {
  Standing failing = waiting(1, {5, 80});
  failing.failing = true;
  Roll roll{failing, waiting(2, {5, 70}), waiting(3)};
  EXPECT_THAT(moves(roll), ElementsAre(Kind::kWait, Kind::kCopy, Kind::kWait));
  EXPECT_EQ(next_move(roll, 1).source, 0);

  roll[1] = waiting(4, {5, 80});
  EXPECT_THAT(moves(roll), ElementsAre(Kind::kWait, Kind::kWait, Kind::kCopy));
  EXPECT_EQ(next_move(roll, 2).source, 1);  // whose database is the less suspect

  roll[2] = waiting(5, {5, 80});
  EXPECT_THAT(moves(roll), ElementsAre(Kind::kWait, Kind::kLead, Kind::kWait));
  EXPECT_EQ(next_move(roll, 1).partner, 5);
}

TEST(Rejoin, EveryPairGetsItsTurnAfterFalseStarts) {
  Roll roll{waiting(1, {5, 80}), waiting(2, {5, 80}), waiting(3, {5, 80})};
  EXPECT_EQ(next_move(roll, 0).partner, 2);
  for (const std::size_t member : {0, 1}) ++roll[member]->false_starts;
  EXPECT_EQ(next_move(roll, 2).partner, 1);
  for (const std::size_t member : {2, 0}) ++roll[member]->false_starts;
  EXPECT_EQ(next_move(roll, 1).partner, 3);
}

TEST(Rejoin, OnlyOneFoundsANewStore) {
  const Roll roll{waiting(1), waiting(2), waiting(3)};
  EXPECT_THAT(moves(roll), ElementsAre(Kind::kLead, Kind::kWait, Kind::kWait));
  EXPECT_EQ(next_move(roll, 0).cluster, 0);
}

TEST(Rejoin, FoundingsThatWereCutShortCountForNothing) {
  const Roll roll{waiting(1), waiting(2, {1, 3}, 8), waiting(3, {1, 3}, 9)};
  EXPECT_EQ(next_move(roll, 1).kind, Kind::kLead);
  EXPECT_EQ(next_move(roll, 1).cluster, 0);
}

TEST(Rejoin, LogsOfDifferentStoresAreNeverCompared) {
  EXPECT_THAT(moves({waiting(1, {9, 900}, 8), waiting(2, {5, 80}), waiting(3)}),
              testing::Each(Kind::kWait));
}

TEST(Rejoin, NobodyStartsUninvitedWhileAMemberIsMissingOrStarting) {
  const std::optional<Standing> unknowns[] = {std::nullopt, Standing{Phase::kStarting, 3}};
  for (const auto& unknown : unknowns) {
    for (const Standing& other : {waiting(2), running(2)}) {
      EXPECT_EQ(next_move({waiting(1, {9, 900}), other, unknown}, 0).kind, Kind::kWait);
    }
  }
  EXPECT_EQ(next_move({waiting(1), running(2), waiting(3)}, 0).kind, Kind::kWait);
  EXPECT_EQ(next_move({waiting(1), running(2), running(3)}, 0).kind, Kind::kRejoin);
}

// Their logs are alike even if one went back: see journal/what-two-members-cannot-know.md.
TEST(Rejoin, ExpectedToFailTwoMembersWithOneLogStartWithoutTheThird) {
  const Roll roll{waiting(1, {5, 80}), waiting(2, {5, 80}), std::nullopt};
  const Kind first = next_move(roll, 0).kind;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(first, Kind::kLead), "first");
}

TEST(Rejoin, AnInvitationDoesNotOutliveItsGuestsRestart) {
  Roll roll{running(1, 2), waiting(2), waiting(3)};
  EXPECT_EQ(next_move(roll, 1).kind, Kind::kFollow);
  EXPECT_EQ(next_move(roll, 2).kind, Kind::kWait);
  EXPECT_FALSE(should_stand_down(roll, 0));

  roll[1] = waiting(4);
  EXPECT_EQ(next_move(roll, 1).kind, Kind::kWait);
  EXPECT_TRUE(should_stand_down(roll, 0));
}

TEST(Rejoin, AGuestWithNoDataWaitsUntilItsHostListens) {
  const Standing host{Phase::kStarting, 1, {7, {5, 100}}, 2};
  EXPECT_EQ(next_move({host, waiting(2, {5, 90}), waiting(3)}, 1).kind, Kind::kFollow);
  EXPECT_EQ(next_move({host, waiting(2), waiting(3)}, 1).kind, Kind::kWait);
}

TEST(Rejoin, OnlyARunningMembersReceiptForThisVeryDiskLetsItResume) {
  Roll roll{waiting(1, {5, 80}), running(2), std::nullopt};
  roll[0]->seal = "this disk";
  roll[1]->receipts[0].seal = "another";
  EXPECT_EQ(next_move(roll, 0).kind, Kind::kWait);
  roll[1]->receipts[0].seal = "this disk";
  EXPECT_EQ(next_move(roll, 0).kind, Kind::kResume);
  roll[1]->phase = Phase::kStarting;
  EXPECT_EQ(next_move(roll, 0).kind, Kind::kWait);
}

TEST(Rejoin, AMemberKeepsRunningForOneThatItVouchesFor) {
  Roll roll{waiting(1, {5, 80}), running(2), waiting(3, {5, 70})};
  roll[0]->seal = "this disk";
  EXPECT_TRUE(should_stand_down(roll, 1));
  roll[1]->receipts[0].seal = "this disk";
  EXPECT_FALSE(should_stand_down(roll, 1));
  roll[0]->failing = true;
  EXPECT_TRUE(should_stand_down(roll, 1));
}

TEST(Rejoin, AMemberFallsBackOnItsSealIfTheOthersRunButTakeNoWrite) {
  Roll roll{waiting(1, {5, 80}), running(2), running(3)};
  roll[0]->seal = "this disk";
  EXPECT_EQ(next_move(roll, 0, true).kind, Kind::kRejoin);
  roll[1]->receipts[0].seal = "this disk";
  EXPECT_EQ(next_move(roll, 0, false).kind, Kind::kRejoin);
  EXPECT_EQ(next_move(roll, 0, true).kind, Kind::kResume);
}

TEST(Rejoin, AMemberThatHasMovedOnlyLendsItsLog) {
  Roll roll{waiting(1, {5, 80}), waiting(2, {5, 80}), waiting(3, {5, 70})};
  roll[0]->seated = false;
  EXPECT_THAT(moves(roll), ElementsAre(Kind::kWait, Kind::kWait, Kind::kCopy));
  roll[1]->seated = false;
  EXPECT_THAT(moves(roll), testing::Each(Kind::kWait));
}

TEST(Rejoin, AMemberThatIsCutOffKeepsRunning) {
  EXPECT_FALSE(should_stand_down({running(1), std::nullopt, std::nullopt}, 0));
  EXPECT_FALSE(should_stand_down({running(1), waiting(2), std::nullopt}, 0));
}

}  // namespace
}  // namespace kvod::store
