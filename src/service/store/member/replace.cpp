#include "service/store/member/replace.h"

#include <thread>

#include "service/store/etcd/connection.h"
#include "service/store/etcd/health.h"
#include "service/store/etcd/requests.h"
#include "service/store/member/rejoin.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToConfirm = 15s;
constexpr Duration kTimeToSettle = 15s;  // several elections, or a member's start
constexpr Duration kBetweenTries = 100ms;

bool waits_with_a_log(const MemberHealth& member) {
  return member.guard && member.guard->log_entries > 0 &&
         member.guard->data != GuardReport::Data::kDamaged;
}

// A guard reports a placement only once that is on its disk.
void tell(const StoreConfig& config, std::size_t member, const Placement& placement) {
  const Address address = config.members[member];
  const Time give_up = std::chrono::steady_clock::now() + kTimeToConfirm;
  do {
    try {
      Connection(config, guard_address(address))
          .post(GuardReport::kPlacementPath, Json(placement).dump(), kTimeToAnswer);
      if (ask_guard(config, address, kTimeToAnswer).placement == placement) return;
    } catch (const Unanswered&) {  // NOLINT(bugprone-empty-catch): it may be restarting
    }
    std::this_thread::sleep_for(kBetweenTries);
  } while (std::chrono::steady_clock::now() < give_up);
  throw Error("store:{} has not confirmed the move; give the same command again",
              config.ids[member]);
}

// No member serves during an election or its own start, so only a fault that lasts refuses a move.
Placement await_a_safe_move(StoreConfig& config, std::size_t member, Address address) {
  const Time give_up = std::chrono::steady_clock::now() + kTimeToSettle;
  std::optional<GuardReport> last_report;
  while (true) {
    std::vector<MemberHealth> members = find_members(config, kTimeToAnswer);
    // An old member that has answered once is not taken for gone because a later answer is slow.
    if (!members[member].guard) members[member].guard = last_report;
    last_report = members[member].guard;
    try {
      require_others_to_hold_all(members, member, config.members[member] != address);
      if (const std::optional<Placement> placement = newest_placement(members)) return *placement;
      throw Error("the store has yet to start for the first time");
    } catch (const Error&) {
      if (std::chrono::steady_clock::now() >= give_up) throw;
    }
    std::this_thread::sleep_for(kBetweenTries);
  }
}

}  // namespace

// A log cannot show that it was rolled back. So one that has yet to be compared with the old
// member's is trusted only if that member is gone, and the store could never start otherwise.
void require_others_to_hold_all(const std::vector<MemberHealth>& members, std::size_t member,
                                bool is_leaving) {
  const bool can_be_asked = is_leaving && members[member].guard;
  for (const std::size_t other : others(member)) {
    if (members[other].keeps_up() || (waits_with_a_log(members[other]) && !can_be_asked)) continue;
    throw Error("store:{} is not moved, as it may hold the only copy of a save: store:{} is {}",
                members[member].number, members[other].number,
                members[other].guard ? "not yet sound" : "down");
  }
}

Address replace_member(StoreConfig config, std::size_t member, Address address,
                       const std::function<void()>& agreed) {
  if (config.members.size() != kMembers) {
    throw Error("a store of one member is moved by backing it up and restoring it");
  }
  Placement placement = await_a_safe_move(config, member, address);
  for (const std::size_t other : others(member)) {
    if (placement.members[other] == address) {
      throw UsageError("store:{} is at {}", config.ids[other], address.to_string());
    }
  }
  agreed();
  const Address before = std::exchange(placement.members[member], address);
  if (before != address) ++placement.moves;
  for (const std::size_t other : others(member)) tell(config, other, placement);
  return before;
}

}  // namespace kvod::store
