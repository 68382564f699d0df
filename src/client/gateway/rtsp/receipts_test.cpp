#include "client/gateway/rtsp/receipts.h"

#include <gtest/gtest.h>

namespace kvod::gateway::rtsp {
namespace {

using namespace std::chrono_literals;

// Frame N leaves at second N, in 10 packets.
Receipts after_ten_frames(std::uint64_t control_bytes_each) {
  Receipts receipts;
  for (int n = 1; n <= 10; ++n) {
    receipts.sent(n, {Time(n * 1s), n * control_bytes_each, n * std::uint64_t{10}});
  }
  return receipts;
}

TEST(Receipts, DatagramsCountUntilTheHostWasLastHeard) {
  Receipts receipts = after_ten_frames(0);
  EXPECT_FALSE(receipts.reached());
  receipts.host_acknowledged(Time(4500ms), 0);
  EXPECT_EQ(receipts.reached(), 4);
  EXPECT_EQ(receipts.unacknowledged_for(Time(11s)), 6s);
}

TEST(Receipts, InterleavedFilmCountsAsItsBytesAreAcknowledged) {
  Receipts receipts = after_ten_frames(1000);
  receipts.host_acknowledged(Time(20s), 2999);
  EXPECT_EQ(receipts.reached(), 2);
  EXPECT_EQ(receipts.reached_at(), Time(2s));
  receipts.host_acknowledged(Time(21s), 10'000);
  EXPECT_EQ(receipts.unacknowledged_for(Time(21s)), 0s);
}

TEST(Receipts, AFrozenPlayersHostDoesNotSpeakForIt) {
  Receipts receipts = after_ten_frames(0);
  receipts.player_reported(35);
  receipts.host_acknowledged(Time(9s), 0);
  EXPECT_EQ(receipts.reached(), 3);
  receipts.player_spoke();
  EXPECT_EQ(receipts.reached(), 9);
}

TEST(Receipts, ARequestVouchesForNothingOnceThePlayersReportsHaveStopped) {
  Receipts receipts = after_ten_frames(0);
  for (const int packets : {20, 30, 30}) receipts.player_reported(packets);
  receipts.host_acknowledged(Time(5s), 0);
  receipts.player_spoke();
  EXPECT_EQ(receipts.reached(), 5);
  receipts.host_acknowledged(Time(10s), 0);
  receipts.player_spoke();
  EXPECT_EQ(receipts.reached(), 5);
  receipts.player_reported(80);
  EXPECT_EQ(receipts.reached(), 8);
}

TEST(Receipts, APlayerThatSpeaksRtcpHasHadNoDatagramUntilItReportsOne) {
  Receipts receipts = after_ten_frames(0);
  receipts.expect_reports();
  receipts.host_acknowledged(Time(9s), 0);
  receipts.player_spoke();
  EXPECT_FALSE(receipts.reached());
  receipts.player_reported(35);
  EXPECT_EQ(receipts.reached(), 3);
}

TEST(Receipts, AfterAJumpNoFrameFromBeforeItIsThePlace) {
  Receipts receipts = after_ten_frames(0);
  receipts.host_acknowledged(Time(4s), 0);
  receipts.jumped_to(Time(11s), 1);
  receipts.host_acknowledged(Time(9s), 0);
  EXPECT_EQ(receipts.reached(), 1);
}

}  // namespace
}  // namespace kvod::gateway::rtsp
