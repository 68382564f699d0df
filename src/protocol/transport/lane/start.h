#pragma once

#include "protocol/transport/send/hop.h"

namespace kvod::transport {

// How far a rider's latest start has come.
struct Start {
  static constexpr int kBlocks = 2;  // the most that a box needs before it shows a frame
  static constexpr Rate kBrisk = from_streams(3);

  static Start of(const Hop& hop, Time now, Rate rate, Time until) {
    return {until, rate < kBrisk, hop.to_boxes() && until > now ? kBlocks : 0};
  }

  // A viewer is waiting for the next blocks.
  bool is_awaited(Time now) const { return blocks_left > 0 && now < until; }
  void count_block() { blocks_left = std::max(blocks_left - 1, 0); }

  Time until;  // its lease lasts
  bool is_slow = false;
  int blocks_left = 0;
};

}  // namespace kvod::transport
