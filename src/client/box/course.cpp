#include "client/box/course.h"

namespace kvod::box {
namespace {

// Over four pictures a second, and under one stream given the size that ingest allows them.
constexpr Seconds kPicturePeriod = 0.24;
constexpr double kRounding = 1e-9;

// How many blocks a scan covers with each picture.
double stride(const Course& scan) {
  return std::max(1.0, std::abs(scan.speed) * kPicturePeriod / scan.timeline->block_length());
}

Duration period(const Course& scan) {
  return to_duration(stride(scan) * scan.timeline->block_length() / std::abs(scan.speed));
}

int last_before_the_end(const Course& scan) {
  const BlockIndex left = scan.timeline->blocks() - 1 - scan.timeline->block_of(scan.frame);
  return static_cast<int>(left / stride(scan) + kRounding);
}

// The edge moves on at normal speed meanwhile.
int last_before_the_edge(const Course& scan) {
  if (!scan.live_edge) return std::numeric_limits<int>::max();
  const Seconds behind =
      scan.timeline->time_of(std::max<FrameIndex>(*scan.live_edge - scan.frame, 0));
  return static_cast<int>(behind / (scan.speed - 1) / to_seconds(period(scan)));
}

}  // namespace

Piece Course::picture(int number) const {
  const auto covered = static_cast<BlockIndex>(number * stride(*this) + kRounding);
  const BlockIndex block = timeline->block_of(frame) + (speed < 0 ? -covered : covered);
  return {wire::Track::kScan, std::clamp(block, 0, timeline->blocks() - 1)};
}

Time Course::picture_due(int number) const { return start + number * period(*this); }

Time Course::passes(int number) const {
  const BlockIndex covered = std::abs(picture(number).index - timeline->block_of(frame));
  const Duration takes = to_duration((covered + 1) * timeline->block_length() / std::abs(speed));
  return std::min(picture_due(number), start + takes);
}

int Course::picture_number(Time now) const {
  return static_cast<int>((now - start) / period(*this));
}

// A rewind ends on the film's first frame, so that play goes on from the last picture shown.
int Course::last_picture() const {
  const BlockIndex first = timeline->block_of(frame);
  if (speed < 0) return static_cast<int>(std::ceil(first / stride(*this) - kRounding));
  return std::min(last_before_the_end(*this), last_before_the_edge(*this));
}

bool Course::meets_live_edge() const {
  return speed > 1 && last_before_the_edge(*this) < last_before_the_end(*this);
}

void Course::add_needs(FrameIndex next, Time until, Needs& needs) const {
  if (speed != 1) {
    const int last = std::min(picture_number(until), last_picture());
    for (int number = static_cast<int>(next); number <= last; ++number) {
      needs.push_back({picture(number), picture_due(number)});
    }
    return;
  }
  while (next < timeline->extent.end && due(next) <= until) {
    const BlockIndex block = timeline->block_of(next);
    needs.push_back({{wire::Track::kPlay, block}, due(next)});
    next = timeline->first_frame(block + 1);
  }
}

}  // namespace kvod::box
