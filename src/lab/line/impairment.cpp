#include "lab/line/impairment.h"

#include "base/config/table.h"

namespace kvod::line {

Impairment read_impairment(config::Table table, Impairment base) {
  constexpr double kLongestMs = 10'000;
  constexpr double kSlowestLineStreams = 0.05;
  constexpr double kFastestLineStreams = 24;  // that a node will use
  const Impairment read{
      .loss = table.number("loss", 0, 1, base.loss),
      .burst = table.number("burst", 1, 10'000, base.burst),
      .shared_loss = table.number("shared_loss", 0, 1, base.shared_loss),
      .delay_ms = table.number("delay_ms", 0, kLongestMs, base.delay_ms),
      .jitter_ms = table.number("jitter_ms", 0, kLongestMs, base.jitter_ms),
      .reorder = table.number("reorder", 0, 1, base.reorder),
      .duplicate = table.number("duplicate", 0, 1, base.duplicate),
      .join_ms = table.number("join_ms", 0, kLongestMs, base.join_ms),
      .leave_ms = table.number("leave_ms", 0, kLongestMs, base.leave_ms),
      .queue_kb = table.number("queue_kb", 2, 1e6, base.queue_kb),
      .multicast = table.boolean("multicast", base.multicast),
      .line_streams =
          table.number("line_streams", kSlowestLineStreams, kFastestLineStreams, base.line_streams),
  };
  table.finish();
  return read;
}

}  // namespace kvod::line
