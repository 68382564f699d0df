#pragma once

#include <compare>
#include <limits>

#include "base/core/time.h"

namespace kvod {

// An amount that adds to and compares with only its own kind. A plain number scales it, and the
// ratio of two is a plain number. The default is zero.
template <typename Kind>
class Quantity {
 public:
  constexpr Quantity() = default;
  static constexpr Quantity unit() { return Quantity(1); }
  static constexpr Quantity unlimited() {
    return Quantity(std::numeric_limits<double>::infinity());
  }

  constexpr auto operator<=>(const Quantity&) const = default;

  constexpr Quantity& operator+=(Quantity other) { return *this = *this + other; }
  constexpr Quantity& operator-=(Quantity other) { return *this = *this - other; }
  constexpr Quantity& operator*=(double factor) { return *this = *this * factor; }

  friend constexpr Quantity operator-(Quantity a) { return Quantity(-a.units_); }
  friend constexpr Quantity operator+(Quantity a, Quantity b) {
    return Quantity(a.units_ + b.units_);
  }
  friend constexpr Quantity operator-(Quantity a, Quantity b) {
    return Quantity(a.units_ - b.units_);
  }
  friend constexpr Quantity operator*(Quantity a, double by) { return Quantity(a.units_ * by); }
  friend constexpr Quantity operator*(double by, Quantity a) { return a * by; }
  friend constexpr Quantity operator/(Quantity a, double by) { return Quantity(a.units_ / by); }
  friend constexpr double operator/(Quantity a, Quantity b) { return a.units_ / b.units_; }
  friend constexpr Quantity abs(Quantity a) { return a.units_ < 0 ? -a : a; }

 private:
  constexpr explicit Quantity(double units) : units_(units) {}

  double units_ = 0;
};

// Payload over time: what a title sends, a lease books or a line carries. Files, reports and the
// wire count it in streams, where a stream is the cluster's `bitrate_kbps`.
using Rate = Quantity<struct RateKind>;

// An amount of payload: in memory, on flash or sent. Files, reports and the wire count it in
// seconds of one stream. `Seconds` are for positions and lengths, whatever a title's rate.
using ByteCount = Quantity<struct ByteCountKind>;

// The cluster's bit rate. Code that knows the title uses that title's rate instead.
inline constexpr Rate kOneStream = Rate::unit();

constexpr Rate from_streams(double streams) { return streams * kOneStream; }
constexpr double to_streams(Rate rate) { return rate / kOneStream; }
constexpr ByteCount from_stream_seconds(double seconds) { return seconds * ByteCount::unit(); }
constexpr double to_stream_seconds(ByteCount bytes) { return bytes / ByteCount::unit(); }

// `Seconds` is a plain number, so the first two cannot be operators.
constexpr ByteCount bytes_in(Seconds time, Rate rate) {
  return from_stream_seconds(time * to_streams(rate));
}
constexpr Rate rate_of(ByteCount bytes, Seconds time) {
  return from_streams(to_stream_seconds(bytes) / time);
}
constexpr Seconds operator/(ByteCount bytes, Rate rate) {
  return to_stream_seconds(bytes) / to_streams(rate);
}

}  // namespace kvod
