#pragma once

#include <span>

#include "base/core/timeline.h"
#include "film/guide/channel.pb.h"
#include "film/guide/xmltv.h"

// Which orders a channel needs. None of this does I/O: see journal/channels-as-orders.md.
namespace kvod::guide {

using capture::Order;

// Later programmes wait for a later loading, so that no wrong year orders years of hours.
inline constexpr std::chrono::days kFurthestAhead{21};

struct Changes {
  bool empty() const { return added.empty() && amended.empty(); }

  std::vector<Order> added;    // by their starts, with no id, key or protection yet
  std::vector<Order> amended;  // some of them withdrawn
};

// What the catalog has already.
struct Taken {
  std::set<std::string> names;
  std::set<std::string> film_ids;
};

// The name and the id that a listing's order has, unless another has them.
std::string name_of(const Channel& channel, const Listing& listing);
std::string film_id_of(const Channel& channel, const Listing& listing);

// Recorders remember orders through a restore, so those may be newer than the channel's record. A
// protection that was given since must not be lost.
void learn_from_orders(Channel& channel, std::span<const Order> unfinished);

// `listings` replace whatever the channel had from the first one's start to the last one's end. The
// rest of its `unfinished` orders stay, on its present terms. The channel's dates are brought up to
// date.
Changes apply_guide(Channel& channel, std::span<const Listing> listings,
                    std::span<const Order> unfinished, const Taken& taken, Date now);

// Hours, so that a channel whose guide has run out is recorded for the next hour all the same.
Changes order_past_the_guide(Channel& channel, Date now);

// For a channel that is removed. What is on the air is recorded to its end.
Changes withdraw_all(std::span<const Order> unfinished, Date now);

}  // namespace kvod::guide
