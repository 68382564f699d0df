#pragma once

#include <optional>
#include <string_view>

#include "base/core/time.h"

namespace kvod::gateway::hls {

// What the gateway reads of Common Media Client Data (CTA-5004), in version 1 or 2.
struct Cmcd {
  std::optional<Seconds> buffered;  // "bl": the film that the player holds ahead of its picture
  bool starved = false;             // "bs": the picture has stalled since the last request
  bool is_seeking = false;          // "sta=k", which only version 2 has

  // Takes any bytes, and passes over what it does not know.
  static Cmcd parse(std::string_view keys);
  bool operator==(const Cmcd&) const = default;
};

}  // namespace kvod::gateway::hls
