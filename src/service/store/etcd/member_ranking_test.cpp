#include "service/store/etcd/member_ranking.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "base/core/random.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

// A client's ten requests a second, to members that usually take so long. One that takes 1 s fails.
class RankedRequests {
 public:
  explicit RankedRequests(std::uint64_t seed) : random_(seed), member_(random_.below(3)) {}

  // Returns how many went to each.
  std::array<int, 3> send(int count, const std::array<Duration, 3>& usual) {
    std::array<int, 3> sent{};
    for (int i = 0; i < count; ++i, now_ += 100ms) {
      member_ = ranking_.keep_or_replace(member_, ranking_.best_but(member_, now_), now_);
      ++sent[member_];
      if (usual[member_] >= 1s) {
        ranking_.failed(member_, now_);
      } else {
        ranking_.answered(member_, now_,
                          to_duration(to_seconds(usual[member_]) * random_.between(0.5, 1.5)));
      }
    }
    return sent;
  }

 private:
  Random random_;
  std::size_t member_;
  MemberRanking ranking_{3};
  Time now_ = Time{} + 1h;
};

constexpr std::uint64_t kSeedsOfRankings = 100;

TEST(MemberRanking, AClientOfAQuickStoreStaysWithOneMember) {
  for (std::uint64_t seed = 0; seed < kSeedsOfRankings; ++seed) {
    EXPECT_EQ(std::ranges::max(RankedRequests(seed).send(3000, {10ms, 5ms, 12ms})), 3000) << seed;
  }
}

TEST(MemberRanking, AClientLeavesAMemberThatGrowsSlow) {
  for (std::uint64_t seed = 0; seed < kSeedsOfRankings; ++seed) {
    RankedRequests requests(seed);
    requests.send(100, {10ms, 10ms, 10ms});
    EXPECT_LE(requests.send(3000, {30ms, 400ms, 30ms})[1], 15) << seed;
  }
}

TEST(MemberRanking, ADeadMemberIsSeldomTriedHoweverSlowTheOthersAre) {
  for (std::uint64_t seed = 0; seed < kSeedsOfRankings; ++seed) {
    EXPECT_LE(RankedRequests(seed).send(3000, {1s, 400ms, 400ms})[0], 12) << seed;
  }
}

TEST(MemberRanking, AMemberThatIsBackIsFoundByAClientThatIsKeptWaiting) {
  for (std::uint64_t seed = 0; seed < kSeedsOfRankings; ++seed) {
    RankedRequests requests(seed);
    requests.send(100, {1s, 400ms, 400ms});
    requests.send(900, {10ms, 400ms, 400ms});
    EXPECT_EQ(requests.send(100, {10ms, 400ms, 400ms})[0], 100) << seed;
  }
}

TEST(MemberRanking, AnElectionKeepsNobodyWithTheSlowMember) {
  for (std::uint64_t seed = 0; seed < kSeedsOfRankings; ++seed) {
    RankedRequests requests(seed);
    requests.send(10, {1s, 1s, 1s});
    EXPECT_LE(requests.send(100, {400ms, 400ms, 10ms})[0], 15) << seed;
    EXPECT_EQ(requests.send(100, {400ms, 400ms, 10ms})[2], 100) << seed;
  }
}

TEST(MemberRanking, MembersThatAllFailAreTriedInTurn) {
  MemberRanking ranking(3);
  Time now = Time{} + 1h;
  std::size_t member = 0;
  for (std::size_t turn = 1; turn < 10; ++turn, now += 1ms) {
    ranking.failed(member, now);
    member = ranking.best_but(member, now);
    EXPECT_EQ(member, turn % 3);
  }
}

TEST(MemberRanking, ALoneMemberIsItsOwnRival) {
  EXPECT_EQ(MemberRanking(1).best_but(0, Time{}), 0U);
}

}  // namespace
}  // namespace kvod::store
