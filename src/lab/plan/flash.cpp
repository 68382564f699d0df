#include "lab/plan/flash.h"

namespace kvod::lab::plan {

Flash::Flash(ByteCount capacity, const Directory& directory, sharing::AccessPolicy& policy,
             const Contents& contents, Time now)
    : stock(capacity, directory, policy, [](flash::TrackId /*erased*/) {}), policy_(policy) {
  for (const auto& [id, size] : contents) stock.add(now, id, size);
}

ByteCount Flash::advance(Time now) {
  ByteCount written;
  std::vector<std::pair<flash::TrackId, ByteCount>> complete;
  for (const auto& [id, fill] : stock.fills()) {
    const ByteCount size = flash::usual_size(fill.title, id.track);
    const BlockSet sent = fill.missing - policy_.unfilled(id.title, id.track);
    written += size * sent.size() / fill.title.timeline.blocks();
    stock.received(now, id, sent);
    if (fill.missing.empty()) complete.emplace_back(id, size);
  }
  for (const auto& [id, size] : complete) stock.add(now, id, size);
  return written;
}

}  // namespace kvod::lab::plan
