#include "film/ingest/plan/fit.h"

#include <numeric>

#include "film/media/seal.h"

namespace kvod::ingest {

RateCheck::RateCheck(const Cadence& cadence, double stream_kbps)
    : cadence_(cadence), bytes_per_s_(bytes_per_s(stream_kbps)) {}

void RateCheck::add(std::size_t play_bytes, std::size_t scan_bytes) {
  const auto require = [this](std::size_t bytes, Seconds allowed, const char* what) {
    if (static_cast<double>(bytes) <= allowed * bytes_per_s_) return;
    throw DoesNotFit("{} has {} bytes, and one stream allows {:.0f}", what, bytes,
                     allowed * bytes_per_s_);
  };
  const int window = cadence_.blocks_nearest_a_second();
  window_.push_back(play_bytes);
  if (std::ssize(window_) > window) window_.pop_front();
  require(scan_bytes, kLargestScanPicture, "a key frame");
  const Seconds sealable = media::kMaxPlaintextBytes / bytes_per_s_;
  require(play_bytes,
          std::min(sealable, std::clamp(cadence_.block_length(), kLargestBlock, kLargestLongBlock)),
          "a group of pictures");
  require(std::reduce(window_.begin(), window_.end()), window * cadence_.block_length(),
          "a second of it");
}

}  // namespace kvod::ingest
