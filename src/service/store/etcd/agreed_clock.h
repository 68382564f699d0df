#pragma once

#include <mutex>
#include <optional>
#include <span>
#include <thread>

#include "service/store/session_report.h"
#include "service/store/store_config.h"

namespace kvod::store {

// What to add to this machine's steady clock to get the date by some other clock.
using ClockOffset = Duration;

// The middle one of the members' clocks. This machine's own stands in for one that is unknown, and
// a single member is believed only if the two agree. So no one wrong clock decides the date.
// Without `own`, it takes all the members, or several that agree.
std::optional<ClockOffset> agree_on_offset(std::span<const std::optional<ClockOffset>> members,
                                           std::optional<ClockOffset> own);

// What stands in for an absent member's clock beside two others. The date that their guards last
// agreed on, while they heard it, outranks this machine's clock, which may be one of the two.
ClockOffset stand_in_for_a_member(std::span<const std::optional<ClockOffset>> remembered,
                                  ClockOffset own);

// Whether anything may stand in for a member's clock.
enum class OwnClock : std::uint8_t { kVotes, kIgnored };

// The date by the members' clocks, which it asks from a thread of its own. While they are out of
// reach it runs on by the steady clock.
class AgreedClock {
 public:
  static constexpr const char* kPath = "/v1/date";  // of a guard; in milliseconds since 1970

  explicit AgreedClock(const StoreConfig& config, OwnClock own_clock = OwnClock::kVotes);

  // `now` is by the steady clock. It may be called from any thread.
  std::optional<Date> date(Time now) const;
  // A guard's answer at kPath: the date by its machine's clock, and by this one if it has any.
  std::string tell() const;

 private:
  void keep_asking(const std::stop_token& stop, const StoreConfig& config, OwnClock own_clock);

  mutable std::mutex mutex_;
  std::optional<ClockOffset> offset_;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

// For a command. Empty if the members do not agree, or do not answer in time.
std::optional<Date> ask_date(const StoreConfig& config, Duration patience,
                             OwnClock own_clock = OwnClock::kVotes);

}  // namespace kvod::store
