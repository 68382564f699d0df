#pragma once

#include "protocol/transport/lane/start.h"
#include "protocol/transport/send/consignment.h"
#include "protocol/transport/send/receiver.h"

namespace kvod::transport {

// A box, or one feed of an access node. All that goes to it by unicast goes by one lane.
struct Rider {
  // As in sharing::Streams.
  ByteCount backlog() const {
    ByteCount film;
    for (const Consignment* ride : rides) {
      const BlockIndex blocks = ride->blocks().size();
      const Course& course = ride->course();
      if (blocks > 1) film += bytes_in(blocks * course.cadence.block_length(), course.rate);
    }
    return film;
  }
  // Its backlog is not leased to go much faster than it is shown.
  bool gains_slowly(Time now) const {
    return (start.is_slow || now >= start.until) && backlog() > ByteCount{};
  }

  sharing::RiderId id;
  LaneIndex lane;
  Receiver& receiver;
  Start start;
  absl::InlinedVector<const Consignment*, 3> rides;
};

}  // namespace kvod::transport
