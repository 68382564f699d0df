#include "service/access/box_line.h"

#include <fmt/core.h>

#include <cmath>

#include "protocol/transport/timer_wheel.h"
#include "protocol/wire/packet.h"

namespace kvod::access {
namespace {

using transport::LineCapacity;

// A start takes as much of a node's spare as its line carries, so no box is believed beyond this.
constexpr Rate kFastestLine = from_streams(24);
// A box that asks for a larger title, and names no line, is taken to have one in proportion.
constexpr Rate kLargestOnUsualLine = from_streams(3);

// It is rounded to the thousandths of a stream in which leases count.
Rate payload_of(std::uint32_t line_kbps, double bitrate_kbps) {
  return from_streams(std::round(1000.0 * line_kbps * wire::kPayloadShare / bitrate_kbps) / 1000);
}

std::size_t packets_in(std::uint32_t queue_kb) {
  return std::clamp(std::size_t{queue_kb} * 1024 / wire::kMaxFrame, LineCapacity::kLeastQueue,
                    LineCapacity::kUsualQueue);
}

}  // namespace

LineCapacity line_of(const wire::Want& want, Rate title, double bitrate_kbps) {
  LineCapacity line{.rate = sharing::kUsualLine * std::max(1.0, title / kLargestOnUsualLine)};
  if (want.line_kbps() > 0) {
    line.rate = std::min(payload_of(want.line_kbps(), bitrate_kbps), kFastestLine);
  }
  if (want.queue_kb() > 0) line.queue = packets_in(want.queue_kb());
  // A timer's tick of film leaves at once, and must fit the queue beside a train.
  if (line.queue < LineCapacity::kUsualQueue) {
    const auto bytes = static_cast<double>((line.queue - line.close_train()) * wire::kMaxPayload);
    const double streams = bytes / to_seconds(transport::kTick) / bytes_per_s(bitrate_kbps);
    line.rate = std::min(line.rate, from_streams(streams));
  }
  line.rate = std::max(line.rate, sharing::least_line_for(title));
  return line;
}

double least_line_kbps(Rate title, double bitrate_kbps) {
  return std::round(to_streams(sharing::least_line_for(title)) * bitrate_kbps /
                    wire::kPayloadShare);
}

std::optional<Refusal> check_line(const wire::Want& want, Rate title, double bitrate_kbps) {
  const double needed_kbps = least_line_kbps(title, bitrate_kbps);
  const bool is_opening = !want.has_current();
  if (!is_opening || want.line_kbps() == 0 || want.line_kbps() >= needed_kbps) return std::nullopt;
  return Refusal{wire::LINE_TOO_SLOW,
                 fmt::format("the title takes {:.0f} kbit/s and needs a line of {:.0f}, but this "
                             "line carries {} kbit/s",
                             to_streams(title) * bitrate_kbps, needed_kbps, want.line_kbps())};
}

}  // namespace kvod::access
