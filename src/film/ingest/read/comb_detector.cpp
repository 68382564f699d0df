#include "film/ingest/read/comb_detector.h"

#include <algorithm>

namespace kvod::ingest {
namespace {

// FFmpeg's idet finds a field order in any sharp edge that moves two lines a frame, as in rolling
// credits. Only fields make brightness zigzag down six lines in a row.
bool has_teeth(const AVFrame& grey) {
  constexpr int kLines = 6;
  constexpr int kLeastStep = 8;
  constexpr int kLeastTeeth = 8;
  const std::ptrdiff_t stride = grey.linesize[0];
  int teeth = 0;
  for (int top = 0; top + kLines <= grey.height && teeth < kLeastTeeth; top += kLines) {
    for (int x = 0; x < grey.width; ++x) {
      const std::uint8_t* at = grey.data[0] + top * stride + x;
      int sign = at[0] > at[stride] ? 1 : -1;
      int lines = 1;
      for (; lines < kLines && sign * (at[0] - at[stride]) > kLeastStep; ++lines, at += stride) {
        sign = -sign;
      }
      if (lines == kLines) ++teeth;
    }
  }
  return teeth >= kLeastTeeth;
}

}  // namespace

void CombDetector::add(const AVFrame& frame) {
  if (std::string chain = Filter::source_of_pictures(frame) + ",format=gray,idet,buffersink";
      chain != chain_) {
    filter_.emplace(chain);
    chain_ = std::move(chain);
  }
  ++frames_;
  filter_->send(&frame);
  while (const av::Owned<AVFrame> judged = filter_->receive()) {
    const AVDictionaryEntry* verdict =
        av_dict_get(judged->metadata, "lavfi.idet.single.current_frame", nullptr, 0);
    const std::string_view order = verdict != nullptr ? verdict->value : "";
    if ((order == "tff" || order == "bff") && has_teeth(*judged)) {
      ++(order == "tff" ? top_first_ : bottom_first_);
    }
  }
}

// Fine detail also looks combed, but in both orders alike. Telecine combs two frames in five.
std::optional<Scan> CombDetector::field_order() const {
  const auto [fewer, more] = std::minmax(top_first_, bottom_first_);
  if (more < std::max<std::size_t>(10, frames_ / 4) || more < 10 * fewer) return std::nullopt;
  return top_first_ > bottom_first_ ? Scan::kTopFirst : Scan::kBottomFirst;
}

}  // namespace kvod::ingest
