#pragma once

#include "protocol/transport/meters.h"
#include "service/capacity/timeliness.h"

namespace kvod::transport {

// How a sender's film stands against its timetable, over the last block's time.
class Arrears {
 public:
  // As each block falls due: for what share of a lead its stream has owed an earlier one.
  void note(Time now, double share_of_lead) {
    streams_.add(now, 1);
    if (share_of_lead >= kBehind) behind_.add(now, 1);
    if (share_of_lead >= 1) missed_.add(now, 1);
  }
  void count_owed(Time now, double blocks) { owed_.add(now, blocks); }
  void count_sent(Time now) { sent_.add(now, 1); }

  capacity::Timeliness timeliness(Time now) {
    // A sender that is only catching up has old film too, but sends more than falls due.
    return {.behind = is_general(now, behind_),
            .misses_pictures = is_general(now, missed_),
            .loses_ground = sent_.sum(now) < kKeepsUp * owed_.sum(now)};
  }

 private:
  static constexpr Duration kUsualBlock = std::chrono::milliseconds(500);
  static constexpr double kUsualShare = 0.25;
  // A stream that has only its lease owes one block, which is a quarter of a lead.
  static constexpr double kBehind = 0.4;
  static constexpr double kKeepsUp = 0.9;

  // Some streams are always behind, for a slow line or a lost block.
  bool is_general(Time now, SlidingWindow& some) {
    return some.sum(now) > kUsualShare * streams_.sum(now);
  }

  SlidingWindow streams_{kUsualBlock};
  SlidingWindow behind_{kUsualBlock};
  SlidingWindow missed_{kUsualBlock};
  SlidingWindow owed_{kUsualBlock};
  SlidingWindow sent_{kUsualBlock};
};

}  // namespace kvod::transport
