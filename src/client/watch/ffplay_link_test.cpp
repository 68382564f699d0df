#include "client/watch/ffplay_link.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cmath>

#include "base/core/random.h"

namespace kvod::watch {
namespace {

using namespace std::chrono_literals;

class Ffplay : public testing::Test {
 protected:
  PlayerLink::Picture says(std::string_view text) {
    EXPECT_EQ(::write(link.players_end(), text.data(), text.size()), std::ssize(text));
    return link.read(now);
  }

  FfplayLink link;
  Time now{1h};
};

TEST_F(Ffplay, HasNoPictureUntilItNamesAClockAndIsPausedWhileItIsSilent) {
  EXPECT_LT(says("    nan    :  0.000 fd=   0 aq=    0KB vq=    0KB sq=    0B f=0/0   \r").clock,
            0);
  EXPECT_LT(says("  12.5").clock, 0);
  const Seconds first =
      says("0 A-V:  0.001 fd=   0 aq=   12KB vq=   40KB sq=    0B f=0/0   \r").clock;
  EXPECT_GT(first, 0);
  now += 1s;
  EXPECT_EQ(says(""), (PlayerLink::Picture{first, true}));
  const PlayerLink::Picture later = says("10013.50 M-V: -0.001 fd=   2 aq=    0KB\r");
  EXPECT_NEAR(later.clock, first + 10'001, 1e-6);
  EXPECT_FALSE(later.paused);
}

TEST_F(Ffplay, NamesAFiniteClockWhateverItPrints) {
  constexpr std::array kWords{"nan", "inf",  "-",      "1e999",  "7.5",
                              " ",   " fd=", " fd=\r", " fd=\n", "\xff"};
  Random random(1);
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(std::isfinite(says(kWords[random.below(kWords.size())]).clock));
  }
}

}  // namespace
}  // namespace kvod::watch
