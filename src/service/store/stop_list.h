#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "base/core/time.h"
#include "service/store/household.h"
#include "service/store/orders.h"

namespace kvod::store {

// Who must not play. It lists only the exceptions, so every node can hold all of it, and nobody
// waits for the store to learn that they may.
struct StopList {
  std::map<SubscriberId, Orders> orders;
  std::map<SubscriberId, Household> displaced;
  bool stale = false;               // the store is out of reach, and may know better
  std::optional<Time> stale_since;  // unless it has never been reached
  std::uint32_t stores_found = 0;   // a new one knows of no session

  bool blocks(SubscriberId subscriber) const {
    const auto found = orders.find(subscriber);
    return found != orders.end() && found->second.blocked_since.has_value();
  }
  // The date as of which it is sure of a subscriber's rights. `date` is the present one.
  Date known_at(SubscriberId subscriber, Time now, Date date) const {
    constexpr std::chrono::seconds kTimeToNotice{10};
    if (!stale) return date;
    const auto found = orders.find(subscriber);
    const Date ordered = found == orders.end() ? Date{} : found->second.decided;
    if (!stale_since) return ordered;
    return std::max(ordered,
                    date - std::chrono::ceil<Date::duration>(now - *stale_since + kTimeToNotice));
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
