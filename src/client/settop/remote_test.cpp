#include "client/settop/remote.h"

#include <gtest/gtest.h>

#include "base/core/error.h"
#include "base/core/timecode.h"

namespace kvod::settop {
namespace {

using Button = Press::Button;

TEST(Press, ReadsLinesAsPeopleSaveThem) {
  EXPECT_EQ(Press::parse("\xEF\xBB\xBFpause\r"), (Press{Button::kPause}));
  EXPECT_EQ(Press::parse("  scan\t-8 "), (Press{Button::kScan, -8}));
  EXPECT_EQ(Press::parse("skip +2.5"), (Press{Button::kSkip, 2.5}));
  EXPECT_EQ(Press::parse("jump 1000"), (Press{Button::kJump, 1000}));
  EXPECT_EQ(Press::parse("goto 1:02:30.5"), (Press{Button::kGoto, 3750.5}));
}

TEST(Press, RefusesWhatNoRemoteHas) {
  for (const char* line :
       {"", "eject", "play 2", "scan", "scan 1", "scan 33", "scan 2.5", "skip nan", "skip 1 2",
        "jump 1e99", "jump 0.5", "goto 1:-2", "goto ::"}) {
    EXPECT_THROW(Press::parse(line), UsageError) << line;
  }
}

TEST(Clock, IsWrittenAsItIsRead) { EXPECT_EQ(timecode(*parse_clock("2:03:04.9")), "2:03:04"); }

}  // namespace
}  // namespace kvod::settop
