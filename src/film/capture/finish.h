#pragma once

#include <ostream>

#include "film/capture/orders.h"
#include "film/capture/site.h"

// What becomes of a recording in the catalog. Each step may be taken twice, and by either recorder.
// All of them block, and throw Error.
namespace kvod::capture {

// Lists the live edition, or gives it the order's length. False if the operator has purged it.
bool list_live_edition(const Order& order, const Site& site);

// Makes an ordinary asset of the chunks and their mends, and publishes that in the live edition's
// place. Those who are watching finish the live one. It does nothing while the other recorder is at
// it. Call it only once no holder is awaited.
void finish(const Order& order, const Site& site, const std::stop_token& stop);

// Ends an order whose live edition will not be listed again. If it has an ordinary edition, as one
// from an old backup may, it is finished. Otherwise it is erased.
void close_unlisted(const Order& order, const Site& site);

// Purges the live edition once its viewers must have gone, and retires the title once it has been
// kept for long enough. That is purged when nobody watches it. The order goes with the last of
// them.
void expire(const Order& order, const Site& site);

// From when `expire` has work to do on an order that is finished, or has no format.
Date next_expiry(const Order& order);

// Writes as much of a live edition as has been stored, as plain MPEG-TS. It calls `open` only once
// it has a block.
void export_recording(const Title& title, const ingest::Destination& cluster,
                      const std::function<std::ostream&()>& open);

}  // namespace kvod::capture
