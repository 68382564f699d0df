#pragma once

#include "base/core/units.h"

// Processor time is booked as a Rate: that of the streams which would take a node as long to fetch
// and send. The weights are from profiles, in journal/booking-processor-time.md.
namespace kvod::capacity {

// A session's messages, seals, saves and repair, which it costs even if it shares its stream.
inline constexpr Rate kSessionWork = from_streams(0.5);
// A start's film costs so many times a stream's, since its policy and parity come with it.
inline constexpr double kStartWeight = 3;
// Stands for processors that have shown no limit. It is finite, so that it can be added and told.
inline constexpr Rate kAmpleProcessors = from_streams(1e6);
// With fewer viewers, it is not they that keep a node at work.
inline constexpr std::size_t kFewestThatStrain = 32;

// The starts that a node may lease however short of time it is, so that no control waits for ever.
constexpr Rate least_starts(std::size_t viewers) {
  return from_streams(0.01 * static_cast<double>(viewers));
}

constexpr Rate work_of(std::size_t sessions, Rate reserved, Rate starting) {
  return kSessionWork * static_cast<double>(sessions) + reserved + kStartWeight * starting;
}

}  // namespace kvod::capacity
