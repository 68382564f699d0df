#pragma once

#include <optional>

#include "base/core/ids.h"

// The subscriber numbers from 0xC0DEC0DE00000000 to 0xC0DEC0DEFFFFFFFF are for the simulated
// viewers of `kvod crowd`. No token that billing makes is valid for them.
namespace kvod {

inline constexpr int kCrowds = 256;
inline constexpr std::uint64_t kSubscribersInACrowd = 1 << 24;
inline constexpr std::uint64_t kFirstCrowdSubscriber = 0xC0DE'C0DE'0000'0000;

constexpr SubscriberId first_of_crowd(int number) {
  return SubscriberId{kFirstCrowdSubscriber + number * kSubscribersInACrowd};
}

constexpr std::optional<int> crowd_of(SubscriberId subscriber) {
  const std::uint64_t number = (raw(subscriber) - kFirstCrowdSubscriber) / kSubscribersInACrowd;
  return number < kCrowds ? std::optional(static_cast<int>(number)) : std::nullopt;
}

}  // namespace kvod
