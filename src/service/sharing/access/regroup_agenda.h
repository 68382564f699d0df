#pragma once

#include "base/core/due_queue.h"
#include "service/sharing/access/film.h"

namespace kvod::sharing {

// How long a change may wait for the title to be regrouped. That takes time in proportion to its
// viewers, and each change to a large title matters little.
inline constexpr Duration kRegroupAfter = std::chrono::milliseconds(20);
Duration regroup_after(const Film& film);

// When each title of an access node is next regrouped.
class RegroupAgenda {
 public:
  // The most pressing first. A rush may put off all but the first for a few seconds, and a node
  // that is short of time puts off the last two for longer.
  enum class Cause : std::uint8_t {
    kChange,  // somebody's film depends on the regrouping
    kStart,   // a start leases all that it needs, and often more than it will keep
    kChance,  // this node's viewers might share better
    kNews,    // they might share another node's stream
  };
  struct Entry {
    TitleId title;
    Time at;  // the entry counts only if this is still the title's `regroup_at`
  };

  explicit RegroupAgenda(const AccessLimits& limits) : limits_(limits) {}

  void note(Film& film, Cause cause, Time now);
  // No rush puts this off.
  void insist(Film& film, Time at) { add(film, at, {}); }
  // Prices drift, so every title is looked at again now and then.
  void review_later(Film& film, Seconds stream_worth, Time now);

  Time next() const { return queue_.next(); }
  Entry take();
  // Of a title that has just been taken. False if it can wait no longer.
  bool put_off(Film& film, Time now);

 private:
  void add(Film& film, Time at, Duration may_wait);
  // Each title has its own delay, so that they do not all fall due together.
  Seconds draw_delay(const Film& film, Seconds least, Seconds most) const;

  const AccessLimits& limits_;
  DueQueue<TitleId> queue_;
};

}  // namespace kvod::sharing
