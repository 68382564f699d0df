#pragma once

#include "base/core/due_queue.h"
#include "service/sharing/access/film.h"

namespace kvod::sharing {

// When each title of an access node is next regrouped.
class RegroupAgenda {
 public:
  enum class Urgency : std::uint8_t {
    kNeeded,   // somebody's film depends on it
    kCanWait,  // it only saves streams or buffer, so a rush may put it off for a few seconds
  };
  struct Entry {
    TitleId title;
    Time at;  // the entry counts only if this is still the title's `regroup_at`
  };

  explicit RegroupAgenda(AccessId node) : node_(node) {}

  void add(Film& film, Time at, Urgency urgency = Urgency::kNeeded);
  Time next() const { return queue_.next(); }
  Entry take();
  // Of a title that has just been taken. False if it can wait no longer.
  bool put_off(Film& film, Time now);

 private:
  AccessId node_;
  DueQueue<TitleId> queue_;
};

}  // namespace kvod::sharing
