#include "base/io/loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <thread>

#include "base/core/random.h"

namespace kvod::io {
namespace {

using namespace std::chrono_literals;

TEST(Loop, FiresTimersInOrderAndNeverEarlyAfterTheyAreMovedAndCancelled) {
  Loop loop;
  Random random(1);
  const Time start = Loop::now();
  std::vector<Time> due(500);
  std::vector<Time> fired;
  std::deque<Timer> timers;
  for (std::size_t i = 0; i < due.size(); ++i) {
    timers.emplace_back(loop, [&, i](Time now) {
      EXPECT_GE(now, due[i]);
      fired.push_back(due[i]);
    });
  }
  for (int change = 0; change < 5000; ++change) {
    const std::size_t i = random.below(due.size());
    due[i] = random.chance(0.2) ? kNever : start + Duration(random.below(20'000'000));
    timers[i].set(due[i]);
  }
  Timer last(loop, [&](Time) { loop.stop(); });
  last.set(start + 21ms);
  loop.run();

  std::erase(due, kNever);
  std::ranges::sort(due);
  EXPECT_EQ(fired, due);
}

TEST(Loop, RunsEveryPostedTaskOnItsOwnThread) {
  Loop loop;
  int done = 0;
  const auto owner = std::this_thread::get_id();
  std::vector<std::jthread> posters;
  posters.reserve(4);
  for (int i = 0; i < 4; ++i) {
    posters.emplace_back([&] {
      for (int task = 0; task < 1000; ++task) {
        loop.post([&](Time) {
          EXPECT_EQ(std::this_thread::get_id(), owner);
          if (++done == 4000) loop.stop();
        });
      }
    });
  }
  loop.run();
  EXPECT_EQ(done, 4000);
}

TEST(Loop, FollowsADeadlineThatAPostedTaskChanges) {
  Loop loop;
  Time deadline = kNever;
  Timer timer(loop, [&](Time) { loop.stop(); });
  timer.follow([&] { return deadline; });
  loop.post([&](Time now) { deadline = now + 1ms; });
  loop.run();
  EXPECT_GE(Loop::now(), deadline);
}

TEST(Loop, WhatCameDuringALongTurnIsHandledBeforeTheTimerThatWaitsForIt) {
  Loop loop;
  bool came = false;
  Timer patience(loop, [&](Time) {
    EXPECT_TRUE(came);
    loop.stop();
  });
  loop.post([&](Time now) {
    patience.set(now + 1ms);
    loop.post([&](Time) { came = true; });
    std::this_thread::sleep_for(2ms);
  });
  loop.run();
}

TEST(Loop, SlowTurnsDoNotLeaveMostSocketsUnread) {
  constexpr int kSockets = 320;
  Loop loop;
  std::deque<os::Descriptor> sockets;
  std::deque<Watch> watches;
  int reads = 0;
  for (int i = 0; i < kSockets; ++i) {
    watches.emplace_back(loop, sockets.emplace_back(eventfd(1, 0)).get(), [&](Time) { ++reads; });
  }
  std::vector<int> reads_by_turn;
  Timer slow(loop, [&](Time now) {
    std::this_thread::sleep_for(10ms);
    reads_by_turn.push_back(std::exchange(reads, 0));
    reads_by_turn.size() < 20 ? slow.set(now) : loop.stop();
  });
  slow.set(Loop::now());
  loop.run();
  EXPECT_GE(std::ranges::max(reads_by_turn), kSockets);
}

TEST(Loop, ATimerStuckInThePastDoesNotStarveOtherWork) {
  Loop loop;
  Timer stuck(loop, [&](Time) {
    stuck.set(Time());
    std::raise(SIGTERM);
  });
  bool signalled = false;
  const StopSignals signals(loop, [&](Time) {
    signalled = true;
    loop.stop();
  });
  stuck.set(Time());
  loop.run();
  EXPECT_TRUE(signalled);
}

}  // namespace
}  // namespace kvod::io
