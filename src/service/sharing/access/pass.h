#pragma once

#include "base/core/prefetch.h"
#include "service/sharing/access/routes.h"

namespace kvod::sharing {

// Some blocks of one source, which must stay in the buffer until this phase has passed them.
struct Pin {
  int source;
  Phase leaves;
  BlockRange blocks;
};

// What the steps of one regrouping of one title hand on to each other.
struct Pass {
  // A crowd does not fit the cache, so a walk over it fetches so many viewers ahead.
  static constexpr std::size_t kFetchedAhead = 4;

  Film& film;
  Time now;
  Sources sources;
  bool may_order;
  Priority priority = Priority::kNewcomer;
  std::vector<Passenger> passengers;
  std::vector<Pin> pins;
  Time next;

  // Whether that time is still to come. If so, the title is regrouped again then.
  bool waits_until(Time time) {
    if (now < time) next = std::min(next, time);
    return now < time;
  }
  void prefetch_beyond(const Passenger& passenger) const {
    const auto ahead = static_cast<std::size_t>(&passenger - passengers.data()) + kFetchedAhead;
    if (ahead < passengers.size()) prefetch(passengers[ahead].viewer, sizeof(Viewer));
  }
  void pin(const Draw& draw, Phase leaves, const BlockSet& blocks) {
    for (const BlockRange run : blocks) pins.push_back({draw.source, leaves, run});
  }
};

}  // namespace kvod::sharing
