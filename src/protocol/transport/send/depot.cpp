#include "protocol/transport/send/depot.h"

#include "protocol/transport/send/consignment.h"

namespace kvod::transport {

wire::BlockRef Depot::find(Time now, const wire::BlockName& name, Claimant claimant) {
  wire::BlockRef block = source.find(now, name);
  if (!block) waiters_.add(now, name, claimant);
  return block;
}

void Depot::arrived(const wire::BlockName& name) {
  for (const Claimant claimant : waiters_.take(name)) {
    if (const auto* asker = std::get_if<ReceiverId>(&claimant)) {
      lanes.add_report(report::Lacks{*asker, name});
    } else if (Consignment* waiting = consignment(std::get<BacklogId>(claimant))) {
      timers_.fire_soon(*waiting);
    }
  }
}

Consignment* Depot::consignment(BacklogId id) const {
  const auto found = consignments_.find(id.serial);
  return found == consignments_.end() ? nullptr : found->second;
}

void Depot::advance(Time now) {
  while (Consignment* each = timers_.take(now)) timers_.set(*each, each->supply(now));
}

Time Depot::deadline() const { return timers_.next(); }

}  // namespace kvod::transport
