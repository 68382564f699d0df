#pragma once

#include <vector>

#include "service/store/session_report.h"

namespace kvod::store {

// The one record of a viewing. A player that comes back by itself, as at another gateway, does so
// in a new session whose figures count from nothing, so the record adds its sessions up.
struct Bill {
  static constexpr std::size_t kMostSessions = 16;
  static constexpr std::size_t kMostIssues = 64;

  // A version of the finished record, which readers of the log are given. See record_log.h.
  struct Issue {
    std::uint32_t version = 0;
    std::uint64_t position = 0;            // in its slice's log
    std::optional<SessionReport> figures;  // kept only once the bill has moved on from them

    bool operator==(const Issue&) const = default;
  };

  // The earliest first. When there are too many, the first stands for several.
  std::vector<SessionReport> sessions;
  std::uint32_t log = 0;      // that the positions are of
  std::vector<Issue> issues;  // the earliest first

  // The name that the report's record is kept under, which is that of its first session.
  static SessionName name_for(const SessionReport& report);

  void merge(const SessionReport& report);  // in any order, and however often
  SessionReport total() const;

  // The total with only what a record states, so that two are equal if their lines are.
  SessionReport statement() const;
  bool is_issued_in(std::uint32_t its_log) const;  // as it now stands
  void issue(std::uint32_t its_log, std::uint64_t position);
  // With its figures. Empty if the bill has no version at that position.
  std::optional<Issue> issue_at(std::uint32_t its_log, std::uint64_t position) const;

  bool operator==(const Bill&) const = default;
};

// A session that nobody has reported for three minutes has died together with its node.
bool is_finished(const SessionReport& total, Date now);

}  // namespace kvod::store
