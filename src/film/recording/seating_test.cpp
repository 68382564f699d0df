#include "film/recording/seating.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>

#include "film/media/asset.h"
#include "film/recording/bids.h"
#include "film/recording/mends.h"
#include "film/recording/proposal.h"
#include "film/recording/test_voter.h"

namespace kvod::recording {
namespace {

class Seat : public testing::Test, public Server {
 protected:
  Reply call() { return log->answer(request_for(Request::ROLL_CALL, 0)); }
  bool votes_on(BlockIndex block) {
    return log->answer(request_for(Request::PREPARE, block, 1)).verdict() == Reply::GRANTED;
  }
};

TEST_F(Seat, ANewLogVotesOnlyFromItsSeatOnAndRemembersThat) {
  boot();
  EXPECT_FALSE(votes_on(0));
  log->answer(seat_from(5, call()));
  boot();
  EXPECT_FALSE(votes_on(4));
  EXPECT_TRUE(votes_on(5));
  log->answer(request_for(Request::UNSEAT, 0));
  boot();
  EXPECT_FALSE(votes_on(5));
}

TEST_F(Seat, GoesOnlyToTheLogThatWasCalled) {
  boot();
  const Request seat = seat_from(0, call());
  boot();
  log->answer(seat);
  EXPECT_FALSE(votes_on(0));
}

TEST_F(Seat, ALogOfVersionOneHasItFromTheFirstBlock) {
  boot();
  log->answer(request_for(Request::TEACH, 0));
  ASSERT_EQ(disk.bytes.size(), 40);
  disk.bytes[3] = 1;
  boost::endian::store_big_u64(&disk.bytes[32], media::checksum_of(ByteView(disk.bytes).first(32)));
  for (const BlockIndex block : {1, 2}) {  // the second time, the log has both versions
    boot();
    EXPECT_TRUE(log->has(0));
    EXPECT_TRUE(votes_on(block));
  }
}

TEST_F(Seat, ALogKeepsANoteOnceHoweverOftenItComes) {
  boot();
  Request noting = request_for(Request::ROLL_CALL, 0);
  noting.mutable_chunk()->set_note("an order");
  log->answer(noting);
  const std::size_t size = disk.bytes.size();
  boot();
  log->answer(noting);
  EXPECT_EQ(disk.bytes.size(), size);
  EXPECT_EQ(log->answer(request_for(Request::RECALL, 0)).chunk().note(), "an order");
}

// With a second voter that missed the block, and the third cut off, another chunk can be chosen.
TEST_F(Seat, ExpectedToFailAnOldDiskDoesNotVoteAgainOnTheBlocksJustAfterItsEnd) {
  boot_as_a_first_voter();
  const Bytes old = disk.bytes;
  log->answer(request_for(Request::ACCEPT, 0, 2));
  disk.bytes = old;
  boot();
  const bool votes_again = votes_on(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(votes_again), "votes_again");
}

TEST_F(Seat, ALogKeepsTheFullestMendThroughARestartAndAnotherCopiesIt) {
  const auto mend = [](BlockIndex block, std::uint32_t missing) {
    Chunk chunk;
    chunk.mutable_cursor()->set_missing(missing);
    return mend_for(block, chunk);
  };
  boot();
  for (const std::uint32_t missing : {5, 2, 3}) log->answer(mend(4, missing));
  Server other;
  other.boot();
  MendCopier copier;
  const auto copy = [&] {
    const auto keep = [&](const Request& request) { other.log->answer(request); };
    while (copier.hear(log->answer(copier.request()), keep)) {
    }
  };
  boot();
  copy();
  disk.bytes.clear();
  boot();
  log->answer(mend(9, 1));
  copy();
  EXPECT_EQ(other.log->answer(request_for(Request::LOOK, 4)).mend().cursor().missing(), 2);
  EXPECT_EQ(other.log->answer(request_for(Request::LOOK, 9)).mend().cursor().missing(), 1);
  EXPECT_FALSE(other.log->has(4)) << "no viewer is shown a mend";
}

TEST(LostBlock, IsSureOnlyIfEveryVoterStillHasTheLogThatWouldHoldIt) {
  const auto seated_at = [](BlockIndex block) {
    Reply reply;
    reply.set_votes_from(block);
    return std::optional(reply);
  };
  EXPECT_TRUE(is_surely_lost(5, {seated_at(0), seated_at(0), seated_at(5)}, LostVotes::kMayReturn));
  for (const auto& third : Roll{seated_at(6), Reply(), std::nullopt}) {
    EXPECT_FALSE(is_surely_lost(5, {seated_at(0), seated_at(0), third}, LostVotes::kMayReturn));
    EXPECT_TRUE(is_surely_lost(5, {seated_at(0), seated_at(0), third}, LostVotes::kGivenUp));
  }
}

TEST(Bids, NobodyWaitsForARecorderThatHasSaidThatItHasNothing) {
  Bid writer;
  Bid standby;
  standby.set_recorder(1);
  standby.set_blank_until(300);
  Bids bids;
  bids.is_outbid(standby, 10, Time());
  EXPECT_FALSE(bids.is_outbid(writer, 299, Time()));
  EXPECT_TRUE(bids.is_outbid(writer, 300, Time()));
}

TEST(Bids, OfTwoThatEachLackSomePicturesTheFullerGoesFirstUntilItFallsSilent) {
  Bid emptier;
  emptier.set_pictures(2);
  Bid fuller;
  fuller.set_recorder(1);
  fuller.set_pictures(11);
  Bids bids;
  EXPECT_FALSE(bids.is_outbid(fuller, 6, {}));
  EXPECT_TRUE(bids.is_outbid(emptier, 7, {})) << "the other has yet to say what it has";
  EXPECT_FALSE(bids.is_outbid(fuller, 7, {}));
  EXPECT_TRUE(bids.is_outbid(emptier, 7, {}));
  EXPECT_FALSE(bids.is_outbid(emptier, 7, Time(std::chrono::seconds(4))));
}

TEST(Bids, OneThatWasNotListeningYieldsToFewerPictures) {
  Bid latecomer;
  latecomer.set_recorder(1);
  latecomer.set_joined_late(true);
  latecomer.set_pictures(12);
  Bid steady;
  steady.set_pictures(3);
  Bids bids;
  bids.is_outbid(latecomer, 7, {});
  EXPECT_FALSE(bids.is_outbid(steady, 7, {}));
  EXPECT_TRUE(bids.is_outbid(latecomer, 7, {}));
}

TEST(OldLogs, ThatAreDoubtedMakeAMajorityOnlyOnceEveryVoterHasAnswered) {
  Reply abstains;
  abstains.set_votes_from(0);
  Reply sure = abstains;
  sure.set_verdict(Reply::GRANTED);
  Reply old = sure;
  old.set_may_be_old(true);
  const auto goes_on = [](OldLogs old_logs, const std::vector<Reply>& replies) {
    Proposal proposal(0, 3, 1, {}, old_logs);
    std::size_t voter = 0;
    for (const Reply& reply : replies) proposal.hear(voter++, Request::PREPARE, reply);
    return proposal.request().kind() == Request::ACCEPT;
  };
  EXPECT_FALSE(goes_on(OldLogs::kDoubted, {old, sure, Reply()}));
  EXPECT_FALSE(goes_on(OldLogs::kDoubted, {old, abstains, abstains}));
  EXPECT_TRUE(goes_on(OldLogs::kDoubted, {old, old, abstains}));
  EXPECT_TRUE(goes_on(OldLogs::kDoubted, {sure, sure}));
  EXPECT_TRUE(goes_on(OldLogs::kBelieved, {old, old}));
}

}  // namespace
}  // namespace kvod::recording
