#pragma once

#include <algorithm>
#include <cstdint>

#include "service/store/session_report.h"

namespace kvod::store {

// What the store knows of a screen's latest grant in one film; see auth::Grant. Each save carries
// it, so keeping it costs no write of its own.
struct StoredGrant {
  std::uint64_t viewing = 0;
  Date opened{};
  Date ends{};
  Date session_began{};  // of its latest session, which alone can end it
  SessionEnd end = SessionEnd::kNotYet;

  bool is_open() const { return end == SessionEnd::kNotYet; }

  // In any order, and however often.
  void merge(const StoredGrant& other, Date now) {
    // A date this far ahead is from before the members' clocks were put back.
    const bool is_misdated = session_began > now + std::chrono::seconds(5);
    if (other.session_began == session_began && other.viewing == viewing) {
      ends = std::max(ends, other.ends);
      end = std::max(end, other.end);
    } else if (other.session_began >= session_began || is_misdated) {
      *this = other;
    }
  }

  bool operator==(const StoredGrant&) const = default;
};

}  // namespace kvod::store
