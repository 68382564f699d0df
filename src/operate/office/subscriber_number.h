#pragma once

#include <charconv>

#include "base/core/crowd_subscribers.h"
#include "base/core/error.h"

namespace kvod::office {

enum class Crowds : std::uint8_t { kRefused, kTaken };

// Throws UsageError.
inline SubscriberId parse_subscriber(std::string_view text, Crowds crowds = Crowds::kRefused) {
  std::uint64_t number = 0;
  const auto [end, failure] = std::from_chars(text.begin(), text.end(), number);
  if (failure != std::errc() || end != text.end()) {
    throw UsageError("{} is not a number from 0 up in digits alone, so not a subscriber's number",
                     text);
  }
  if (crowds == Crowds::kRefused && crowd_of(SubscriberId{number})) {
    throw UsageError("{} is kept for `kvod crowd`", text);
  }
  return SubscriberId{number};
}

}  // namespace kvod::office
