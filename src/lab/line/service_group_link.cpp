#include "lab/line/service_group_link.h"

#include <bit>

namespace kvod::line {

// A host hands each box a beacon at a time of its own. Beacons take next to nothing, and pass
// freely.
Batch ServiceGroupLink::pass(const Batch& batch, std::optional<Address> multicast) {
  constexpr std::size_t kRemembered = 32;
  if (!multicast) return cross(batch);
  if (!batch.media) return batch;
  for (const Crossing& crossing : recent_) {
    if (crossing.multicast == multicast && crossing.offered == batch) return crossing.passed;
  }
  if (recent_.size() == kRemembered) recent_.pop_back();
  return recent_.emplace_front(*multicast, batch, cross(batch)).passed;
}

Batch ServiceGroupLink::cross(const Batch& batch) {
  if (batch.media && batch.from >= origin_) {
    const auto second = static_cast<std::size_t>(to_seconds(batch.from - origin_));
    if (second >= streams_.size()) streams_.resize(second + 1);
    const auto bytes = static_cast<double>(std::popcount(batch.datagrams) * batch.payload());
    streams_[second] += bytes / stream_bytes_per_s_;
  }
  return queue_.pass(batch);
}

}  // namespace kvod::line
