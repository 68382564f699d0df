#include "protocol/transport/send/lease_clock.h"

namespace kvod::transport {
namespace {

// In streams. Anything less would never pay for a packet, and would overflow the clock.
constexpr double kLeastRate = 1e-6;

}  // namespace

void LeaseClock::set_rate(Time now, double streams) {
  const double rate = streams < kLeastRate ? 0 : streams * stream_bytes_;
  if (rate == rate_) return;
  const double bytes = balance(now);
  rate_ = rate;
  if (rate_ > 0) set_balance(now, bytes);
}

void LeaseClock::charge(Time now, double bytes) { set_balance(now, balance(now) - bytes); }

double LeaseClock::balance(Time now) const {
  return std::min(to_seconds(now - paid_until_) * rate_, kSavings * stream_bytes_);
}

void LeaseClock::set_balance(Time now, double bytes) {
  paid_until_ = now - to_duration(bytes / rate_);
}

void PlayLease::grant(StreamId stream, Time until, Duration grace) {
  auto same = std::ranges::find(grants_, stream, &Grant::stream);
  if (same == grants_.end()) same = grants_.emplace(same);
  *same = {stream, until, until + grace};
}

LeaseClock& PlayLease::clock(Time now) {
  const auto lapsed = [now](const Grant& grant) { return grant.lapses <= now; };
  grants_.erase(std::remove_if(grants_.begin(), grants_.end(), lapsed), grants_.end());
  const auto running = [now](const Grant& grant) { return now < grant.until; };
  const auto streams = std::max<std::ptrdiff_t>(std::ranges::count_if(grants_, running), 1);
  clock_.set_rate(now, grants_.empty() ? 0 : static_cast<double>(streams));
  return clock_;
}

}  // namespace kvod::transport
