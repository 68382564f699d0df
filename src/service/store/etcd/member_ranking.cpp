#include "service/store/etcd/member_ranking.h"

#include <algorithm>
#include <cmath>

namespace kvod::store {
namespace {

constexpr double kAnswersWeighed = 4;
// What is known of a member fades, so a client that is kept waiting tries it again.
constexpr Seconds kHalvedIn = 10;
// A member is shunned for as long as it has been failing. All fail in an election, and must soon
// be had again. But each try of a dead one costs a whole deadline.
constexpr Duration kShortestShunning = std::chrono::seconds(1);
constexpr Duration kLongestShunning = std::chrono::minutes(1);
constexpr Seconds kBehindAnyAnswer = 3600;
// Sound members differ by less, and a turn to another may cost a handshake.
constexpr double kMuchQuicker = 2;
constexpr Seconds kWorthATurn = 0.02;

}  // namespace

void MemberRanking::answered(std::size_t member, Time now, Duration taken) {
  const Seconds before = records_[member].usual_at(now);
  records_[member] = {before + (to_seconds(taken) - before) / kAnswersWeighed, now};
}

void MemberRanking::failed(std::size_t member, Time now) {
  Record& record = records_[member];
  record.failed = now;
  record.failing_since = std::min(record.failing_since, now);
  record.shunned_until =
      now + std::clamp(now - record.failing_since, kShortestShunning, kLongestShunning);
}

Seconds MemberRanking::Record::usual_at(Time now) const {
  return usual * std::exp2(-to_seconds(now - answered) / kHalvedIn);
}

// The shunned take turns.
Seconds MemberRanking::expected(std::size_t member, Time now) const {
  const Record& record = records_[member];
  if (now >= record.shunned_until) return record.usual_at(now);
  return kBehindAnyAnswer - to_seconds(now - record.failed);
}

std::size_t MemberRanking::best_but(std::size_t member, Time now) const {
  std::size_t best = (member + 1) % records_.size();
  for (std::size_t step = 2; step < records_.size(); ++step) {
    const std::size_t other = (member + step) % records_.size();
    if (expected(other, now) < expected(best, now)) best = other;
  }
  return best;
}

std::size_t MemberRanking::keep_or_replace(std::size_t member, std::size_t rival, Time now) const {
  return kMuchQuicker * expected(rival, now) + kWorthATurn < expected(member, now) ? rival : member;
}

}  // namespace kvod::store
