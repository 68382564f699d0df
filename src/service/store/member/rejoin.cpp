#include "service/store/member/rejoin.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace kvod::store {
namespace {

using Phase = Standing::Phase;

bool both_are(Phase phase, const Roll& roll, std::size_t self) {
  return std::ranges::all_of(
      others(self), [&](std::size_t other) { return roll[other] && roll[other]->phase == phase; });
}

bool vouches_for(const Roll& roll, std::size_t witness, std::size_t member) {
  const Standing& own = *roll[member];
  return roll[witness] && roll[witness]->phase == Phase::kRunning && own.seated && !own.failing &&
         own.log.has_had_leader() && !own.seal.empty() &&
         roll[witness]->receipts[member].seal == own.seal;
}

std::uint64_t cluster_of(const RaftLog& log) { return log.has_had_leader() ? log.cluster : 0; }

Move compare_logs(const Roll& roll, std::size_t self) {
  std::set<std::uint64_t> clusters;
  for (const auto& standing : roll) clusters.insert(cluster_of(standing->log));
  clusters.erase(0);
  if (clusters.size() > 1) {
    return {.reason = "the members' folders are of different stores: empty the wrong one"};
  }

  // The first two are to start, once both have the longest log, which may be the third's.
  std::array<std::size_t, kMembers> order{0, 1, 2};
  const auto end = [&](std::size_t member) { return roll[member]->log.end; };
  std::ranges::stable_sort(order, std::greater{}, [&](std::size_t member) {
    return std::tuple(roll[member]->seated, !roll[member]->failing, -roll[member]->false_starts,
                      end(member));
  });
  if (!roll[order[1]]->seated) {
    return {.reason = "two members' folders are from other addresses: move one at a time"};
  }
  const std::size_t source = *std::ranges::max_element(order, {}, end);
  const Standing& longest = *roll[source];
  for (const std::size_t member : {order[0], order[1]}) {
    if (!longest.log.has_had_leader() || end(member) == longest.log.end) continue;
    if (member != self) return {.reason = "another member has yet to copy the longest log"};
    return {.kind = Move::Kind::kCopy,
            .reason = "no member runs, and another has a longer log",
            .cluster = longest.log.cluster,
            .partner = longest.ticket,
            .source = source};
  }
  if (order[0] != self) return {.reason = "another member has the longest log, and starts first"};
  return {.kind = Move::Kind::kLead,
          .reason = "no member runs, and this one has the longest log",
          .cluster = cluster_of(roll[self]->log),
          .partner = roll[order[1]]->ticket,
          .third = roll[order[2]]->ticket};
}

}  // namespace

std::array<std::size_t, 2> others(std::size_t self) {
  return {(self + 1) % kMembers, (self + 2) % kMembers};
}

Move next_move(const Roll& roll, std::size_t self, bool rejoining_failed) {
  for (const std::size_t other : others(self)) {
    // With no data of its own, etcd fails at once unless the member that it joins is listening.
    if (roll[other] && roll[other]->invites == roll[self]->ticket &&
        (roll[other]->phase == Phase::kRunning || roll[self]->log.has_had_leader())) {
      return {.kind = Move::Kind::kFollow,
              .reason = "the member with the longest log has invited this one",
              .cluster = cluster_of(roll[other]->log),
              .partner = roll[self]->ticket};
    }
  }
  const Move rejoin{Move::Kind::kRejoin, "it has caught up with the other members, which run"};
  if (both_others_run(roll, self) && !rejoining_failed) return rejoin;
  for (const std::size_t other : others(self)) {
    if (vouches_for(roll, other, self)) {
      return {.kind = Move::Kind::kResume,
              .reason = "a member that runs knows that its disk is as it left it",
              .cluster = roll[self]->log.cluster,
              .source = other};
    }
  }
  if (both_others_run(roll, self)) return rejoin;
  if (both_are(Phase::kWaiting, roll, self)) return compare_logs(roll, self);
  if (std::ranges::all_of(roll, &std::optional<Standing>::has_value)) {
    return {.reason = "the other members have no quorum yet"};
  }
  return {.reason =
              "a member cannot be reached, and may hold the only copy of a write (if it is lost "
              "for good, `kvod status` says what to run)"};
}

bool both_others_run(const Roll& roll, std::size_t self) {
  return both_are(Phase::kRunning, roll, self);
}

bool should_stand_down(const Roll& roll, std::size_t self) {
  return both_are(Phase::kWaiting, roll, self) &&
         std::ranges::none_of(others(self), [&](std::size_t other) {
           return roll[other]->ticket == roll[self]->invites || vouches_for(roll, self, other);
         });
}

bool another_pair_could_start(const Roll& roll, std::size_t self) {
  return std::ranges::all_of(roll, &std::optional<Standing>::has_value) &&
         !both_others_run(roll, self);
}

}  // namespace kvod::store
