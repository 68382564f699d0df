#pragma once

#include <variant>

#include "service/sharing/access/buffer_price.h"

// Where splits and merges are decided. These functions only look; the Merger acts.
//
// The cost of following a source is the film that the node must hold between that source and the
// furthest that the box can read ahead. A viewer follows the cheapest source within reach.
namespace kvod::sharing {

// Stop keeping film for the cursors behind `cut`. They need no feed: they end or stand before it.
struct Detach {
  Seconds cut;  // kForever: all of them, so the ring gives up its feed
};

// Feed the cursors behind `cut` from a nearer stream, or with none given from a new one.
struct Split {
  Seconds cut;  // kForever: all of them
  const KnownStream* stream;
};

// Keep the film from `position` on for this viewer, whose own stream can then end there. It comes
// through a ring that the node has already, or from a stream that it has yet to join.
struct Merge {
  Viewer* viewer;
  const Cursor* next_claim;  // not null if this only shortens the patch of an earlier merge
  Seconds position;
  Ring* ring;
  const KnownStream* stream;
};

// Each needs the ring settled, with its cursors in order of position.
std::optional<Detach> choose_detach(const Ring& ring, const BufferPrice& price, Seconds now,
                                    Seconds& next);
std::optional<Split> choose_split(const Ring& ring, const BufferPrice& price, Seconds now);
std::variant<std::monostate, Merge, Split> choose_merge(const Ring& ring, const BufferPrice& price,
                                                        Seconds affordable, Seconds now);

// Whether another stream runs so near the ring's own that one of them is about to end.
bool has_twin(const Ring& ring);

// Whether the ring's stream runs as early as it does for this ride's sake.
bool leads(const Ring& ring, const Ride& ride);

}  // namespace kvod::sharing
