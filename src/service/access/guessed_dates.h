#pragma once

#include <map>
#include <optional>

#include "base/core/time.h"
#include "protocol/auth/grant.h"
#include "service/store/session_report.h"

namespace kvod::access {

// A node that has never reached the store dates its sessions by its own clock. That date names the
// viewing record and decides when the record is erased, so it is checked against the store's first.
// A peer may report the session under its guessed name, and two names would be two bills. So only a
// date that is too old to be kept is corrected.
class GuessedDates {
 public:
  explicit GuessedDates(double records_days) : records_days_(records_days) {}

  // The session began just now, when the node's own clock said `guess`.
  void add(Time now, const store::SessionName& name, store::Date guess);
  // An earlier process dated it, by the clock that now says `guess`.
  void inherit(Time now, const store::SessionName& name, store::Date guess);
  // Checks the guesses against the store's date, and forgets them a while afterwards.
  void check(Time now, store::Date agreed);
  // What to add to the session's dates. Empty while that is not known.
  std::optional<store::Date::duration> error_of(const store::SessionName& name) const;
  bool empty() const { return guesses_.empty(); }

 private:
  struct Guess {
    Time at;
    store::Date date;
    std::optional<store::Date::duration> error;
  };

  double records_days_;
  std::map<store::SessionName, Guess> guesses_;
  Time checked_at_ = kNever;
};

auth::Grant redated(auth::Grant grant, store::Date::duration error);
store::SessionReport redated(store::SessionReport report, store::Date::duration error);

}  // namespace kvod::access
