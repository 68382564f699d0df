#include "film/recording/panel.h"

#include <gmock/gmock.h>

namespace kvod::recording {
namespace {

using namespace std::chrono_literals;

class APanel : public testing::Test {
 protected:
  void answer(const Call& call, Reply::Verdict verdict) {
    Reply reply;
    reply.set_verdict(verdict);
    panel.hear(now, {call.number, reply});
  }

  Time now{1s};
  Panel panel{TitleId{1},
              {{ServerId{0}, Address()}, {ServerId{1}, Address()}, {ServerId{2}, Address()}},
              0,
              1};
};

TEST_F(APanel, SeesABlockThatTwoVotersHaveThoughTheThirdFailsAtOnce) {
  panel.look(now, 0);
  const std::vector<Call> calls = panel.advance(now);
  panel.hear(now, {.number = calls.at(2).number, .why_unanswered = "is down"});
  answer(calls[0], Reply::CHOSEN);
  EXPECT_TRUE(panel.is_busy());
  answer(calls[1], Reply::CHOSEN);
  EXPECT_FALSE(panel.is_busy());
  EXPECT_TRUE(panel.sighting().cursor);
  EXPECT_THAT(panel.absentees(), testing::ElementsAre("server:2 is down"));
}

TEST_F(APanel, CountsAVoterThatHasNoAddressTowardNoMajority) {
  panel = Panel(TitleId{1}, {{ServerId{0}, Address()}, {ServerId{1}, {}}, {ServerId{2}, {}}}, 0, 1);
  panel.mend(now, 0, {});
  answer(panel.advance(now).at(0), Reply::GRANTED);
  EXPECT_FALSE(panel.is_busy());
  EXPECT_FALSE(panel.has_mended());
  EXPECT_EQ(panel.absentees().size(), 2);
}

TEST_F(APanel, IsHeldUpByNoVoterThatHangsAndSendsItTheRestLater) {
  panel.propose(now, 0, {}, OldLogs::kBelieved);
  std::vector<Call> calls = panel.advance(now);
  const Call hung = calls.at(2);
  for (calls.pop_back(); panel.is_busy(); calls = panel.advance(now)) {
    ASSERT_EQ(calls.size(), 2);
    for (const Call& call : calls) answer(call, Reply::GRANTED);
  }
  EXPECT_TRUE(panel.chosen());
  answer(hung, Reply::GRANTED);
  EXPECT_EQ(panel.advance(now).at(0).request->kind(), Request::ACCEPT);
}

TEST_F(APanel, GivesUpAtItsDeadlineAndTakesNoLateAnswerForTheNextQuestion) {
  panel.look(now, 0);
  const std::vector<Call> calls = panel.advance(now);
  panel.advance(now = panel.deadline());
  EXPECT_FALSE(panel.is_busy());
  EXPECT_EQ(panel.sighting().outcome, BidOutcome::kUnheard);
  panel.look(now, 1);
  for (const Call& call : calls) answer(call, Reply::CHOSEN);
  EXPECT_TRUE(panel.is_busy());
  EXPECT_FALSE(panel.sighting().cursor);
}

}  // namespace
}  // namespace kvod::recording
