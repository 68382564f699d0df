#pragma once

#include <set>

#include "film/capture/orders.h"

// What an order asks of a recorder at some date. None of these does I/O.
namespace kvod::capture {

bool names(const Order& order, std::uint32_t recorder);

// Whether a recorder that it names is at work on it. `has_heard` is whether that recorder holds
// some of its feed, which can still be given a format however late the store comes back.
bool needs_a_take(const Order& order, Date now, bool has_heard);
bool needs_its_feed(const Order& order, Date now);

// Those of its recorders that are `absent`, while it has work for them.
std::vector<std::uint32_t> lacking_recorders(const Order& order,
                                             const std::set<std::uint32_t>& absent, Date now);
// Gives `recorder` the feed of one of those, if it could hear that at `ip`. Returns whether it did.
bool stand_in(Order& order, std::uint32_t recorder, std::uint32_t ip,
              const std::set<std::uint32_t>& absent, Date now);

}  // namespace kvod::capture
