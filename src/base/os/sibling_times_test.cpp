#include "base/os/sibling_times.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

namespace kvod::os {
namespace {

// A store starts its etcd from a thread that is not its first.
TEST(SiblingClocks, ReadThisProcessAndAChildOfAnyOfItsThreads) {
  std::thread([] {
    const pid_t child = fork();
    if (child == 0) _exit(pause());
    ASSERT_GT(child, 0);
    SiblingClocks clocks;
    auto times = clocks.read();
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    EXPECT_TRUE(times.contains(child));
    EXPECT_GT(times[getpid()].running, Duration::zero());
    EXPECT_FALSE(clocks.read().contains(child));
  }).join();
}

}  // namespace
}  // namespace kvod::os
