#pragma once

#include <algorithm>
#include <map>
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
  bool displaces(const SessionName& session) const {
    const auto found = displaced.find(session.subscriber);
    return found != displaced.end() &&
           std::ranges::count(found->second.seats, session, &Household::Seat::session) > 0;
  }
};

}  // namespace kvod::store
