#include "base/os/log.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "base/os/spawn.h"

namespace kvod::os {
namespace {

// The child is a new process, so that the log's thread is its own.
class LogDeathTest : public testing::Test {
  void SetUp() override { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

[[noreturn]] void log_much_into_a_pipe(bool closed) {
  Pipe pipe = make_pipe();
  ::dup2(pipe.write_end.get(), STDERR_FILENO);
  if (closed) pipe.read_end = Descriptor();
  const std::string line = std::string(999, 'x') + '\n';
  for (int i = 0; i < 3000; ++i) {
    log(line);
    checked(::write(log_descriptor(), line.data(), line.size()), "write as a child does");
  }
  std::exit(7);
}

TEST_F(LogDeathTest, AReaderThatIsStuckOrGoneStopsNothing) {
  EXPECT_EXIT(log_much_into_a_pipe(false), testing::ExitedWithCode(7), "");
  EXPECT_EXIT(log_much_into_a_pipe(true), testing::ExitedWithCode(7), "");
}

TEST_F(LogDeathTest, AllIsWrittenBeforeTheProgramEnds) {
  const auto count = [] {
    for (int i = 0; i <= 5000; ++i) log(std::to_string(i) + ' ');
    std::exit(0);
  };
  EXPECT_EXIT(count(), testing::ExitedWithCode(0), "^0 1 2 .* 4999 5000 $");
}

}  // namespace
}  // namespace kvod::os
