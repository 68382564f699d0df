#include "service/store/etcd/agreed_clock.h"

#include <gtest/gtest.h>

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

std::optional<ClockOffset> agree(std::vector<std::optional<ClockOffset>> members,
                                 std::optional<ClockOffset> own) {
  return agree_on_offset(members, own);
}

TEST(AgreedClock, NoOneWrongClockDecides) {
  EXPECT_EQ(agree({1ms, 2ms, 3ms}, -1000h), 2ms);
  EXPECT_EQ(agree({1000h, 2ms, 3ms}, 0ms), 3ms);
  EXPECT_EQ(agree({1ms, std::nullopt, 3ms}, -1000h), 1ms);
  EXPECT_EQ(agree({-1000h, std::nullopt, 3ms}, 0ms), 0ms);
  EXPECT_EQ(agree({1000h, std::nullopt, std::nullopt}, 0ms), std::nullopt);
  EXPECT_EQ(agree({std::nullopt, 2ms, std::nullopt}, 0ms), 2ms);
  EXPECT_EQ(agree({1000h}, 0ms), 1000h);
}

TEST(AgreedClock, WhileMembersAreYetToBeAskedOnlyTwoThatAgreeDecide) {
  EXPECT_EQ(agree({1000h, std::nullopt, std::nullopt}, std::nullopt), std::nullopt);
  EXPECT_EQ(agree({1000h, 2ms, std::nullopt}, std::nullopt), std::nullopt);
  EXPECT_EQ(agree({1ms, 2ms, std::nullopt}, std::nullopt), 2ms);
  EXPECT_EQ(agree({1000h, 2ms, 3ms}, 1000h), 3ms);
}

TEST(AgreedClock, WhatTheGuardsRememberOutranksThisMachinesClockUnlessTheyDiffer) {
  using Remembered = std::vector<std::optional<ClockOffset>>;
  EXPECT_EQ(stand_in_for_a_member(Remembered{1ms, std::nullopt, 2ms}, 1000h), 1ms);
  EXPECT_EQ(stand_in_for_a_member(Remembered{std::nullopt, std::nullopt, 2ms}, 1000h), 2ms);
  EXPECT_EQ(stand_in_for_a_member(Remembered{-1000h, std::nullopt, 2ms}, 3ms), 3ms);
  EXPECT_EQ(stand_in_for_a_member(Remembered(3), 3ms), 3ms);
}

}  // namespace
}  // namespace kvod::store
