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
  Date session_began{};  // of its latest session, which alone can end it, but for a goodbye
  SessionEnd end = SessionEnd::kNotYet;
  TitleId edition{};  // 0 if that is not known, as in a grant that 4.0.0 stored

  bool is_open() const { return end == SessionEnd::kNotYet; }
  // A player may say goodbye in one session just after it has asked another gateway for something.
  // That ends the viewing, unless its viewer has opened it again.
  bool is_goodbye_to(std::uint64_t its_viewing, Date its_opening) const {
    return end == SessionEnd::kQuit && viewing == its_viewing && opened == its_opening;
  }

  // In any order, and however often.
  void merge(const StoredGrant& other, Date now) {
    // A date this far ahead is from before the members' clocks were put back.
    const bool is_misdated = session_began > now + std::chrono::seconds(5);
    const bool has_left =
        is_goodbye_to(other.viewing, other.opened) || other.is_goodbye_to(viewing, opened);
    if (other.session_began == session_began && other.viewing == viewing) {
      ends = std::max(ends, other.ends);
      end = std::max(end, other.end);
      edition = std::max(edition, other.edition);
    } else if (other.session_began >= session_began || is_misdated) {
      *this = other;
    }
    if (has_left) end = std::max(end, SessionEnd::kQuit);
  }

  bool operator==(const StoredGrant&) const = default;
};

}  // namespace kvod::store
