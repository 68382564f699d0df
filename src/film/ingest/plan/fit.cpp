#include "film/ingest/plan/fit.h"

#include <numeric>

#include "film/media/seal.h"

namespace kvod::ingest {

RateCheck::RateCheck(const Cadence& cadence, double kbps)
    : block_length_(cadence.block_length()), kbps_(kbps) {}

double RateCheck::most_play_bytes() const {
  const Seconds allowed =
      std::clamp(kLargestBlock * block_length_ / kUsualBlock, kLargestBlock, kLargestLongBlock);
  return allowed * bytes_per_s(kbps_);
}

bool RateCheck::add(std::size_t play_bytes) {
  const auto bytes = static_cast<double>(play_bytes);
  unsent_ = std::max(0.0, unsent_ - block_length_) + bytes / bytes_per_s(kbps_);
  const Seconds most_unsent = std::min(block_length_ + Title::kMostBorrowed, kLargestLongBlock);
  return bytes <= most_play_bytes() && unsent_ <= most_unsent;
}

void RateCheck::require(std::size_t play_bytes, std::size_t scan_bytes) {
  const auto require_at_most = [this](std::size_t bytes, double allowed, const char* what) {
    if (static_cast<double>(bytes) <= allowed) return;
    throw DoesNotFit("{} has {} bytes, and {} kbit/s allow {:.0f}", what, bytes, kbps_, allowed);
  };
  require_at_most(scan_bytes, most_scan_bytes(), "a key frame");
  require_at_most(play_bytes, std::min<double>(most_play_bytes(), media::kMaxPlaintextBytes),
                  "a group of pictures");
  if (!add(play_bytes)) {
    throw DoesNotFit("a stretch of it needs more than {} kbit/s", kbps_);
  }
}

std::uint32_t least_kbps(const Cadence& cadence, std::span<const std::size_t> play_bytes) {
  ensure(!play_bytes.empty(), "a film has a block");
  const auto carries = [&](std::uint32_t kbps) {
    RateCheck check(cadence, kbps);
    return std::ranges::all_of(play_bytes, [&](std::size_t bytes) { return check.add(bytes); });
  };
  const auto kbps_of = [&](std::size_t bytes, std::size_t blocks) {
    const Seconds length = static_cast<double>(blocks) * cadence.block_length();
    return static_cast<std::uint32_t>(
        std::max(1.0, std::ceil(static_cast<double>(bytes) / length / bytes_per_s(1))));
  };
  std::uint32_t low = kbps_of(std::reduce(play_bytes.begin(), play_bytes.end()), play_bytes.size());
  std::uint32_t high = 2 * kbps_of(std::ranges::max(play_bytes), 1);
  while (low < high) {
    const std::uint32_t middle = std::midpoint(low, high);
    if (carries(middle)) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return low;
}

// RFC 8216, 4.1, measures a peak over no less than half of a segment, so a last one of a few frames
// counts as that long.
std::uint32_t peak_kbps(const Timeline& timeline, std::span<const std::size_t> play_bytes) {
  const BlockIndex each = timeline.blocks_in_segment();
  const Seconds usual = timeline.start_of(each);
  double peak = 0;
  for (BlockIndex first = 0; first < std::ssize(play_bytes); first += each) {
    const auto rest = play_bytes.subspan(first);
    const auto segment = rest.first(std::min<std::size_t>(each, rest.size()));
    const Seconds length =
        std::clamp(timeline.length() - timeline.start_of(first), usual / 2, usual);
    peak = std::max(peak, std::accumulate(segment.begin(), segment.end(), 0.0) / length);
  }
  return static_cast<std::uint32_t>(std::ceil(peak / bytes_per_s(1)));
}

}  // namespace kvod::ingest
