#include "service/store/etcd/verdicts.h"

#include <algorithm>

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr int kRestInAnswers = 10;
constexpr Duration kShortestRest = 100ms;
constexpr Duration kLongestRest = 1s;

}  // namespace

Verdicts::Verdict Verdicts::of(Address member) {
  const std::scoped_lock lock(mutex_);
  return members_[member].last;
}

bool Verdicts::may_ask(Address member, Time now, Duration deadline) {
  const std::scoped_lock lock(mutex_);
  Known& known = members_[member];
  if (!known.is_awaited) return true;
  if (now < known.quiet_until) return false;
  known.quiet_until = now + deadline;
  return true;
}

void Verdicts::note(Address member, Verdict verdict, Time now) {
  const std::scoped_lock lock(mutex_);
  Known& known = members_[member];
  if (verdict.asked < known.last.asked) return;
  known = {verdict,
           now + std::clamp(kRestInAnswers * (now - verdict.asked), kShortestRest, kLongestRest),
           verdict.data == GuardReport::Data::kUnchecked ||
               verdict.data == GuardReport::Data::kDisputed};
}

}  // namespace kvod::store
