#include "protocol/transport/lane/lease_clock.h"

namespace kvod::transport {
namespace {

// Anything less would never pay for a packet, and would overflow the clock.
constexpr Rate kLeastRate = from_streams(1e-6);

}  // namespace

void LeaseClock::set_rate(Time now, Rate streams) {
  const double rate = streams < kLeastRate ? 0 : to_streams(streams) * stream_bytes_;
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

void PlayLease::grant(StreamId stream, Rate rate, Time until, Duration grace) {
  auto same = std::ranges::find(grants_, stream, &Grant::stream);
  if (same == grants_.end()) same = grants_.emplace(same);
  *same = {stream, rate, until, until + grace};
}

LeaseClock& PlayLease::clock(Time now) {
  const auto lapsed = [now](const Grant& grant) { return grant.lapses <= now; };
  grants_.erase(std::remove_if(grants_.begin(), grants_.end(), lapsed), grants_.end());
  Rate running;
  Rate largest;
  for (const Grant& grant : grants_) {
    if (now < grant.until) running += grant.rate;
    largest = std::max(largest, grant.rate);
  }
  clock_.set_rate(now, running > Rate{} ? running : largest);
  return clock_;
}

}  // namespace kvod::transport
