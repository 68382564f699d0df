#pragma once

#include <chrono>
#include <cstdint>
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
};

// All that is known of one session. Every figure counts from its beginning, so it does not matter
// which nodes report it, in what order or how often: merged, the reports are its viewing record.
struct SessionReport {
  static constexpr std::chrono::seconds kEvery{60};

  SessionName name;
  std::uint8_t screen = 0;
  std::uint8_t screens = 1;  // that its token allows the household
  std::string title;
  std::uint32_t moves = 0;          // from node to node
  std::chrono::milliseconds age{};  // by the box's own clock
  std::chrono::milliseconds watched{};
  std::uint32_t stalls = 0;
  std::uint32_t gap_frames = 0;
  SessionEnd end = SessionEnd::kNotYet;
  bool tentative = false;  // it displaces no other screen, and will come again; this is not stored

  Date date() const { return name.began + age; }
  bool is_final() const { return end > SessionEnd::kLost; }
  void merge(const SessionReport& other);

  bool operator==(const SessionReport&) const = default;
};

}  // namespace kvod::store
