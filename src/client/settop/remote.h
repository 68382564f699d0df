#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/core/time.h"

namespace kvod::settop {

// One press of the remote control.
struct Press {
  enum class Button : std::uint8_t {
    kPlay,
    kPause,
    kScan,  // amount: the speed
    kSkip,  // seconds, either way
    kJump,  // a frame
    kGoto,  // seconds from the start
    kBookmark,
    kQuit,
    kUnbookmark,  // a frame
    kLive,
  };

  Button button = Button::kPlay;
  double amount = 0;

  // From a line such as "scan -8" or "goto 1:02:30". Throws UsageError.
  static Press parse(std::string_view line);

  bool operator==(const Press&) const = default;
};

// "90", "1:30" and "0:01:30.0" are the same time.
std::optional<Seconds> parse_clock(std::string_view text);

}  // namespace kvod::settop
