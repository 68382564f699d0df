#pragma once

#include <set>

#include "film/capture/feed/url.h"
#include "film/capture/orders.h"

// What an order asks of a recorder at some date. None of these does I/O.
namespace kvod::capture {

bool names(const Order& order, std::uint32_t recorder);

// Whether `recorder` is at work on it. `has_heard` is whether it may hold some of the feed that is
// yet to be stored. That counts however late it is. One that has been replaced is at work until the
// order says that it has nothing left.
bool needs_a_take(const Order& order, std::uint32_t recorder, Date now, bool has_heard);
bool needs_its_feed(const Order& order, Date now);
// Whether a restart of `recorder` that began now would leave the order to its twin.
bool needs_cover(const Order& order, std::uint32_t recorder, Date now);
// Whether `recorder` listens to it while it has only its own clock's date.
bool needs_a_vigil(const Order& order, std::uint32_t recorder, Date own_date);

// Those of its recorders that are `absent` or cannot hear their feeds, while it has work for them.
std::vector<std::uint32_t> lacking_recorders(const Order& order,
                                             const std::set<std::uint32_t>& absent, Date now);

using Reach = std::function<bool(const FeedUrl&)>;
// Notes whether `recorder` can hear its feed. If it has none that it can, it takes one that lacks a
// recorder. Returns whether the order has changed.
bool deal_again(Order& order, std::uint32_t recorder, const Reach& can_hear,
                const std::set<std::uint32_t>& absent, Date now);

// From when the order says that `recorder` holds a programme that has no format yet.
std::optional<Date> noted_holding(const Order& order, std::uint32_t recorder);

// Notes whether `recorder` holds some of a programme that has no format yet, so that nobody takes
// its order for one that has recorded nothing. Returns whether the order has changed.
bool note_holding(Order& order, std::uint32_t recorder, std::optional<Date> since);

// Gives one server's vote to another in `stored`, unless its voters are no longer those of `known`.
// `drawn` is random, so that no two sets of voters have one term, even across a restore.
bool hand_over_vote(Order& stored, const Order& known, ServerId from, ServerId to,
                    std::uint32_t drawn);

}  // namespace kvod::capture
