#include "lab/line/line.h"

#include <algorithm>
#include <bit>
#include <limits>

namespace kvod::line {
namespace {

// Long enough for the rest of a block, and often a repair request, to pass a reordered datagram.
constexpr Duration kReorderHold = std::chrono::milliseconds(10);
constexpr std::uint64_t kEndless = std::numeric_limits<std::uint64_t>::max();

Duration from_ms(double ms) { return to_duration(ms / 1000); }

}  // namespace

// Gilbert's two-state chain. A share above burst / (burst + 1) can only be had with longer runs.
Strikes::Strikes(double share, double burst, Random random) : random_(random) {
  if (burst <= 1 || share >= 1) {
    enter_ = share;
    leave_ = 1 - share;
  } else {
    leave_ = share > 0 ? std::min(1 / burst, (1 - share) / share) : 1;
    enter_ = leave_ * share / (1 - share);
  }
  striking_ = random_.chance(share);
  left_ = run_length(striking_ ? leave_ : enter_);
}

Mask Strikes::next(std::size_t count) {
  Mask struck = 0;
  for (std::size_t done = 0; done < count;) {
    const std::size_t step = std::min<std::uint64_t>(left_, count - done);
    if (striking_) struck |= wire::all_of(step) << done;
    done += step;
    left_ -= step;
    if (left_ == 0) {
      striking_ = !striking_;
      left_ = run_length(striking_ ? leave_ : enter_);
    }
  }
  return struck;
}

std::uint64_t Strikes::run_length(double chance_to_end) {
  if (chance_to_end <= 0) return kEndless;
  if (chance_to_end >= 1) return 1;
  const double extra = random_.exponential(-1 / std::log1p(-chance_to_end));
  return 1 + static_cast<std::uint64_t>(std::min(extra, 0x1p62));
}

void Membership::join(Time now, const Impairment& line) {
  if (now >= until_) since_ = now + from_ms(line.join_ms);
  left_ = until_ = kNever;
}

void Membership::leave(Time now, const Impairment& line) {
  if (left_ != kNever) return;
  left_ = now;
  until_ = now + from_ms(line.leave_ms);
}

Line::Line(const Impairment& impairment, Random random, std::optional<Queue> queue)
    : random_(random),
      lost_(impairment.loss, impairment.burst, Random(random_.next())),
      reordered_(impairment.reorder, 1, Random(random_.next())),
      duplicated_(impairment.duplicate, 1, Random(random_.next())),
      impairment_(impairment),
      queue_(std::move(queue)) {}

Batch Line::occupy(const Batch& batch, std::optional<Address> multicast) {
  if (!queue_) return batch;
  const Batch passed =
      queue_->pass(shared_link_ != nullptr ? shared_link_->pass(batch, multicast) : batch);
  overruns_ += std::popcount(batch.datagrams & ~passed.datagrams);
  return passed;
}

wire::Arrivals Line::carry(const Batch& batch, std::optional<Address> multicast) {
  const Batch passed = occupy(batch, multicast);
  const std::size_t count = std::bit_width(passed.datagrams);
  const Mask alive = passed.datagrams & ~lost_.next(count);
  const Mask late = alive & reordered_.next(count);
  const Mask twice = alive & duplicated_.next(count);
  const double jitter_ms =
      impairment_.jitter_ms > 0 ? random_.between(0, impairment_.jitter_ms) : 0;
  const Time at = passed.until + from_ms(impairment_.delay_ms + jitter_ms);

  wire::Arrivals arrivals;
  if (alive != late) arrivals.push_back({at, alive & ~late});
  if (twice != 0) arrivals.push_back({at, twice});
  if (late != 0) arrivals.push_back({at + kReorderHold, late});
  return arrivals;
}

}  // namespace kvod::line
