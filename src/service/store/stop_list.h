#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "service/store/household.h"

namespace kvod::store {

// Who must not play. It lists only the exceptions, so every node can hold all of it, and nobody
// waits for the store to learn that they may.
struct StopList {
  std::set<SubscriberId> blocked;
  std::set<SubscriberId> being_forgotten;
  std::map<SubscriberId, Household> displaced;

  bool blocks(SubscriberId subscriber) const {
    return blocked.contains(subscriber) || being_forgotten.contains(subscriber);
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
