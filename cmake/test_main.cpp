// The start of every test program.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

int main(int argc, char** argv) {
  // spdlog builds its default logger at first use, behind a guard that ThreadSanitizer cannot see
  // in Debian's library. So the logger is built before any thread starts.
  spdlog::default_logger_raw();
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
