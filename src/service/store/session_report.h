#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/core/ids.h"

namespace kvod::store {

using Date = std::chrono::sys_time<std::chrono::milliseconds>;

inline Date days_before(Date date, double days) {
  using Days = std::chrono::duration<double, std::chrono::days::period>;
  return date - std::chrono::round<std::chrono::milliseconds>(Days(days));
}

// For shells only: logic is handed its time.
inline Date date_now() {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
}

// A box draws its session's number, and a careless one may draw the same after a reboot.
struct SessionName {
  SubscriberId subscriber{};
  std::uint64_t number = 0;
  Date began{};

  auto operator<=>(const SessionName&) const = default;
};

// These numbers are stored.
enum class SessionEnd : std::uint8_t {
  kNotYet = 0,
  kLost = 1,  // its node no longer hears the box, which may yet turn up at another
  kQuit = 2,
  kEnd = 3,
  kDisplaced = 4,
  kBlocked = 5,
  kNotAllowed = 6,
  kSuspended = 7,  // its owner no longer hears the player, which may come back in a new session
};

// A stretch of play that a node has heard of at first hand.
struct Play {
  Date since{};
  Date until{};                 // the latest sign
  bool may_be_a_pause = false;  // its player only fetches

  bool operator==(const Play&) const = default;
};

// What a report tells the session's household. None of this is in the viewing record.
struct Presence {
  Date opened{};                 // the viewing
  std::optional<AccessId> node;  // that serves it; unknown to a peer that reports for that node
  Date arrived{};                // at that node
  std::optional<Play> play;
  // The number of the session that opened the viewing, if this one came back to it by itself.
  std::optional<std::uint64_t> goes_on_from;

  bool operator==(const Presence&) const = default;
};

// All that is known of one session. Every figure counts from its beginning, so it does not matter
// which nodes report it, in what order or how often: merged, the reports are its viewing record.
struct SessionReport {
  static constexpr std::chrono::seconds kEvery{60};

  SessionName name;
  std::uint8_t screen = 0;
  std::uint8_t screens = 1;  // that its token allows the household
  std::string title;
  std::string film_id;  // empty in a record of 3.0.0 or earlier, which has no hub or `sent` either
  std::string hub;
  std::uint32_t moves = 0;          // from node to node
  std::chrono::milliseconds age{};  // by the box's own clock
  // These two are unknown if the box feeds a player that has not reported them.
  std::optional<std::chrono::milliseconds> watched;
  std::optional<std::uint32_t> stalls;
  std::uint32_t gap_frames = 0;
  SessionEnd end = SessionEnd::kNotYet;
  // The film that each node has sent, by the date at which the session arrived there.
  std::map<Date, std::chrono::milliseconds> sent_by_stay;
  std::chrono::milliseconds received{};  // as the box says
  Presence presence;
  std::chrono::milliseconds missing{};  // of the edition, whether or not the viewer came to it

  // A node that dies takes its last count with it, so the box's own count is the floor.
  std::chrono::milliseconds sent() const;
  Date date() const { return name.began + age; }
  bool is_final() const { return end > SessionEnd::kLost; }
  void merge(const SessionReport& other);

  bool operator==(const SessionReport&) const = default;
};

}  // namespace kvod::store
