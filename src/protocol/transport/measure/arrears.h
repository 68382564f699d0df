#pragma once

#include "protocol/transport/meters.h"

namespace kvod::transport {

// Whether much of a sender's film is missing its pictures. Late timers do not say so, since the
// viewers' leads cover most lateness.
class Arrears {
 public:
  // As each block falls due: whether its stream still owes one whose picture has come.
  void note(Time now, bool missed) {
    streams_.add(now, 1);
    if (missed) missed_.add(now, 1);
  }

  // Some streams always miss theirs, for a slow line or a lost block.
  bool are_general(Time now) { return missed_.sum(now) > kUsualShare * streams_.sum(now); }

 private:
  static constexpr Duration kUsualBlock = std::chrono::milliseconds(500);
  static constexpr double kUsualShare = 0.25;

  SlidingWindow streams_{kUsualBlock};
  SlidingWindow missed_{kUsualBlock};
};

}  // namespace kvod::transport
