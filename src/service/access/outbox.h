#pragma once

#include <optional>
#include <vector>

#include "protocol/auth/grant.h"
#include "service/store/session_report.h"

namespace kvod::access {

// A report that the store has yet to confirm.
struct OwedReport {
  store::SessionReport report;
  std::optional<auth::Grant> grant;  // unless this node only stands in
  store::SessionEnd end_of_grant = store::SessionEnd::kNotYet;
  bool date_is_guessed = false;  // see GuessedDates

  bool operator==(const OwedReport&) const = default;
};

// Where a node keeps the reports that the store is slow to confirm, so that they outlast a restart.
// No call may wait for a disk. A report may be sent any number of times, so an erasure may be lost.
class Outbox {
 public:
  virtual ~Outbox() = default;

  virtual std::vector<OwedReport> take_inherited() = 0;  // what earlier processes have left
  virtual void put(const OwedReport& owed) = 0;          // in place of any of that session
  virtual void erase(const store::SessionName& name) = 0;
};

}  // namespace kvod::access
