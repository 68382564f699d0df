#include "client/gateway/hls/player_buffer.h"

#include <algorithm>

namespace kvod::gateway::hls {

// These are the players' defaults, with the segments that they have in flight.
Capacity Capacity::of(std::string_view user_agent, double kbps) {
  if (user_agent.starts_with("Lavf/")) return {.length = 6};
  if (user_agent.starts_with("VLC/")) return {.length = 35};
  if (user_agent.starts_with("libmpv")) return {.bytes = std::size_t{160} << 20};
  // hls.js fills 60 MB at the playlist's rate, up to ten minutes.
  return Capacity{.kbit = 8 * 60'000}.at_rate(kbps);
}

Capacity Capacity::at_rate(double kbps) const {
  return kbit > 0 ? Capacity{std::clamp(kbit / kbps, 60.0, 600.0) + 2, bytes, kbit} : *this;
}

void PlayerBuffer::give(Time now, SegmentIndex segment, std::size_t bytes) {
  if (segment >= std::ssize(given_)) given_.resize(segments_.count());
  given_.at(segment) = {static_cast<std::uint32_t>(bytes),
                        static_cast<float>(to_seconds(now - began_))};
}

Time PlayerBuffer::given_at(Seconds place) const {
  return began_ + to_duration(given(segments_.at(place)).after_s);
}

Seconds PlayerBuffer::earliest_picture(SegmentIndex next, Capacity capacity) const {
  SegmentIndex first = next;
  for (std::size_t held = 0; first > 0 && held < capacity.bytes;) held += given(--first).bytes;
  return std::clamp(segments_.start_of(next) - capacity.length, 0.0, segments_.start_of(first));
}

Seconds PlayerBuffer::earliest_target(SegmentIndex asked, Capacity capacity) const {
  SegmentIndex first = asked;
  while (given(asked).bytes == 0 && first > 0 && given(first - 1).bytes > 0) --first;
  return std::max(segments_.start_of(first), earliest_picture(asked, capacity));
}

}  // namespace kvod::gateway::hls
