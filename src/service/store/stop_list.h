#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "base/core/time.h"
#include "service/store/household.h"
#include "service/store/orders.h"
#include "service/store/slice.h"

namespace kvod::store {

// Who must not play. It lists only the exceptions, so every node can hold all of it, and nobody
// waits for the store to learn that they may.
struct StopList {
  std::map<SubscriberId, Orders> orders;
  std::map<SubscriberId, Household> households;  // see Household::for_stop_list
  bool stale = false;                            // the store is out of reach, and may know better
  std::optional<Time> stale_since;               // unless it has never been reached
  std::uint32_t stores_found = 0;                // a new one knows of no session
  // The same as `stale`, for the subscribers of some groups. `stale_since` is then the earliest.
  Slices stale_slices;
  Date store_made{};  // when the newest of its groups was first found

  bool is_stale_for(SubscriberId subscriber) const {
    return stale || stale_slices[slice_of(subscriber)];
  }
  const Orders* find_orders(SubscriberId subscriber) const {
    const auto found = orders.find(subscriber);
    return found == orders.end() ? nullptr : &found->second;
  }
  bool blocks(SubscriberId subscriber) const {
    const auto found = orders.find(subscriber);
    return found != orders.end() && found->second.blocked_since.has_value();
  }
  // The date as of which it is sure of a subscriber's rights. `date` is the present one.
  Date known_at(SubscriberId subscriber, Time now, Date date) const {
    constexpr std::chrono::seconds kTimeToNotice{10};
    if (!is_stale_for(subscriber)) return date;
    const auto found = orders.find(subscriber);
    const Date ordered = found == orders.end() ? Date{} : found->second.last_decided();
    if (!stale_since) return ordered;
    return std::max(ordered,
                    date - std::chrono::ceil<Date::duration>(now - *stale_since + kTimeToNotice));
  }
  // Whether the subscriber has been forgotten since it began.
  bool forgot(const SessionName& session) const {
    const auto found = orders.find(session.subscriber);
    return found != orders.end() && found->second.forgotten >= session.began;
  }
  // Whether a block or `forget` has ended the grants that were issued by that date.
  bool has_revoked(SubscriberId subscriber, Date issued) const {
    const auto found = orders.find(subscriber);
    return found != orders.end() &&
           std::max(found->second.last_blocked, found->second.forgotten) >= issued;
  }
  bool displaces(const SessionName& session, std::optional<AccessId> node = {}) const {
    const auto found = households.find(session.subscriber);
    return found != households.end() && found->second.stops(session, node);
  }
  bool has_closed(const SessionName& session) const {
    const auto found = households.find(session.subscriber);
    return found != households.end() && found->second.has_closed(session);
  }
  // The date of the roll call that the session has yet to answer.
  std::optional<Date> roll_call_for(const SessionName& session,
                                    std::optional<AccessId> node) const {
    const auto found = households.find(session.subscriber);
    const bool awaited = !is_stale_for(session.subscriber) && found != households.end() &&
                         found->second.awaits_answer(session, node);
    return awaited ? found->second.roll_call : std::nullopt;
  }
};

}  // namespace kvod::store
