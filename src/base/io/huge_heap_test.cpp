#include "base/io/huge_heap.h"

#include <gtest/gtest.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <array>
#include <memory>
#include <thread>
#include <vector>

const char* malloc_conf = "narenas:1";  // as in the program

namespace kvod::io {
namespace {

// As a send worker does. The frees are slow, so that purging the old pages falls to that thread.
[[noreturn]] void free_on_a_thread_that_never_allocates() {
  alarm(60);
  use_huge_pages_for_heap();
  std::vector<std::unique_ptr<std::array<char, 96>>> things(100'000);
  for (auto& thing : things) thing = std::make_unique<std::array<char, 96>>();
  std::thread([&] {
    for (std::size_t i = 0; i < things.size(); ++i) {
      things[i].reset();
      if (i % 100 == 0) std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }).join();
  _exit(0);
}

TEST(HugeHeapDeathTest, AThreadThatOnlyFreesDoesNotDeadlock) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(free_on_a_thread_that_never_allocates(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace kvod::io
