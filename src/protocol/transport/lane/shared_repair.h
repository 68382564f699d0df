#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>

#include "protocol/transport/lane/messages.h"
#include "protocol/transport/lane/shipment.h"

namespace kvod::transport {

// Sends to a group, once, what a crowd of its riders have each asked for. Their leases for asks are
// then left unused, so it needs none of its own.
class SharedRepair final : public Flow {
 public:
  static constexpr std::size_t kFewestAskers = 8;

  using Riders = absl::btree_set<ReceiverId>;

  SharedRepair(const Hop& hop, Address group, Rate rate, const LineCapacity& narrowest)
      : Flow(group), hop_(hop), rate_(rate), narrowest_(narrowest) {}

  // Counts a rider's first ask for the block, of which no `packets` means all. If that makes a
  // crowd for some of it, returns those who have asked, who need no longer be sent it alone.
  const Riders* count(Time now, const wire::BlockRef& block, ReceiverId rider,
                      const PacketList& packets, std::size_t riders);
  SharedPart part_of(Time now, BlockIndex block) const;

  void prefetch(int /*step*/) const override {}
  Bid bid(Time now) override;
  Trains take(const Turn& turn) override;

 private:
  // Of one packet, or of a whole block.
  struct Demand {
    std::size_t asks = 0;
    Time met_until;  // an ask before then has crossed it
  };
  struct Tally {
    Time since;
    Riders askers;
    Demand whole;
    std::map<wire::PacketIndex, Demand> packets;
  };

  Time queue(Time now, const wire::BlockRef& block, const PacketList& packets);
  Duration time_for(double bytes) const;

  const Hop& hop_;
  Rate rate_;                      // of the title
  const LineCapacity& narrowest_;  // of the group's lines
  std::map<BlockIndex, Tally> tallies_;
  std::deque<Shipment> waiting_;
  Time pace_at_;
  Time done_at_;  // with all that waits
};

}  // namespace kvod::transport
