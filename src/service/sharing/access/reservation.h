#pragma once

#include <cstdint>
#include <optional>

#include "base/core/ids.h"
#include "base/core/units.h"

namespace kvod::sharing {

// A box that has lost its power is never refused, so it would come back into the room for a
// failure. This covers a short cut and the box's start.
inline constexpr Duration kTimeToReboot = std::chrono::minutes(3);
// A crowd may scatter, and its controls would then wait for whoever had taken streams meanwhile.
inline constexpr Rate kMostForScattering = from_streams(40);

// A session's place in its hub: what it would need if it had to start afresh at a peer. The session
// holds it from its first grant until it ends, and a pause gives none of it up.
struct Reservation {
  // Viewers of one title and one home who would land together, and so share a stream at each peer.
  struct Crowd {
    enum class By : std::uint8_t { kSecondOfPhase, kPlaceOfPause };
    AccessId home{};
    By by{};
    std::int64_t at = 0;

    auto operator<=>(const Crowd&) const = default;
  };

  AccessId home{};
  Rate stream;
  Rate repair;
  std::optional<Crowd> crowd;  // none if the viewer scans, or its box hears no groups
  Rate paused;                 // what the viewer will lease here again when it plays
};

}  // namespace kvod::sharing
