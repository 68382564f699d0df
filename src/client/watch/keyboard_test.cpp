#include "client/watch/keyboard.h"

#include <gmock/gmock.h>

namespace kvod::watch {
namespace {

TEST(Keyboard, AKeyEndsWithItsWholeEscapeSequence) {
  for (const std::string key :
       {"5", "\x1B[C", "\x1B[1;2C", "\x1B[20~", "\x1BOq", "\x1B[[A", "\x1B\x1B[1;5D", "\x1Bq"}) {
    for (std::size_t length = 1; length <= key.size(); ++length) {
      EXPECT_EQ(is_whole_key(key.substr(0, length)), length == key.size()) << key.substr(1);
    }
  }
}

TEST(Keyboard, SpacePausesWhateverWouldPlayOnByItself) {
  using box::State;
  const auto space = [](State state) { return press_for(" ", state, 0, 100).value().button; };
  for (const State state : {State::kStarting, State::kPlaying, State::kInterrupted}) {
    EXPECT_EQ(space(state), settop::Press::Button::kPause);
  }
  for (const State state : {State::kPaused, State::kScanning}) {
    EXPECT_EQ(space(state), settop::Press::Button::kPlay);
  }
}

}  // namespace
}  // namespace kvod::watch
