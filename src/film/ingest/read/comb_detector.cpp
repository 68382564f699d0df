#include "film/ingest/read/comb_detector.h"

#include <algorithm>

namespace kvod::ingest {
namespace {

// How much the brightness zigzags down seven lines in a row, in the picture that has the even lines
// of `top` and the odd lines of `bottom`. No edge makes such a zigzag, nor does small print.
double combing(const AVFrame& top, const AVFrame& bottom) {
  constexpr std::uint8_t kGrain = 6;
  const auto excess = [](std::uint8_t a, std::uint8_t b) {
    return static_cast<std::uint8_t>(std::max(a, b) - b);
  };
  std::int64_t total = 0;
  for (std::ptrdiff_t row = 0; row + 6 < top.height; row += 2) {
    const auto line = [row](const AVFrame& frame, int down) {
      return frame.data[0] + (row + down) * frame.linesize[0];
    };
    const std::array lines{line(top, 0), line(bottom, 1), line(top, 2), line(bottom, 3),
                           line(top, 4), line(bottom, 5), line(top, 6)};
    unsigned sum = 0;
    for (int x = 0, width = top.width; x < width; ++x) {
      const auto least = [&](int a, int b) { return std::min(lines[a][x], lines[b][x]); };
      const auto most = [&](int a, int b) { return std::max(lines[a][x], lines[b][x]); };
      const std::uint8_t least_even = std::min(least(0, 2), least(4, 6));
      const std::uint8_t most_even = std::max(most(0, 2), most(4, 6));
      const std::uint8_t least_odd = std::min(least(1, 3), least(3, 5));
      const std::uint8_t most_odd = std::max(most(1, 3), most(3, 5));
      sum += excess(excess(least_even, most_odd) | excess(least_odd, most_even), kGrain);
    }
    total += sum;
  }
  return static_cast<double>(total);
}

// Two fields comb the more, the further apart they were taken. A progressive frame's own fields are
// at one moment, and each is a whole frame from the other field of the frame before. An interlaced
// frame's are half a frame apart, as one of them is from the frame before; the other is one and a
// half. Noise and fine detail comb alike in all three pairs, and so show nothing.
std::optional<Scan> scan_shown_by(const AVFrame& frame, const AVFrame& before) {
  constexpr double kLeastCombing = 200;
  constexpr double kLeastContrast = 1.5;
  const double own = combing(frame, frame);
  const double top_after = combing(frame, before);
  const double bottom_after = combing(before, frame);
  const auto [nearer, further] = std::minmax(top_after, bottom_after);
  const auto exceeds = [](double a, double b) { return a > kLeastContrast * b + kLeastCombing; };
  const double like_the_nearer =
      std::max({nearer - (further - nearer) / 4, nearer / 2, kLeastCombing});
  if (exceeds(further, nearer) && own > like_the_nearer) {
    return top_after < bottom_after ? Scan::kTopFirst : Scan::kBottomFirst;
  }
  return exceeds(further, own) ? std::optional(Scan::kProgressive) : std::nullopt;
}

}  // namespace

void CombDetector::add(const AVFrame& frame) {
  if (std::string chain = Filter::source_of_pictures(frame) + ",format=gray,buffersink";
      chain != chain_) {
    filter_.emplace(chain);
    chain_ = std::move(chain);
    last_.reset();
  }
  filter_->send(&frame);
  while (av::Owned<AVFrame> grey = filter_->receive()) {
    if (const std::optional<Scan> scan = last_ ? scan_shown_by(*grey, *last_) : std::nullopt) {
      ++evidence_.frames.at(static_cast<std::size_t>(*scan));
    }
    last_ = std::move(grey);
  }
}

}  // namespace kvod::ingest
