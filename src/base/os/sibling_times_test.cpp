#include "base/os/sibling_times.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

namespace kvod::os {
namespace {

// A store starts its etcd from a thread that is not its first.
TEST(SiblingClocks, ReadThisProcessAndAChildOfAnyOfItsThreads) {
  std::thread([] {
    const pid_t child = fork();
    if (child == 0) _exit(pause());
    ASSERT_GT(child, 0);
    SiblingClocks clocks({"server"});
    auto times = clocks.read();
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    EXPECT_TRUE(times.contains(child));
    EXPECT_GT(times[getpid()].running, Duration::zero());
    EXPECT_FALSE(clocks.read().contains(child));
  }).join();
}

// Both are children of this process, so they have its name and its command line.
bool one_sibling_counts_another(const std::string& command) {
  const pid_t other = fork();
  if (other == 0) _exit(pause());
  if (other < 0) throw std::runtime_error("cannot fork");
  const pid_t one = fork();
  if (one == 0) _exit(SiblingClocks({command}).read().contains(other) ? 0 : 1);
  int status = -1;
  waitpid(one, &status, 0);
  kill(other, SIGKILL);
  waitpid(other, nullptr, 0);
  return status == 0;
}

TEST(SiblingClocks, CountOnlyTheCommandsOfACluster) {
  std::ifstream file("/proc/self/cmdline");
  std::string program;
  std::string ours;
  std::getline(std::getline(file, program, '\0'), ours, '\0');
  EXPECT_TRUE(one_sibling_counts_another(ours));
  EXPECT_FALSE(one_sibling_counts_another("server"));
}

}  // namespace
}  // namespace kvod::os
