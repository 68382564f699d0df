#include "lab/line/queue.h"

#include <algorithm>
#include <bit>

#include "lab/line/impairment.h"

namespace kvod::line {
namespace {

constexpr double kMegabit = 125'000;
constexpr double kLinkOverBudget = 1.15;
constexpr std::size_t kRemembered = 32;
constexpr Seconds kRounding = 1e-8;

// A queue holds whole Ethernet frames, as the kernel's do, but the rates are of payload.
double payload_in(double kb) { return kb * 1024 * wire::kMaxPayload / wire::kMaxFrame; }

Queue of_link(double rate) { return {rate, std::max(0.01, payload_in(kLeastLinkQueueKb) / rate)}; }

}  // namespace

Queue::Queue(double payload_per_s, Seconds longest_wait)
    : payload_per_s_(std::max(payload_per_s, 1.0)),
      longest_wait_(std::max(longest_wait, wire::kMaxDatagram / payload_per_s_) + kRounding) {}

Queue Queue::of_box(double stream_bytes_per_s, double queue_kb, double line_streams) {
  const double rate =
      std::max(line_streams * stream_bytes_per_s, line_streams < kUsualLineStreams ? 0 : kMegabit);
  return {rate, payload_in(queue_kb) / rate};
}

Queue Queue::of_node(double budget_bytes_per_s) {
  return of_link(kLinkOverBudget * budget_bytes_per_s + 10 * kMegabit);
}

Queue Queue::of_service_group(double budget_bytes_per_s) {
  return of_link(kLinkOverBudget * budget_bytes_per_s);
}

Batch Queue::pass(Batch batch) {
  if (batch.datagrams == 0) return batch;
  const Seconds from = to_seconds(batch.from);
  auto place = recent_.end();
  while (place != recent_.begin() && place[-1].entered > from) --place;
  const Seconds start = place == recent_.begin() ? from : std::max(from, place[-1].empty_at);

  const int count = std::popcount(batch.datagrams);
  const Seconds each = static_cast<double>(batch.payload()) / payload_per_s_;
  Seconds empty_at = start + count * each;
  if (empty_at - from > longest_wait_) {
    const Seconds spacing = to_seconds(batch.until - batch.from) / count;
    Seconds entered = from;
    empty_at = start;
    for (wire::Mask left = batch.datagrams; left != 0; left &= left - 1, entered += spacing) {
      const Seconds through = std::max(empty_at, entered) + each;
      if (through - entered <= longest_wait_) {
        empty_at = through;
      } else {
        batch.datagrams &= ~(left & -left);
      }
    }
  }
  if (batch.datagrams == 0) return batch;

  remember(place, {from, empty_at - start, empty_at});
  batch.until = std::max(batch.until, batch.from + to_duration(empty_at - from));
  batch.from += to_duration(start - from);
  return batch;
}

void Queue::remember(std::vector<Taken>::iterator place, Taken taken) {
  for (auto later = recent_.insert(place, taken) + 1; later != recent_.end(); ++later) {
    later->empty_at = std::max(later->entered, later[-1].empty_at) + later->work;
  }
  if (recent_.size() == 2 * kRemembered) {
    recent_.erase(recent_.begin(), recent_.begin() + kRemembered);
  }
}

}  // namespace kvod::line
