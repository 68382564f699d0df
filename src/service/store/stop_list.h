#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "service/store/household.h"
#include "service/store/orders.h"

namespace kvod::store {

// Who must not play. It lists only the exceptions, so every node can hold all of it, and nobody
// waits for the store to learn that they may.
struct StopList {
  std::map<SubscriberId, Orders> orders;
  std::map<SubscriberId, Household> displaced;
  bool stale = false;  // the store is out of reach, and may know better

  bool blocks(SubscriberId subscriber) const {
    const auto found = orders.find(subscriber);
    return found != orders.end() && found->second.blocked_since.has_value();
  }
  // Whether the subscriber has been forgotten since it began.
  bool forgot(const SessionName& session) const {
    const auto found = orders.find(session.subscriber);
    return found != orders.end() && found->second.forgotten >= session.began;
  }
  bool displaces(const SessionName& session) const { return displaced_at(session).has_value(); }
  std::optional<Date> displaced_at(const SessionName& session) const {
    const auto found = displaced.find(session.subscriber);
    if (found == displaced.end()) return std::nullopt;
    const std::vector<Household::Seat>& seats = found->second.seats;
    const auto seat = std::ranges::find(seats, session, &Household::Seat::session);
    return seat == seats.end() ? std::nullopt : std::optional(seat->displaced_at);
  }
};

}  // namespace kvod::store
