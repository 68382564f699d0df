#pragma once

#include "base/core/error.h"
#include "film/capture/orders.h"
#include "film/capture/site.h"

// Which servers vote on a recording. All of these block, and throw Error.
namespace kvod::capture {

// No wait would let the order be recorded.
class Unrecordable : public Error {
 public:
  using Error::Error;
};

// Chooses the first voters among the servers that answer and have room, seats them, and stores them
// with the format, unless the order has one by then. Returns the order as the store has it.
// Once enough servers have answered, `start_of` is shown that copy, and says when the title must
// begin at the latest, or nothing if it is too soon to tell.
Order settle_format(const Order& order, const Format& format, const Site& site,
                    const std::function<std::optional<Date>(const Order&)>& start_of,
                    const std::stop_token& stop);

// Gives an absent voter's place to a server that answers and has room, if there is one.
void replace_voter(const Order& order, ServerId absent, const Site& site,
                   const std::stop_token& stop);

// What voters keep of an order, for the day that the store and the recorders have all lost it.
std::string note_of(Order order);
// The order of a live edition, from the servers' notes.
std::optional<Order> recall_order(const Title& edition, const Directory& directory,
                                  const auth::Keys& keys);

}  // namespace kvod::capture
