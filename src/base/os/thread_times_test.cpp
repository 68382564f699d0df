#include "base/os/thread_times.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <future>
#include <thread>

namespace kvod::os {
namespace {

using namespace std::chrono_literals;

TEST(ThreadClocks, LeaveOutAThreadOnlyWhileItSleeps) {
  std::promise<std::string> named;
  std::promise<void> alarm;
  const std::jthread sleeper([&](const std::stop_token& stop) {
    named.set_value(std::to_string(gettid()));
    alarm.get_future().wait();
    while (!stop.stop_requested()) std::this_thread::yield();
  });
  const std::string id = named.get_future().get();
  ThreadClocks clocks;
  Time now;
  const auto comes_to_be_listed = [&](bool listed) {
    const Time give_up = std::chrono::steady_clock::now() + 60s;
    while (clocks.read_awake(now += 1s).contains(id) != listed) {
      if (std::chrono::steady_clock::now() > give_up) return false;
    }
    return true;
  };
  EXPECT_TRUE(clocks.read_awake(now).contains(id));
  EXPECT_TRUE(comes_to_be_listed(false));
  EXPECT_FALSE(clocks.read_awake(now + 100ms).contains(id));
  EXPECT_TRUE(clocks.read(now + 200ms).contains(id));
  alarm.set_value();
  EXPECT_TRUE(comes_to_be_listed(true));
  EXPECT_TRUE(clocks.read_awake(now + 100ms).contains(id));
}

}  // namespace
}  // namespace kvod::os
