#include "service/store/member/leadership.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <random>

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

TEST(Leadership, ThreeMachinesLeadAsManyGroupsInWhateverOrderTheMembersAreListed) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<std::vector<Address>> groups(2 + seed % 12, {{1, 7400}, {2, 7400}, {3, 7400}});
    for (std::vector<Address>& members : groups) std::ranges::shuffle(members, random);
    std::map<std::uint32_t, std::size_t> led;
    const std::vector<std::size_t> leaders = deal_leaders(groups);
    for (std::size_t group = 0; group < groups.size(); ++group) {
      ++led[groups[group][leaders[group]].ip];
    }
    for (const std::uint32_t ip : {1, 2, 3}) {
      EXPECT_GE(led[ip], groups.size() / 3) << seed;
      EXPECT_LE(led[ip], (groups.size() + 2) / 3) << seed;
    }
  }
}

TEST(Leadership, IsHandedOverOnlyAfterACalmInOneTermAndThenNotAgainAtOnce) {
  const MemberHealth well{
      .answers = true, .term = 4, .guard = GuardReport{GuardReport::Data::kSound}};
  MemberHealth elected = well;
  elected.term = 5;
  HandOver hand_over;
  const Time start = Time{} + 1h;
  EXPECT_FALSE(hand_over.is_due(start, {well, well, well}));
  EXPECT_FALSE(hand_over.is_due(start + 10s, {well, {}, well}));
  EXPECT_FALSE(hand_over.is_due(start + 15s, {well, well, well}));
  EXPECT_FALSE(hand_over.is_due(start + 25s, {elected, elected, elected}));
  EXPECT_TRUE(hand_over.is_due(start + 35s, {elected, elected, elected}));
  EXPECT_FALSE(hand_over.is_due(start + 40s, {elected, elected, elected}));
}

}  // namespace
}  // namespace kvod::store
