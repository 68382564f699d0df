#include "lab/plan/flash.h"

namespace kvod::lab::plan {

Flash::Flash(Seconds capacity, const Directory& directory, sharing::AccessPolicy& policy,
             const Contents& contents, Time now)
    : stock(capacity, directory, policy, [](flash::TrackId /*erased*/) {}), policy_(policy) {
  for (const auto& [id, size] : contents) stock.add(now, id, size);
}

Seconds Flash::advance(Time now) {
  Seconds written = 0;
  for (const auto& [id, fill] : std::map(stock.fills())) {
    const Seconds size = flash::usual_size(fill.title.timeline, id.track);
    const BlockSet sent = fill.missing - policy_.unfilled(id.title, id.track);
    written += size * sent.size() / fill.title.timeline.blocks();
    stock.received(now, id, sent);
    if (sent == fill.missing) stock.add(now, id, size);
  }
  return written;
}

}  // namespace kvod::lab::plan
