#pragma once

#include <vector>

#include "base/core/time.h"

namespace kvod::store {

// Which members have lately been quick to answer one client. A member that is short of processors
// or of its disk still answers, only ever later, so failures alone would never turn a client from
// it: see journal/choosing-a-member.md.
class MemberRanking {
 public:
  explicit MemberRanking(std::size_t members) : records_(members) {}

  void answered(std::size_t member, Time now, Duration taken);
  void failed(std::size_t member, Time now);

  // Any but `member`, unless that is the only one. Of equals, the next after it.
  std::size_t best_but(std::size_t member, Time now) const;
  // A member is kept until another promises to be much quicker.
  std::size_t keep_or_replace(std::size_t member, std::size_t rival, Time now) const;

 private:
  struct Record {
    Seconds usual_at(Time now) const;

    Seconds usual = 0;
    Time answered;
    Time failing_since = kNever;
    Time failed;
    Time shunned_until;
  };

  Seconds expected(std::size_t member, Time now) const;

  std::vector<Record> records_;
};

}  // namespace kvod::store
