#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/core/time.h"

namespace kvod::sharing {

// What keeps a request waiting at an access node. One that only waits its turn is charged to what
// the first in the queue waits for.
enum class WaitCause : std::uint8_t {
  kServer,        // no holder has granted its film yet
  kLink,          // the node's or the hub's streams are all leased
  kStarts,        // those who have just started take the link's spare
  kFilmBehind,    // the sender owes film
  kLateness,      // the node is late, and begins few starts
  kBookedTime,    // the node's or the hub's processor time is all booked
  kPeers,         // they must first hear what this node has taken
  kServiceGroup,  // its budget is spent
};

inline constexpr std::array<std::string_view, 8> kWaitCauseNames{
    "server", "link", "starts", "film_behind", "lateness", "booked_time", "peers", "service_group"};

// The seconds that admitted viewers' requests have waited so far, by cause.
using WaitTimes = std::array<Seconds, kWaitCauseNames.size()>;

}  // namespace kvod::sharing
