#pragma once

#include <cmath>
#include <cstdint>

namespace kvod {

// Spreads every bit of `value` over the result (the SplitMix64 finalizer).
constexpr std::uint64_t mix(std::uint64_t value) {
  value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9;
  value = (value ^ value >> 27) * 0x94D049BB133111EB;
  return value ^ value >> 31;
}

// Seeded draws in eight bytes of state, so that every box and every line can have its own and
// one's draws never shift another's. Not for secrets.
class Random {
 public:
  explicit Random(std::uint64_t seed, std::uint64_t lane = 0) : state_(mix(mix(seed) + lane)) {}

  std::uint64_t next() { return mix(state_ += 0x9E3779B97F4A7C15); }
  std::uint64_t below(std::uint64_t bound) { return next() % bound; }
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  double between(double low, double high) { return low + (high - low) * unit(); }
  double exponential(double mean) { return -mean * std::log1p(-unit()); }
  bool chance(double probability) { return unit() < probability; }

 private:
  std::uint64_t state_;
};

}  // namespace kvod
