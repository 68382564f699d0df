#include "film/ingest/plan/frame_rate.h"

#include <algorithm>

#include "film/ingest/plan/fit.h"

namespace kvod::ingest {
namespace {

constexpr std::size_t kWindow = 12;      // frames: whole cycles of pulldown
constexpr double kMostUnevenness = 1.6;  // pulldown shows a frame for two fields or three
constexpr double kLeastMovingFps = 20;
constexpr int kLargestTerm = 240'000;

// The pictures that come at about one rate.
struct Pace {
  double pictures = 0;
  Seconds time = 0;

  double fps() const { return pictures / time; }
};

// Where frames are missing or held, the header's rate is believed if it has room for the usual
// short step, and otherwise that step shows the rate.
Pace pace_of(const Stream& stream, std::size_t first, std::size_t last) {
  std::vector<Seconds> steps;
  std::size_t interlaced = 0;
  for (std::size_t at = first; at < last; ++at) {
    const Seconds step = stream.stamps[at + 1].time - stream.stamps[at].time;
    if (step > 0) steps.push_back(step);
    if (stream.pictures.scans[at] != Scan::kProgressive) ++interlaced;
  }
  if (steps.empty()) return {};
  std::ranges::sort(steps);
  const auto frames = static_cast<double>(last - first);
  const bool even = steps.size() == last - first && steps.back() < kMostUnevenness * steps.front();
  const double pictures = 2 * interlaced > last - first ? 2 * frames : frames;
  if (even) return {pictures, stream.stamps[last].time - stream.stamps[first].time};
  const Seconds step = steps[steps.size() / 4];
  const Seconds declared = 1 / av_q2d(stream.pictures.declared_rate);
  const bool believed = declared >= 1 / kMostFps && declared < 1.1 * step;
  return {pictures, frames * (believed ? declared : step)};
}

std::vector<Pace> paces_of(const Track& picture) {
  constexpr double kSameRate = 0.025;
  std::vector<Pace> paces;
  for (const Stream* stream : picture) {
    const std::size_t last = stream->stamps.size() - 1;
    for (std::size_t first = 0; first < last; first += kWindow) {
      const Pace pace = pace_of(*stream, first, std::min(first + kWindow, last));
      if (pace.pictures == 0) continue;
      auto like = std::ranges::find_if(paces, [&](const Pace& other) {
        return std::abs(other.fps() / pace.fps() - 1) < kSameRate;
      });
      if (like == paces.end()) like = paces.emplace(like);
      *like = {like->pictures + pace.pictures, like->time + pace.time};
    }
  }
  return paces;
}

// Timestamps are rounded, often to milliseconds, so a measured rate is only near the true one.
AVRational nearest_known(const Pace& pace, AVRational declared) {
  const auto error = [&](AVRational rate) { return std::abs(av_q2d(rate) / pace.fps() - 1); };
  const double rounding = std::max(2e-4, 0.002 / pace.time);
  for (const AVRational rate : {declared, av_mul_q(declared, {2, 1})}) {
    if (error(rate) < rounding) return rate;
  }
  std::vector<AVRational> known{declared,
                                {std::max(1, static_cast<int>(std::lround(pace.fps()))), 1}};
  for (const int whole : {24, 30, 48, 60, 120}) known.push_back({whole * 1000, 1001});
  const AVRational nearest = std::ranges::min(known, {}, error);
  return nearly_equal(av_q2d(nearest), pace.fps()) ? nearest : av_d2q(pace.fps(), 1001);
}

}  // namespace

AVRational natural_rate(const Track& picture) {
  const AVRational declared = picture[0]->pictures.declared_rate;
  const std::vector<Pace> paces = paces_of(picture);
  if (paces.empty()) return declared;

  // Slower pictures lose little by being shown twice, but faster ones would lose half their motion.
  const Pace commonest = std::ranges::max(paces, {}, &Pace::pictures);
  // Among slides or a still screen, even a little motion is worth its rate.
  const double least_pictures = commonest.pictures / (commonest.fps() < kLeastMovingFps ? 50 : 5);
  Pace chosen = commonest;
  for (const Pace& pace : paces) {
    if (pace.fps() > 1.9 * chosen.fps() && pace.pictures > least_pictures) chosen = pace;
  }
  return nearest_known(chosen, declared);
}

AVRational usable_rate(AVRational rate) {
  const double fps = av_q2d(rate);
  if (fps <= 0) return {static_cast<int>(kLeastFps), 1};
  AVRational usable{};
  av_reduce(&usable.num, &usable.den,
            rate.num * static_cast<std::int64_t>(std::ceil(kLeastFps / fps)),
            rate.den * static_cast<std::int64_t>(std::ceil(fps / kMostFps)), kLargestTerm);
  return usable;
}

}  // namespace kvod::ingest
