#pragma once

#include <vector>

#include "service/store/session_report.h"

namespace kvod::store {

// The one record of a viewing. A player that comes back by itself, as at another gateway, does so
// in a new session whose figures count from nothing, so the record adds its sessions up.
struct Bill {
  static constexpr std::size_t kMostSessions = 16;

  // The earliest first. When there are too many, the first stands for several.
  std::vector<SessionReport> sessions;

  // The name that the report's record is kept under, which is that of its first session.
  static SessionName name_for(const SessionReport& report);

  void merge(const SessionReport& report);  // in any order, and however often
  SessionReport total() const;

  bool operator==(const Bill&) const = default;
};

}  // namespace kvod::store
