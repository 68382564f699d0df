#pragma once

#include <vector>

#include "service/store/session_report.h"

namespace kvod::store {

// The sessions that one subscriber has going, and the rule for which of them must stop.
//
// Each screen has one seat, and the household as many as its newest token allows. Who gives way
// depends on when the sessions began, and not on when their reports arrive. A report displaces only
// sessions that are older than its own, so a dead one stops nobody, whatever clock dated it.
// But a session that comes back, and finds its seat taken meanwhile, gives way at once.
struct Household {
  // For a seat whose box and node have both died.
  static constexpr std::chrono::minutes kLease{10};

  struct Seat {
    SessionName session;
    std::uint8_t screen = 0;
    std::uint8_t screens = 1;
    std::uint32_t moves = 0;
    Date until{};
    bool displaced = false;  // it stays so until its lease ends, for every node to see
    Date displaced_at{};     // from when it should not have played

    bool operator==(const Seat&) const = default;
  };

  std::vector<Seat> seats;  // the oldest session first

  void hear(const SessionReport& report);
  void expire(Date now);
  Household displaced() const;

  bool operator==(const Household&) const = default;
};

}  // namespace kvod::store
