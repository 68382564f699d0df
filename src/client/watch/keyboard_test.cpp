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

}  // namespace
}  // namespace kvod::watch
