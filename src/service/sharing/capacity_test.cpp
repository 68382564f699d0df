#include "service/sharing/capacity.h"

#include <gtest/gtest.h>

namespace kvod::sharing {
namespace {

using enum Priority;

std::size_t limit_of(const auto& capacity, Priority priority, Seconds now = 0) {
  std::size_t limit = 0;
  while (capacity.has_room(now, limit + 1, priority)) ++limit;
  return limit;
}

TEST(Capacity, AServerKeepsRoomForAPeerOrForItsBusiestTitle) {
  ServerCapacity capacity(750, 40);
  capacity.note_title(30, 3);
  EXPECT_EQ(limit_of(capacity, kFailover), 725);
  EXPECT_EQ(limit_of(capacity, kControl), 706);
  EXPECT_EQ(limit_of(capacity, kNewcomer), 684);
  capacity.note_title(200, 3);
  EXPECT_EQ(limit_of(capacity, kFailover), 725);
  EXPECT_EQ(limit_of(capacity, kControl), 625);
  capacity.forget_titles();
  EXPECT_EQ(limit_of(capacity, kControl), 706);
}

TEST(Capacity, GuestsUseTheRoomForAFailure) {
  PlantCapacity capacity(35, 4);
  EXPECT_EQ(limit_of(capacity, kControl), 31);
  EXPECT_EQ(limit_of(capacity, kNewcomer), 20);
  capacity.count(true, 5);
  EXPECT_EQ(limit_of(capacity, kNewcomer), 25);
}

TEST(Capacity, ViewersWhoShareCountAsIfTheyHadScattered) {
  PlantCapacity capacity(35, 4);
  capacity.count(false, 20);
  EXPECT_TRUE(capacity.has_room(0, 1, kNewcomer));
  EXPECT_TRUE(capacity.servers_have_room({.servers = 6, .reserved = 50, .capacity = 132}));
  EXPECT_FALSE(capacity.servers_have_room({.servers = 6, .reserved = 50, .capacity = 114}));
  capacity.count(false, 1);
  EXPECT_FALSE(capacity.has_room(0, 1, kNewcomer));
}

TEST(Capacity, WhatComesFreeIsKeptForWhoeverWasTurnedAway) {
  ServerCapacity capacity(12, 1);
  capacity.turn_away(10, kReboot);
  EXPECT_EQ(limit_of(capacity, kControl, 10.2), 0);
  EXPECT_EQ(limit_of(capacity, kReboot, 10.2), 10);
  EXPECT_EQ(limit_of(capacity, kFailover, 10.2), 10);
  EXPECT_EQ(limit_of(capacity, kControl, 11), 10);
}

}  // namespace
}  // namespace kvod::sharing
